//! Signed words that a level is due. Those of `f+1` members of one group are a proof, which any node
//! can show to any other. So a switch that one honest node has made needs nobody else to finish it.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::{Hash, Signature, hash};
use thistle_overlay::{Position, Seat};
use thistle_protocol::Level;

use crate::context::Context;

/// The words of `f+1` members of one group, each by its signer's position.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proof {
    /// Where the group is.
    pub position: Position,
    /// Their signatures.
    pub words: Vec<(Position, Signature)>,
}

fn digest(context: &Context, level: Level) -> Hash {
    hash("thistle/level-due", &(context.network, level))
}

/// This node's word.
pub fn sign(context: &Context, level: Level) -> Signature {
    context.secret.sign(&digest(context, level))
}

impl Proof {
    /// Whether it shows, by a known group, that `level` is due.
    pub(super) fn shows(&self, context: &Context, level: Level) -> bool {
        let digest = digest(context, level);
        let signer = |(position, word): &(Position, Signature)| {
            let key = context.book.at(*position)?.seat.key;
            key.verify(&digest, word).then_some(key)
        };
        let words = self.words.iter().take(context.quorum().witnesses());
        let signers = Vec::from_iter(words.filter_map(signer));
        context.book.witnesses(self.position, |seat| signers.contains(&seat.key)).is_some()
    }
}

/// The members' words for the next level, of this tick and of the last.
#[derive(Default)]
pub struct Words([BTreeMap<Position, Signature>; 2]);

impl Words {
    pub fn tick(&mut self) {
        self.0[1] = std::mem::take(&mut self.0[0]);
    }

    pub fn of(&self, position: Position) -> Option<Signature> {
        self.0.iter().find_map(|tick| tick.get(&position)).copied()
    }

    /// Keeps `word` if `member` has signed it.
    pub fn add(&mut self, context: &Context, member: Seat, level: Level, word: Signature) {
        if member.key.verify(&digest(context, level), &word) {
            self.0[0].insert(member.position, word);
        }
    }

    /// The proof that the group at any signer's position gives.
    pub fn proof(&self, context: &Context) -> Option<Proof> {
        let needed = context.quorum().witnesses();
        self.0.iter().flat_map(BTreeMap::keys).find_map(|&position| {
            let group = context.book.roster().group(position);
            let word_of = |seat: &Seat| Some((seat.position, self.of(seat.position)?));
            let words = Vec::from_iter(group.members().iter().filter_map(word_of).take(needed));
            (words.len() == needed).then_some(Proof { position, words })
        })
    }
}
