//! The life of each key: saved spends stay, conflicts burn, and only one spend is accepted.

use std::collections::BTreeMap;

use thistle_crypto::{Hash, PublicKey};

use super::{BURN_LIMIT_US, Verdict, require};
use crate::{Read, ReadResult, Settle, SettleResult, Write, WriteResult};

/// Stands for a time that never came.
pub const NEVER: u64 = u64::MAX;

#[derive(Default)]
pub struct Keys(BTreeMap<PublicKey, Life>);

/// All that clients did and saw at one key.
pub struct Life {
    pub spends: Vec<Spend>,
    reads: Vec<Reading>,
    /// When a read first returned burnt. By then the burn was written back to a quorum.
    pub burnt_us: u64,
}

/// The earliest time at which each thing was known of one transaction signed by the key.
pub struct Spend {
    pub tx: Hash,
    /// A write of it began.
    pub offered_us: u64,
    /// A client held a certificate, or was told by a quorum that it is saved.
    pub accepted_us: u64,
    /// A write of it that was sent, and not refused, had ended.
    sent_us: u64,
    honest: bool,
    /// When the last write of its settle began that called it unpaid.
    denied_us: u64,
}

struct Reading {
    start_us: u64,
    result: ReadResult,
    tx: Option<Hash>,
}

impl Life {
    pub fn spend(&self, tx: &Hash) -> Option<&Spend> {
        self.spends.iter().find(|spend| spend.tx == *tx)
    }

    /// When any spend of the key was first accepted.
    pub fn accepted_us(&self) -> u64 {
        self.spends.iter().map(|spend| spend.accepted_us).min().unwrap_or(NEVER)
    }

    /// Whether a read that began after `time_us` found neither `tx` nor a burn, or called it unsaved.
    pub fn lacked_after(&self, tx: &Hash, time_us: u64) -> Option<u64> {
        let lacks = |read: &&Reading| match read.result {
            ReadResult::Burnt => false,
            ReadResult::Unsaved => true,
            _ => read.tx != Some(*tx),
        };
        self.reads
            .iter()
            .filter(lacks)
            .map(|read| read.start_us)
            .chain(self.spend(tx).map(|spend| spend.denied_us))
            .find(|start_us| *start_us > time_us)
    }

    /// When a second transaction had been sent to the key's group.
    fn conflict_us(&self) -> u64 {
        let mut times: Vec<u64> = self.spends.iter().map(|spend| spend.sent_us).collect();
        times.sort_unstable();
        times.get(1).copied().unwrap_or(NEVER)
    }

    fn unburnt_after(&self, time_us: u64) -> Option<u64> {
        let unburnt = self.reads.iter().filter(|read| read.result != ReadResult::Burnt);
        unburnt.map(|read| read.start_us).find(|start_us| *start_us > time_us)
    }

    fn spend_mut(&mut self, tx: Hash) -> &mut Spend {
        let index = self.spends.iter().position(|spend| spend.tx == tx).unwrap_or_else(|| {
            self.spends.reserve_exact(1);
            self.spends.push(Spend {
                tx,
                offered_us: NEVER,
                accepted_us: NEVER,
                sent_us: NEVER,
                honest: false,
                denied_us: 0,
            });
            self.spends.len() - 1
        });
        &mut self.spends[index]
    }
}

impl Keys {
    pub fn get(&self, key: &PublicKey) -> Option<&Life> {
        self.0.get(key)
    }

    /// The spend of `tx` by `key`, if a client ever accepted it.
    pub fn accepted(&self, key: &PublicKey, tx: &Hash) -> Option<&Spend> {
        self.get(key)?.spend(tx).filter(|spend| spend.accepted_us != NEVER)
    }

    fn life(&mut self, key: PublicKey) -> &mut Life {
        self.0.entry(key).or_insert(Life { spends: Vec::new(), reads: Vec::new(), burnt_us: NEVER })
    }

    pub fn accept(&mut self, key: PublicKey, tx: Hash, at_us: u64) {
        let spend = self.life(key).spend_mut(tx);
        spend.accepted_us = spend.accepted_us.min(at_us);
    }

    pub fn write(&mut self, write: &Write) {
        let spend = self.life(write.key).spend_mut(write.tx);
        spend.honest |= write.honest;
        spend.offered_us = spend.offered_us.min(write.start_us);
        if !matches!(write.result, WriteResult::Unavailable | WriteResult::Refused) {
            spend.sent_us = spend.sent_us.min(write.end_us);
        }
        if let Some(certificate) = &write.certificate {
            self.accept(write.key, write.tx, certificate.at_us);
        } else if write.result == WriteResult::Committed {
            self.accept(write.key, write.tx, write.end_us);
        }
    }

    pub fn read(&mut self, read: &Read) {
        let life = self.life(read.key);
        match read.result {
            ReadResult::Unavailable => return,
            ReadResult::Burnt => life.burnt_us = life.burnt_us.min(read.end_us),
            _ => {}
        }
        life.reads.reserve_exact(usize::from(life.reads.is_empty()));
        life.reads.push(Reading { start_us: read.start_us, result: read.result, tx: read.tx });
        if let (ReadResult::Valid | ReadResult::Burnt, Some(tx)) = (read.result, read.tx) {
            self.accept(read.key, tx, read.end_us);
        }
    }

    /// Takes what the answer to a settle says of its parent.
    pub fn settle(&mut self, &Settle { key, tx, start_us, end_us, result, .. }: &Settle) {
        let life = self.life(key);
        match result {
            SettleResult::Saved | SettleResult::Vouched => self.accept(key, tx, end_us),
            SettleResult::Burnt => life.burnt_us = life.burnt_us.min(end_us),
            SettleResult::Unpaid => {
                let spend = life.spend_mut(tx);
                spend.denied_us = spend.denied_us.max(start_us);
            }
            SettleResult::Unsaved | SettleResult::Contested | SettleResult::Unknown => {}
        }
    }

    /// `healed_us` is when the last fault that can be undone was undone.
    pub fn check(&self, healed_us: u64, verdict: &mut Verdict) {
        for (key, life) in &self.0 {
            let accepted = || life.spends.iter().filter(|spend| spend.accepted_us != NEVER);
            let count = accepted().count();
            verdict.spends_saved += count as u64;
            require!(verdict, DoubleSpend, count <= 1, "{count} spends of key {key} were accepted");
            // The answer to a settle comes without the proof.
            let is_explained = life.burnt_us == NEVER
                || life.reads.iter().any(|read| read.result == ReadResult::Burnt)
                || life.spends.iter().filter(|spend| spend.offered_us <= life.burnt_us).count() > 1;
            require!(
                verdict,
                Burn,
                is_explained,
                "key {key} was called burnt, and had not signed twice"
            );
            let honest = life.spends.iter().filter(|spend| spend.honest).count();
            require!(
                verdict,
                HonestBurn,
                honest <= 1,
                "an honest wallet signed {honest} times with key {key}"
            );
            for Spend { tx, accepted_us, .. } in accepted() {
                if let Some(start_us) = life.lacked_after(tx, *accepted_us) {
                    require!(
                        verdict,
                        Durability,
                        false,
                        "key {key}: {tx} was saved at {accepted_us}, but a read at {start_us} lacked it"
                    );
                }
            }
            if let Some(start_us) = life.unburnt_after(life.burnt_us) {
                require!(
                    verdict,
                    Burn,
                    false,
                    "key {key} read as burnt at {}, but not at {start_us}",
                    life.burnt_us
                );
            }
            let deadline_us = life.conflict_us().max(healed_us).saturating_add(BURN_LIMIT_US);
            if let Some(start_us) = life.unburnt_after(deadline_us) {
                require!(
                    verdict,
                    Burn,
                    false,
                    "key {key} has two spends, but a read at {start_us} showed no burn"
                );
            }
        }
    }
}
