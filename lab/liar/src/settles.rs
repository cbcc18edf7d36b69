//! Lies about settles: vouches and acknowledgements with no grounds, false denials and burns, and forged marks.

use thistle_money::{Address, BurnProof, Lock, Signed, TxId};
use thistle_overlay::{GroupId, Prefix};
use thistle_protocol::{
    Acknowledgement, Held, Mark, Record, Reply, Scanned, Stance, Statement, position_of,
};

use crate::forgery::Offer;
use crate::{Scene, Tactic};

impl Scene<'_> {
    pub(crate) fn acknowledge(
        &self,
        (address, tx): (Address, TxId),
        group: GroupId,
        is_vouch: bool,
    ) -> Box<Acknowledgement> {
        let statements = [(Statement { address, tx, group }, is_vouch)];
        let stage = self.own_stage();
        Acknowledgement::sign_with_vouches(self.network, self.secret, stage, &statements)
            .remove(0)
            .into()
    }

    /// A denier helps whoever `has_vouches` to a certificate, and tells all others that nothing was paid.
    pub(crate) fn settle(&mut self, group: GroupId, lock: Lock, has_vouches: bool) -> Reply {
        self.offers.add(Offer::of_settle(lock));
        let (settle, parent) = match self.tactic {
            Tactic::Deny if !has_vouches => (Stance::Denies, Stance::Denies),
            Tactic::ForgeBurn => (Stance::Denies, Stance::Burnt(self.false_burn(lock).into())),
            _ => (
                Stance::Speaks(self.acknowledge((lock.address(), lock.tx), group, false)),
                Stance::Speaks(self.acknowledge((lock.key.address(), lock.tx), group, true)),
            ),
        };
        Reply::Settle { settle, parent }
    }

    /// Its first half is true if the liar has seen the spend.
    fn false_burn(&self, Lock { key, tx }: Lock) -> BurnProof {
        self.false_record(key.address(), None).and_then(|it| it.burn_proof()).unwrap_or_else(|| {
            let first = Signed::new(self.network, tx, self.secret);
            BurnProof { key, first, second: self.false_rival(&first) }
        })
    }

    /// A marked settle, or a burnt one, which cannot be.
    pub(crate) fn false_settle(&self, lock: Lock) -> Option<Record> {
        let rival = match self.tactic {
            Tactic::ForgeSaved => None,
            Tactic::ForgeBurn => Some(self.false_burn(lock).second),
            _ => return None,
        };
        Some(Record { tx: lock.tx, held: Held::Settle { key: lock.key, is_marked: true }, rival })
    }

    /// A forger lists as marked every settle that it has heard of, and no spend.
    pub(crate) fn false_scan(&self, prefix: Prefix) -> Vec<Scanned> {
        let is_listed = |offer: &&Offer| {
            self.tactic == Tactic::ForgeSaved
                && offer.spend.is_none()
                && prefix.contains(position_of(&offer.address))
        };
        let list = |&Offer { lock: Lock { key, tx }, .. }: &Offer| Scanned {
            key,
            settles: Some(tx),
            mark: Mark::Passed(None),
            is_burnt: false,
            digest: None,
        };
        let mut records = Vec::from_iter(self.offers.after(0).filter(is_listed).map(list));
        records.sort_by_key(Scanned::address);
        records
    }
}
