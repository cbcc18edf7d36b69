//! Finding the seats that stand aside. Once they have for long, only their neighbours know of them.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::stream::{self, FuturesUnordered, StreamExt};
use thistle_overlay::{Cell, Peer, Position, Roster, Seat};
use thistle_protocol::{Reply, Request};

use crate::Client;

const ZONES_AT_ONCE: usize = 64;

impl Client {
    /// The seats that could be standing aside, each on the word of `f+1` members of one group of
    /// `roster`. Also gives the number of zones whose groups did not answer.
    pub async fn seats_aside(&self, roster: &Roster) -> (Vec<Seat>, usize) {
        let ask = |position| self.timeout(self.patience, self.aside_in(roster, position));
        let zones = roster.zones_over(Cell::ALL).into_iter().map(|zone| ask(zone.first()));
        let found: Vec<_> = stream::iter(zones).buffer_unordered(ZONES_AT_ONCE).collect().await;
        let unanswered = found.iter().filter(|seats| seats.is_none()).count();
        (found.into_iter().flatten().flatten().collect(), unanswered)
    }

    async fn aside_in(&self, roster: &Roster, position: Position) -> Vec<Seat> {
        let ask = async |member: Peer| {
            let mut backoff = self.backoff();
            loop {
                match self.call(member, Request::StandingAside(position)).await {
                    Ok(Reply::Seats(seats)) => return seats,
                    _ => backoff.wait().await,
                }
            }
        };
        let (group, quorum) = (roster.group(position), self.quorum());
        let answers = FuturesUnordered::from_iter(group.members().iter().map(|it| ask(it.peer())));
        let lists: Vec<_> = answers.take(quorum.majority()).collect().await;
        let mut counts = BTreeMap::<Seat, usize>::new();
        for seat in lists.into_iter().flat_map(BTreeSet::from_iter) {
            *counts.entry(seat).or_default() += 1;
        }
        counts.retain(|_, count| *count >= quorum.witnesses());
        counts.into_keys().collect()
    }
}
