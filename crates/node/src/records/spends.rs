//! Spend records, and how two of them merge.

use thistle_money::{Address, Signed};
use thistle_protocol::replication::{Item, Key, Kind, SpendVersion, Version};
use thistle_protocol::{Held, Record, SpendState};

use super::{Records, misfiled};
use crate::Result;

fn key(address: &Address) -> Key {
    Key { address: *address, kind: Kind::Spend }
}

impl Records {
    pub fn spend(&self, address: &Address) -> Result<Option<Record>> {
        match self.get(&key(address))? {
            Some(Item::Spend(record)) => Ok(Some(record)),
            Some(_) => Err(misfiled(&key(address))),
            None => Ok(None),
        }
    }

    pub fn spend_version(&self, address: &Address) -> Result<Option<SpendVersion>> {
        Ok(self.version(&key(address))?.and_then(Version::spend))
    }

    pub fn is_saved(&self, address: &Address) -> Result<bool> {
        Ok(self.spend_version(address)?.is_some_and(|version| version.is_saved))
    }

    pub fn spend_state(&self, address: &Address) -> Result<SpendState> {
        Ok(match self.spend_version(address)? {
            Some(version) if version.is_burnt => {
                self.spend(address)?.map_or(SpendState::Absent, |record| record.state())
            }
            Some(version) if version.is_saved => SpendState::Saved(version.tx),
            Some(_) => SpendState::Pending,
            None => SpendState::Absent,
        })
    }

    /// Takes in `offered`, whose signatures and saved mark the caller has verified.
    pub fn merge_spend(&mut self, address: &Address, offered: Record) -> Result {
        let known = self.spend_version(address)?;
        // The common steps of a payment need no read: a first spend, and then its mark.
        let supersedes = known.is_none_or(|known| {
            let offered = SpendVersion::of(&offered);
            offered.is_saved
                && (offered.tx, offered.detail) == (known.tx, known.detail)
                && !(known.is_saved || known.is_burnt)
        });
        let own = if supersedes { None } else { self.spend(address)? };
        let record = match own {
            Some(own) => merged(own, offered),
            None => offered,
        };
        if known == Some(SpendVersion::of(&record)) {
            return Ok(());
        }
        if record.is_saved() {
            self.drop_slot(address)?;
            if !known.is_some_and(|known| known.is_saved) {
                self.backing.count(&mut *self.store, 1);
            }
        }
        self.note_ticket(address, &record);
        self.put(key(address), &Item::Spend(record));
        Ok(())
    }

    /// Burns the key at `address` if it has a record of another transaction than `signed`'s.
    pub fn add_rival(&mut self, address: &Address, signed: Signed) -> Result {
        if let Some(mut record) = self.spend(address)?
            && record.rival.is_none()
            && record.tx != signed.tx
        {
            record.rival = Some(signed);
            self.put(key(address), &Item::Spend(record));
        }
        Ok(())
    }
}

/// At most two spends stay, and a saved one is never displaced.
fn merged(own: Record, offered: Record) -> Record {
    if own.tx != offered.tx {
        let is_displaced = offered.is_saved() && !own.is_saved();
        let (kept, other) = if is_displaced { (offered, own) } else { (own, offered) };
        return Record { rival: kept.rival.or(Some(other.signed())), ..kept };
    }
    let is_saved = own.is_saved() || offered.is_saved();
    let rival = own.rival.or(offered.rival);
    let fullness = |record: &Record| {
        let version = SpendVersion::of(record);
        (version.detail, version.has_witness)
    };
    let Record { tx, held, .. } = if fullness(&offered) > fullness(&own) { offered } else { own };
    Record { tx, rival, held: if is_saved { Held::Saved(held.compact()) } else { held } }
}
