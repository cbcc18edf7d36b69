//! Gives the nodes next in line a second's notice of a quick eviction, so that they catch up first.

use std::collections::{BTreeMap, BTreeSet};

use thistle_crypto::PublicKey;
use thistle_overlay::Position;
use thistle_protocol::Time;

use crate::Action;
use crate::context::Context;
use crate::message::Message;

/// How many groups' worth of nodes around a seat may take over some cell of it.
const WARNED_GROUPS: usize = 3;
const MAX_SEATS: usize = 64;

/// For each seat, the jurors that have warned of it, and when that is forgotten.
#[derive(Default)]
pub struct Warnings(BTreeMap<Position, (BTreeSet<PublicKey>, Time)>);

impl Warnings {
    /// This juror is about to endorse the eviction of the member at `position`.
    pub fn give(&mut self, context: &mut Context, position: Position) {
        let nearby = context.book.nearest_others(position, WARNED_GROUPS * context.quorum().size());
        context.send_seats(&nearby, &Message::Failing { position });
        self.hear(context, context.key, position);
    }

    /// Copying costs bandwidth, so it takes the word of more than the liars.
    pub fn hear(&mut self, context: &mut Context, from: PublicKey, position: Position) {
        self.0.retain(|_, (_, until)| context.now < *until);
        let has_room = self.0.len() < MAX_SEATS || self.0.contains_key(&position);
        if !has_room || !context.book.is_juror(&from, position) {
            return;
        }
        let (jurors, _) =
            self.0.entry(position).or_insert((BTreeSet::new(), context.now + context.tick));
        if jurors.insert(from)
            && context.book.witnesses(position, |seat| jurors.contains(&seat.key)).is_some()
            && let Some(seat) = context.book.roster().at(position)
        {
            context.actions.push_back(Action::CopyAhead(seat.key));
            self.0.remove(&position);
        }
    }
}
