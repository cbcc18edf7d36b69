//! The questions that arise once far nodes forget left facts. What they find are rumours.

use std::collections::BTreeMap;

use thistle_overlay::{Peer, Position, Prefix, Seat};

use crate::context::Context;
use crate::message::{Extent, MAX_FACTS, Message, Need};
use crate::roster::fact::Fact;

/// How many members a node asks for its own seat at each tick. Of 40,000, over one in 1,500 has it.
const ASKED_FOR_OWN: usize = 64;

/// Asks the node's own group whether it has the same current facts, if the horizon waits for that.
pub fn concurrence(context: &mut Context) {
    let book = &context.book;
    if let Some(own) = context.seat().filter(|_| book.retention().horizon < book.cutoff()) {
        let (extent, prefix, need) = (Extent::Current, Prefix::ROOT, Need::Concurrence);
        let message = Message::Compare { extent, prefix, sum: book.sum(extent, prefix), need };
        context.send_seats(book.roster().group(own.position).members(), &message);
    }
}

/// Takes [`Message::Listed`], and asks what has become of the members that it lacks. Being left out
/// proves nothing. The peer may still have their left facts, and their neighbours keep them for good.
pub fn unlisted(context: &mut Context, from: Peer, prefix: Prefix, cutoff: u16, facts: &[Fact]) {
    let roster = context.book.roster();
    let is_unlisted = |seat: &Seat| {
        prefix.contains(seat.position)
            && seat.stage.date() < cutoff
            && facts.binary_search_by_key(&seat.position, Fact::position).is_err()
    };
    let unlisted =
        roster.live_under(prefix).iter().take(2 * MAX_FACTS).filter(|it| is_unlisted(it));
    let mut zones = BTreeMap::<Prefix, Vec<Position>>::new();
    for seat in unlisted.take(MAX_FACTS) {
        zones.entry(roster.zone_prefix(seat.position)).or_default().push(seat.position);
    }
    let all: Vec<_> = zones.values().flatten().copied().collect();
    if !all.is_empty() {
        context.send(from, &Message::Seek(all));
    }
    for positions in zones.into_values() {
        let keepers = context.pending.group(context.book.roster(), positions[0], is_unlisted);
        let keeper = context.any_of(keepers.members()).filter(|keeper| keeper.key != from.key);
        context.send_each(keeper, &Message::Seek(positions));
    }
}

/// Answers [`Message::Seek`].
pub fn answer(context: &mut Context, from: Peer, positions: &[Position]) {
    let facts = positions.iter().take(MAX_FACTS).filter_map(|position| context.book.at(*position));
    let facts: Vec<_> = facts.filter(Fact::is_departure).collect();
    if !facts.is_empty() {
        context.send(from, &Message::Found(facts));
    }
}

/// Asks around for this node's own fact. A founder has no ticket to tell it where to look.
pub fn own_seat(context: &mut Context) {
    if context.seat().is_none() && context.book.retention().horizon > 0 {
        let mut peers = context.contacts[1].clone();
        peers.extend((0..ASKED_FOR_OWN).filter_map(|_| context.any_member()));
        context.send_each(peers, &Message::SeekOwn);
    }
}
