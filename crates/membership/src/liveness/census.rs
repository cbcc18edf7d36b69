//! Pings a sample of members, to tell the loss of one node from a partition or a lost machine.

use std::net::IpAddr;

use rand::RngExt;
use rand::seq::IndexedRandom;
use thistle_crypto::PublicKey;
use thistle_overlay::{Peer, Seat};

use crate::addresses::knocks;
use crate::context::Context;

/// One may be chance.
const WIDE_LOSS_FROM: usize = 2;

pub struct Census {
    nonce: u64,
    asked: usize,
    unanswered: Vec<Peer>,
}

impl Census {
    /// Pings up to `size` members at random, but not `suspect`.
    pub fn of_fleet(context: &mut Context, size: usize, suspect: PublicKey) -> Self {
        let drawn = context.book.roster().live().sample(&mut context.random, size);
        let sample = Vec::from_iter(drawn.filter(|seat| seat.key != suspect).copied());
        Self::of(context, &sample)
    }

    /// Pings `sample`. This node counts as having answered.
    pub fn of(context: &mut Context, sample: &[Seat]) -> Self {
        let others = sample.iter().filter(|seat| seat.key != context.key);
        let unanswered = others.map(Seat::peer).collect();
        let census = Self { nonce: context.random.random(), asked: sample.len(), unanswered };
        census.ask(context);
        census
    }

    /// Pings those that have not answered.
    pub fn ask(&self, context: &mut Context) {
        self.unanswered.iter().for_each(|peer| knocks::check(context, *peer, self.nonce));
    }

    pub fn echoed(&mut self, from: &PublicKey, nonce: u64) {
        if self.nonce == nonce {
            self.unanswered.retain(|peer| peer.key != *from);
        }
    }

    pub fn unanswered(&self) -> &[Peer] {
        &self.unanswered
    }

    /// The share that did not answer, if several of those are on other machines than `machine`.
    pub fn wide_loss(&self, machine: IpAddr) -> Option<f64> {
        let elsewhere = self.unanswered.iter().filter(|peer| peer.machine() != machine).count();
        (elsewhere >= WIDE_LOSS_FROM).then(|| self.missing() as f64 / self.asked as f64)
    }

    pub fn missing(&self) -> usize {
        self.unanswered.len()
    }

    pub fn answered(&self) -> usize {
        self.asked - self.missing()
    }

    /// Whether at least this share answered.
    pub fn reached(&self, numerator: usize, denominator: usize) -> bool {
        self.answered() * denominator >= self.asked * numerator
    }
}
