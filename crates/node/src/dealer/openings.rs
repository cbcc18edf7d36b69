//! Opens each saved draw, with no help from its joiner.
//!
//! Until it has, a member releases no holder of shares from the cell. A release needs a majority
//! of sealed members, and those know every draw that may be saved. So a holder cannot retire too
//! early, even if it has never seen the draw.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use thistle_crypto::PublicKey;
use thistle_money::{Address, TxId};
use thistle_overlay::{GroupId, Peer};
use thistle_protocol::pace::Retry;
use thistle_protocol::replication::{Entry, Key, Kind, Version};
use thistle_protocol::{Message, Request, Time, position_of};
use thistle_ticket::{DrawReply, DrawRequest, Opening};

use super::trustee;
use crate::Result;
use crate::draws::{is_live, ticket_in, with_witness};
use crate::shared::Shared;

/// Long enough for the other holders to have marked the draw too.
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(8);
/// A joiner can buy a draw that never opens. So holders are kept back, and asked often, only until
/// the node has been sealed and undisturbed for this long.
const PATIENCE: Duration = Duration::from_secs(120);
const RARE_PAUSE: Duration = Duration::from_secs(60);
/// How long a holder that has left the roster is given to show that it is still there.
const ROLL_CALL: Duration = Duration::from_secs(3);
/// Beyond this many, only marked draws are followed. Each of those has cost the price, whereas a
/// lying neighbour can plant the others for nothing.
const MAX_FOLLOWED: usize = 64;

struct FollowedDraw {
    opening: Opening,
    holders: BTreeSet<PublicKey>,
    /// Those that have answered in this roll call, and the earliest that it ends.
    answered: BTreeSet<PublicKey>,
    call_ends: Time,
    tx: TxId,
    request_id: u64,
    retry: Retry,
}

#[derive(Default)]
pub(crate) struct Openings {
    draws: BTreeMap<Address, FollowedDraw>,
    patient_until: Time,
}

impl Openings {
    pub fn next_deadline(&self) -> Option<Time> {
        self.draws.values().map(|draw| draw.retry.due).min()
    }

    /// A view has changed or a cell has sealed, so holders may be about to go.
    pub fn wake(&mut self, now: Time) {
        self.patient_until = now + PATIENCE;
        self.draws.values_mut().for_each(|draw| draw.retry.hurry(now));
    }

    pub fn has_any(&self, shared: &Shared) -> bool {
        !self.draws.is_empty() || !shared.escrows.held.is_empty() || shared.records.has_tickets()
    }

    #[inline(never)]
    pub fn advance(&mut self, shared: &mut Shared) -> Result {
        trustee::advance(shared)?;
        for address in shared.records.take_new_tickets() {
            if !self.follow(shared, address)? {
                self.finish(shared, &address);
            }
        }
        let (now, mut finished) = (shared.now, Vec::new());
        for (address, draw) in self.draws.iter_mut().filter(|(_, it)| it.retry.due <= now) {
            if shared.is_member(address) && shared.sealed_group(address).is_none() {
                self.patient_until = shared.now + PATIENCE;
            }
            draw.retry.longest = if now < self.patient_until { LONGEST_PAUSE } else { RARE_PAUSE };
            draw.retry.fires(now);
            if !draw.run(shared, address)? {
                finished.push(*address);
            }
        }
        finished.iter().for_each(|address| self.finish(shared, address));
        let unopened = self.draws.iter().filter(|_| shared.now < self.patient_until);
        let awaited = unopened.map(|(address, draw)| (*address, draw.holders.clone()));
        shared.records.await_shares(awaited.collect());
        Ok(())
    }

    /// Starts on the draw at `address`, or hurries. Returns whether it is followed.
    fn follow(&mut self, shared: &mut Shared, address: Address) -> Result<bool> {
        let Some(record) = shared.records.spend(&address)? else { return Ok(false) };
        if let Some(draw) = self.draws.get_mut(&address).filter(|it| it.tx == record.tx) {
            draw.retry.hurry(shared.now);
            return Ok(true);
        }
        let ticket = record.held.transaction().and_then(|it| ticket_in(&shared.network, it));
        let has_room = record.is_marked() || self.draws.len() < MAX_FOLLOWED;
        let Some(ticket) = ticket.filter(|it| has_room && !it.draw.dealings.is_empty()) else {
            return Ok(false);
        };
        let draw = FollowedDraw {
            holders: ticket.draw.holders(),
            answered: BTreeSet::new(),
            call_ends: shared.now + ROLL_CALL,
            opening: Opening::new(ticket),
            tx: record.tx,
            request_id: shared.request_id(),
            retry: Retry::new(shared.now, FIRST_PAUSE, LONGEST_PAUSE),
        };
        self.draws.insert(address, draw);
        Ok(true)
    }

    fn finish(&mut self, shared: &mut Shared, address: &Address) {
        self.draws.remove(address);
        shared.records.strike_ticket(address);
    }

    pub fn hear(&mut self, shared: &mut Shared, from: Peer, id: u64, reply: DrawReply) -> Result {
        if reply == DrawReply::Taken {
            trustee::hear_taken(shared, from.key, id);
        }
        let draw = self.draws.iter_mut().find(|(_, draw)| draw.request_id == id);
        let Some((&address, draw)) = draw else { return Ok(()) };
        if draw.holders.contains(&from.key) {
            draw.answered.insert(from.key);
            shared.records.roll_mut(address).insert(from.key);
        }
        let (genesis, quorum) = (shared.network.genesis(), shared.network.quorum());
        let price = shared.network.rules().ticket_price;
        // The record may have been dropped since the question, and nothing is kept without it.
        if let Some(admission) = draw.opening.hear(&from.key, reply, genesis, quorum, price)
            && shared.records.is_marked(&address)?
        {
            shared.records.add_admission(Key::of_admission(address, draw.tx), admission.into())?;
            self.finish(shared, &address);
        }
        Ok(())
    }
}

impl FollowedDraw {
    /// Takes up the draw's write, or asks for its shares. Returns whether there is more to do.
    fn run(&mut self, shared: &mut Shared, address: &Address) -> Result<bool> {
        let version = shared.records.spend_version(address)?.filter(|it| it.tx == self.tx);
        if version.is_none() || shared.records.admission(address, self.tx)?.is_some() {
            return Ok(false);
        }
        if self.call_ends <= shared.now {
            *shared.records.roll_mut(*address) = std::mem::take(&mut self.answered);
            self.call_ends = shared.now + ROLL_CALL;
        }
        if let Some(open) = version.filter(|it| !it.is_marked() && !it.is_burnt) {
            // No client may ever write it again, and its holders will not stay for long.
            let own = shared.records.spend(address)?;
            if let Some(whole) = own.and_then(|own| with_witness(&shared.network, own)) {
                shared.records.merge_spend(address, whole, None)?;
            } else {
                let key = Key { address: *address, kind: Kind::Spend };
                shared.records.revisit(Entry { key, version: Version::Spend(open) });
            }
            let has_left = |key: &&PublicKey| !is_live(shared, key);
            self.ask(shared, Vec::from_iter(self.holders.iter().filter(has_left)));
        } else if version.is_some_and(|version| version.is_marked()) {
            let group = shared.roster().group(position_of(address));
            let members = group.members().iter().map(|seat| seat.key).collect();
            self.ask(shared, self.holders.union(&members));
        }
        Ok(true)
    }

    fn ask<'a>(&self, shared: &mut Shared, keys: impl IntoIterator<Item = &'a PublicKey>) {
        for key in keys {
            let Some(peer) = shared.roster().get(key).map(|seat| seat.peer()) else { continue };
            let body = Request::Draw(DrawRequest::Reveal(self.opening.ticket().clone()).into());
            shared.outbox.send_now(peer, Message::request(self.request_id, GroupId::NONE, body));
        }
    }
}
