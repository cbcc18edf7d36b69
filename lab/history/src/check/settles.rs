//! The life of each settle: none is saved late, and a saved one is never denied.

use std::collections::BTreeMap;

use thistle_crypto::{Hash, PublicKey};
use thistle_money::{Address, Lock, OneTimeKey, TxId};

use super::keys::{Keys, NEVER};
use super::{Verdict, require};
use crate::{Settle, SettleResult};

#[derive(Default)]
pub struct Settles(BTreeMap<Address, Life>);

struct Life {
    key: PublicKey,
    tx: Hash,
    /// When its first write began.
    sent_us: u64,
    accepted_us: u64,
    /// When the last operation began that a quorum denied it to.
    denied_us: u64,
}

pub fn address_of(key: PublicKey, tx: Hash) -> Address {
    Lock { key: OneTimeKey(key), tx: TxId(tx) }.address()
}

impl Settles {
    fn life(&mut self, key: PublicKey, tx: Hash) -> &mut Life {
        let new = Life { key, tx, sent_us: NEVER, accepted_us: NEVER, denied_us: 0 };
        self.0.entry(address_of(key, tx)).or_insert(new)
    }

    pub fn send(&mut self, key: PublicKey, tx: Hash, at_us: u64) {
        let life = self.life(key, tx);
        life.sent_us = life.sent_us.min(at_us);
    }

    pub fn observe(&mut self, settle: &Settle) {
        let life = self.life(settle.key, settle.tx);
        if settle.sent {
            life.sent_us = life.sent_us.min(settle.start_us);
        }
        match settle.result {
            SettleResult::Saved => life.accepted_us = life.accepted_us.min(settle.end_us),
            SettleResult::Unsaved | SettleResult::Unpaid | SettleResult::Burnt => {
                life.denied_us = life.denied_us.max(settle.start_us);
            }
            SettleResult::Vouched | SettleResult::Contested | SettleResult::Unknown => {}
        }
    }

    /// The parent's key of the settle at `address`.
    pub fn key_at(&self, address: Hash) -> Option<PublicKey> {
        self.0.get(&Address(address)).map(|life| life.key)
    }

    /// When a client first knew it to be saved.
    pub fn accepted_us(&self, key: PublicKey, tx: Hash) -> u64 {
        self.0.get(&address_of(key, tx)).map_or(NEVER, |life| life.accepted_us)
    }

    /// Why the settle cannot rightly have been saved by `at_us`.
    pub fn flaw(&self, key: PublicKey, tx: Hash, at_us: u64, keys: &Keys) -> Option<&'static str> {
        let Some(life) = self.0.get(&address_of(key, tx)).filter(|it| it.sent_us <= at_us) else {
            return Some("had no settle");
        };
        match keys.get(&key).filter(|it| it.spend(&tx).is_some_and(|it| it.offered_us <= at_us)) {
            None => Some("was missing"),
            Some(parent) if parent.burnt_us < life.sent_us => Some("was burnt"),
            Some(_) => (life.denied_us > at_us).then_some("had its settle denied afterwards"),
        }
    }

    pub fn check(&self, keys: &Keys, verdict: &mut Verdict) {
        let accepted = self.0.values().filter(|life| life.accepted_us != NEVER);
        for &Life { key, tx, accepted_us, denied_us, .. } in accepted {
            verdict.settles_saved += 1;
            require!(
                verdict,
                Durability,
                denied_us <= accepted_us,
                "key {key}: the settle of {tx} was saved at {accepted_us}, and denied at {denied_us}"
            );
            if let Some(flaw) =
                self.flaw(key, tx, accepted_us, keys).filter(|_| denied_us <= accepted_us)
            {
                require!(
                    verdict,
                    Parents,
                    false,
                    "a settle was accepted though its parent {key} {flaw}"
                );
            }
        }
    }
}
