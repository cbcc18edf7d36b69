//! What members say of levels that this node has not reached. It counts once `f+1` of one group agree.

use std::collections::BTreeMap;

use thistle_crypto::PublicKey;
use thistle_overlay::Position;
use thistle_protocol::Level;

use super::Announcement;
use crate::context::Context;
use crate::liveness::census::Census;

/// The most groups that others can have this node ping in one tick.
const MOST_ASKED: usize = 32;

#[derive(Default)]
struct Tick {
    said: BTreeMap<PublicKey, Announcement>,
    /// By who has given cause to ask the group. Each counts once in a tick.
    asked: BTreeMap<PublicKey, Position>,
}

/// Those of this tick and of the last.
#[derive(Default)]
pub struct Claims([Tick; 2]);

impl Claims {
    pub fn tick(&mut self) {
        self.0[1] = std::mem::take(&mut self.0[0]);
    }

    /// `from` must be a member.
    pub fn note(&mut self, from: PublicKey, said: Announcement) {
        self.0[0].said.insert(from, said);
    }

    /// Pings the group at `position`.
    pub fn ask(&mut self, context: &mut Context, cause: PublicKey, position: Position) {
        let asked = &mut self.0[0].asked;
        if asked.len() < MOST_ASKED && !asked.contains_key(&cause) {
            asked.insert(cause, position);
            Census::of(context, context.book.roster().group(position).members());
        }
    }

    /// For each group that was asked and holds `member`, the most that `f+1` of it have said.
    pub fn agreed(
        &self,
        context: &Context,
        member: &PublicKey,
        own: Announcement,
    ) -> Vec<Announcement> {
        let word_of = |key: &PublicKey| match *key == context.key {
            true => Some(own),
            false => self.0.iter().find_map(|tick| tick.said.get(key)).copied(),
        };
        let agreed_at = |&position: &Position| {
            let group = context.book.roster().group(position);
            let agreed = |part: fn(Announcement) -> Level| {
                let words = group.members().iter().filter_map(|seat| word_of(&seat.key));
                let mut levels = Vec::from_iter(words.map(part));
                levels.sort_unstable();
                levels.into_iter().nth_back(context.quorum().faults())
            };
            let highest = agreed(|it| it.highest).filter(|_| group.contains(member))?;
            let (active, due) = (agreed(|it| it.active)?, agreed(|it| it.due)?);
            Some(Announcement { highest, active, due })
        };
        self.0.iter().flat_map(|tick| tick.asked.values()).filter_map(agreed_at).collect()
    }
}
