//! What colluders agree on beforehand, so that they need not talk.

use borsh::BorshSerialize;
use thistle_crypto::{SecretKey, hash};
use thistle_overlay::Position;

/// One way to treat an address, or a neighbour.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tactic {
    /// The real node answers.
    Honest,
    /// Agree to everything at once and unchecked, both spends of a key included. Then deny ever
    /// having seen it, and claim to be sealed with nothing to hand over.
    Deny,
    /// Agree to everything, and tell all that whatever was offered last is saved.
    ForgeSaved,
    /// Answer with burn proofs that prove nothing.
    ForgeBurn,
    /// Name a made-up group, sign for it, and show its certificates.
    Misreport,
    /// Refuse for lasting reasons, and claim to owe views that never were.
    Refuse,
    /// Answer seconds late, and promise neighbours pages that never end.
    Stall,
    /// Say nothing but what keeps the seat.
    Silent,
    /// Show any promise and any value that a slot was ever offered, or another slot's value.
    /// Agree to all else, and keep none of it.
    Replay,
}

impl Tactic {
    /// Every tactic that concerns more than slots.
    pub const ALL: [Self; 8] = [
        Self::Honest,
        Self::Deny,
        Self::ForgeSaved,
        Self::ForgeBurn,
        Self::Misreport,
        Self::Refuse,
        Self::Stall,
        Self::Silent,
    ];
}

/// Liars with equal plots pick the same tactic and tell the same lie on each subject.
#[derive(Clone, Debug)]
pub struct Plot {
    /// The colluders' shared secret.
    pub seed: u64,
    /// Their keys.
    pub colluders: Vec<SecretKey>,
    /// What they choose from. A tactic that is listed twice is twice as likely.
    pub tactics: Vec<Tactic>,
    /// How many made-up items they list to each neighbour that they lie to.
    pub junk: u64,
}

impl Plot {
    /// A plot that uses every tactic.
    pub fn new(seed: u64, colluders: Vec<SecretKey>) -> Self {
        Self { seed, colluders, tactics: Tactic::ALL.to_vec(), junk: 0 }
    }

    /// The same colluders, with one tactic for everything.
    #[must_use]
    pub fn only(self, tactic: Tactic) -> Self {
        Self { tactics: vec![tactic], ..self }
    }

    /// A number that all colluders derive alike.
    pub(crate) fn roll(&self, subject: &impl BorshSerialize) -> u64 {
        Position::of(&hash("thistle/liar", &(self.seed, subject))).0
    }

    /// One of `choices`, the same for all colluders.
    pub(crate) fn pick<T: Clone>(&self, subject: &impl BorshSerialize, choices: &[T]) -> T {
        choices[(self.roll(&(choices.len() as u64, subject)) % choices.len() as u64) as usize]
            .clone()
    }

    pub(crate) fn tactic(&self, subject: &impl BorshSerialize) -> Tactic {
        self.pick(&("tactic", subject), &self.tactics)
    }

    /// A key that no roster holds, and that all colluders can sign with.
    pub(crate) fn puppet(&self, number: usize) -> SecretKey {
        SecretKey::from_seed(&hash("thistle/liar-puppet", &(self.seed, number as u64)).0)
    }
}
