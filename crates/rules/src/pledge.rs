//! When a member may acknowledge a spend.

use thistle_crypto::PublicKey;
use thistle_money::{Address, Lock};
use thistle_overlay::{Mandate, Stage};
use thistle_protocol::Statement;
use thistle_protocol::replication::SpendVersion;

/// A statement that a member may sign once its record is durable.
#[derive(Clone, Copy, Debug)]
pub struct Pledge {
    stage: Stage,
    statement: Statement,
    is_vouch: bool,
}

impl Pledge {
    /// The pledge of `member`, which has `mandate` and holds `own` at `address`, if that is
    /// marked and has no rival.
    ///
    /// # Panics
    /// If it is not in the group.
    pub fn new(
        member: &PublicKey,
        mandate: &Mandate,
        address: Address,
        own: SpendVersion,
    ) -> Option<Self> {
        let seat = mandate.group().members().iter().find(|seat| seat.key == *member);
        let stage = seat.expect("a node is in each group in which it answers").stage;
        let statement = Statement { address, tx: own.tx, group: mandate.name() };
        (own.is_marked() && !own.is_burnt).then_some(Self { stage, statement, is_vouch: false })
    }

    /// The vouch of such a member for the settle of `lock`, which it has been sent, if it holds that `parent`.
    pub fn vouch(
        member: &PublicKey,
        mandate: &Mandate,
        lock: Lock,
        parent: SpendVersion,
    ) -> Option<Self> {
        let pledge = Self::new(member, mandate, lock.key.address(), parent)?;
        (parent.tx == lock.tx).then_some(Self { is_vouch: true, ..pledge })
    }

    /// Whether it is signed as a vouch.
    pub fn is_vouch(&self) -> bool {
        self.is_vouch
    }

    /// The incarnation that signs.
    pub fn stage(&self) -> Stage {
        self.stage
    }

    /// What it signs.
    pub fn statement(&self) -> Statement {
        self.statement
    }
}
