//! Spend records.
//!
//! A key has one record. Only a burnt key can have further marked spends, which lie beside it.

use thistle_money::{Address, Signed};
use thistle_protocol::replication::{Item, Key, Kind, SpendVersion, Version};
use thistle_protocol::{Record, ShortId, SpendState};
use thistle_rules::{Grant, Merged, merge};

use super::{Records, misfiled};
use crate::Result;

fn key(address: &Address) -> Key {
    Key { address: *address, kind: Kind::Spend }
}

impl Records {
    fn record(&self, key: &Key) -> Result<Option<Record>> {
        match self.get(key)? {
            Some(Item::Spend(record)) => Ok(Some(record)),
            Some(_) => Err(misfiled(key)),
            None => Ok(None),
        }
    }

    pub fn spend(&self, address: &Address) -> Result<Option<Record>> {
        self.record(&key(address))
    }

    pub fn spend_version(&self, address: &Address) -> Result<Option<SpendVersion>> {
        Ok(self.version(&key(address))?.and_then(Version::spend))
    }

    /// Where the spend of `tx` lies if it is held, and otherwise its key's record.
    fn place_of(&self, address: &Address, tx: ShortId) -> Result<Key> {
        let aside = Key { address: *address, kind: Kind::Marked(tx) };
        let own = self.spend_version(address)?;
        let may_be_aside = own.is_some_and(|own| own.is_burnt && ShortId::of(own.tx) != tx);
        Ok(if may_be_aside && self.version(&aside)?.is_some() { aside } else { key(address) })
    }

    /// The spend of `tx` if it is held, and otherwise its key's record.
    pub fn spend_of(&self, address: &Address, tx: ShortId) -> Result<Option<Record>> {
        self.record(&self.place_of(address, tx)?)
    }

    /// The version of [`Self::spend_of`].
    pub fn version_of(&self, address: &Address, tx: ShortId) -> Result<Option<SpendVersion>> {
        Ok(self.version(&self.place_of(address, tx)?)?.and_then(Version::spend))
    }

    pub fn is_marked(&self, address: &Address) -> Result<bool> {
        Ok(self.spend_version(address)?.is_some_and(|version| version.is_marked()))
    }

    pub fn spend_state(&self, address: &Address) -> Result<SpendState> {
        Ok(match self.spend_version(address)? {
            Some(version) if version.is_burnt => {
                self.spend(address)?.map_or(SpendState::Absent, |record| record.state())
            }
            Some(version) if version.is_marked() => SpendState::Marked(version.tx),
            Some(_) => SpendState::Pending,
            None => SpendState::Absent,
        })
    }

    /// Takes in `offered`, whose signatures the caller has verified, with no mark but the one granted.
    pub fn merge_spend(
        &mut self,
        address: &Address,
        offered: Record,
        grant: Option<Grant>,
    ) -> Result {
        let is_known = self.spend_version(address)?.is_some();
        let own = if is_known { self.spend(address)? } else { None };
        let Merged { record, aside } = merge(own, offered, grant);
        self.put_spend(key(address), record)?;
        let Some(aside) = aside else { return Ok(()) };
        let place = Key { address: *address, kind: Kind::Marked(ShortId::of(aside.tx)) };
        let is_news = |own: Version| !own.includes(Version::Spend(SpendVersion::of(&aside)));
        if self.version(&place)?.is_none_or(is_news) {
            self.put_spend(place, aside)?;
        }
        Ok(())
    }

    fn put_spend(&mut self, key: Key, record: Record) -> Result {
        let known = self.version(&key)?.and_then(Version::spend);
        if known == Some(SpendVersion::of(&record)) {
            return Ok(());
        }
        let is_newly_marked = record.is_marked() && !known.is_some_and(|known| known.is_marked());
        if is_newly_marked {
            // A settle has no key, and so no slot.
            if !record.held.is_settle() {
                self.drop_slot(&key.address)?;
            }
            self.backing.count(&mut *self.store, 1);
        }
        self.note_ticket(&key.address, &record);
        let settled = record.held.is_settle().then(|| record.held.key());
        let row_bytes = self.put(key, &Item::Spend(record));
        if is_newly_marked {
            self.growth.added_bytes += row_bytes;
            settled.map_or(Ok(()), |key| self.release_witness(&key.address()))?;
        }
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
