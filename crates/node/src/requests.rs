//! Serves requests: one batch of signature checks a turn, and answers only where it has a mandate.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use thistle_money::Address;
use thistle_overlay::{GroupId, Mandate};
use thistle_protocol::limits::HOLD;
use thistle_protocol::slot::{Known, Slot};
use thistle_protocol::stalls::Stalls;
use thistle_protocol::{Record, Refusal, Reply, Request, Sender, ShortId, Time, position_of};
use thistle_ticket::DrawRequest;

use crate::backlog::Backlog;
use crate::inboxes::{self, Inboxes};
use crate::inspection::{Inspection, Verified};
use crate::outbox::Asker;
use crate::pacer::Pacer;
use crate::roster_check::RosterCheck;
use crate::shared::Shared;
use crate::slots::Abridgement;
use crate::spends::{self, Spends, Writer};
use crate::{Result, dealer, draws, scan, slots};

/// The most parent checks that one turn takes ahead of the backlog.
const MAX_ARRIVED: usize = 8192;
/// Half of the room for writes in progress. The other half is for subnets that ask little.
const CROWDED_WRITES: usize = 4096;
/// The most bytes of requests held for cells that are changing hands.
const MAX_HELD_BYTES: usize = 4 << 20;
/// Scans and draws are for strangers and cost far more than their bytes, so they share a budget
/// of their own, in items read.
const STRANGERS_ITEMS_PER_S: u32 = 400_000;
/// The members of a draw's group all ask for its shares at the same moment, and no stranger may
/// crowd them out. So each place in a group has this much besides.
const MEMBERS_ITEMS_PER_S: u32 = STRANGERS_ITEMS_PER_S / 4;
const DRAW_COST_ITEMS: usize = 2000;

#[derive(Clone)]
struct Arrival {
    asker: Asker,
    address: Address,
    request: Request,
}

/// A request that waits for a seal.
struct Held {
    arrival: Arrival,
    expires: Time,
    bytes: usize,
    /// The name in which it has been answered meanwhile. That may count for too little, or for nothing at a client
    /// of release 0.6.0.
    answered_as: Option<GroupId>,
}

pub(crate) struct Requests {
    backlog: Backlog,
    arrived: VecDeque<Arrival>,
    unverified: Vec<(Arrival, Option<Known>, GroupId, Inspection)>,
    held: VecDeque<Held>,
    held_bytes: usize,
    strangers: Pacer,
    members: BTreeMap<usize, Pacer>,
    pub roster_check: RosterCheck,
}

impl Requests {
    pub fn new() -> Self {
        Self {
            backlog: Backlog::default(),
            arrived: VecDeque::new(),
            unverified: Vec::new(),
            held: VecDeque::new(),
            held_bytes: 0,
            strangers: Pacer::new(STRANGERS_ITEMS_PER_S),
            members: BTreeMap::new(),
            roster_check: RosterCheck::default(),
        }
    }

    pub fn take(&mut self, shared: &mut Shared, asker: Asker, waited: Duration, request: Request) {
        // Another node's parent check is part of a write that has had its turn there.
        let is_begun = matches!(request, Request::Check(_)) && shared.is_node(&asker.peer);
        if is_begun && self.arrived.len() < MAX_ARRIVED {
            self.arrived.push_back(Arrival { asker, address: request.address(), request });
        } else if !self.backlog.push(shared.now, asker, waited, request) {
            shared.refuse(&asker, GroupId::NONE, Refusal::Busy);
        }
    }

    /// Takes from the backlog what this turn will serve, while so many `parents` are being read.
    pub fn begin_turn(&mut self, shared: &mut Shared, parents: usize) {
        if self.backlog.is_empty() {
            return;
        }
        let is_crowded = shared.writes_in_flight.max(parents) >= CROWDED_WRITES;
        let serve = |asker, request: Request| {
            self.arrived.push_back(Arrival { asker, address: request.address(), request });
        };
        for asker in self.backlog.take_turn(shared.now, is_crowded, serve) {
            shared.refuse(&asker, GroupId::NONE, Refusal::Busy);
        }
    }

    /// Gives back the memory of a burst.
    pub fn shrink(&mut self) {
        self.arrived.shrink_to_fit();
        self.unverified.shrink_to_fit();
    }

    /// Tries the held requests again.
    pub fn wake(&mut self, shared: &Shared) {
        for held in std::mem::take(&mut self.held) {
            let Arrival { address, request, .. } = &held.arrival;
            let name = mandate_for(shared, address, request).map(|it| it.name());
            if shared.is_member(address) && name == held.answered_as {
                self.held.push_back(held);
            } else {
                self.held_bytes -= held.bytes;
                self.arrived.push_back(held.arrival);
            }
        }
    }

    pub fn next_deadline(&self) -> Option<Time> {
        let is_idle = self.arrived.is_empty() && self.backlog.is_empty();
        if is_idle { self.held.front().map(|held| held.expires) } else { Some(Time(0)) }
    }

    /// Takes the senders of writes whose parents have failed, and how many those were.
    pub fn blame(&mut self, now: Time, senders: Vec<(Sender, u32)>) {
        senders.into_iter().for_each(|(sender, parents)| self.backlog.blame(now, sender, parents));
    }

    #[inline(never)]
    pub fn serve(
        &mut self,
        shared: &mut Shared,
        spends: &mut Spends,
        inboxes: &mut Inboxes,
        stalls: &Stalls,
    ) -> Result {
        while let Some(mut held) = self.held.pop_front_if(|held| held.expires <= shared.now) {
            self.held_bytes -= held.bytes;
            if held.answered_as.is_none() {
                shared.turn_away(&mut held.arrival.asker, &held.arrival.address);
            }
        }
        let knows_roster = self.roster_check.holds(shared.now);
        while let Some(arrival) = self.arrived.pop_front() {
            let Some(arrival) = self.serve_unsealed(shared, spends, arrival)? else { continue };
            if let Request::Check(address) = &arrival.request
                && stalls.contains(address)
                && spends::repeat_settle(shared, arrival.asker, address)?
            {
                continue;
            }
            let Some((arrival, group)) = self.admit(shared, arrival) else { continue };
            let (request, abridged) = slots::unabridge(shared, arrival.request)?;
            let arrival = Arrival { request, ..arrival };
            let Arrival { asker, address, request } = &arrival;
            let lacks_mark = matches!(request, Request::Write { .. } | Request::Settle { .. })
                && shared.is_member(address)
                && !shared.records.is_marked(address)?;
            match Inspection::of(shared, &asker.peer.key, request, lacks_mark, knows_roster) {
                Ok(inspection) if shared.signatures.want(inspection.claims()) => {
                    let verified = inspection.verified(|_| true);
                    serve_sealed(shared, spends, inboxes, arrival, abridged, group, verified)?;
                }
                Ok(inspection) => self.unverified.push((arrival, abridged, group, inspection)),
                Err(refusal) => shared.refuse(asker, group, refusal),
            }
        }
        let forged = shared.signatures.check_wanted();
        for (arrival, abridged, group, inspection) in self.unverified.drain(..) {
            let verified = inspection.verified(|claim| forged.binary_search(claim).is_err());
            serve_sealed(shared, spends, inboxes, arrival, abridged, group, verified)?;
        }
        Ok(())
    }

    /// Returns whether `asker` is a member at `address`, and could pay for a draw as such.
    fn charge_member(&mut self, shared: &Shared, asker: &Asker, address: &Address) -> bool {
        let group = shared.roster().group(position_of(address));
        let Some(place) = group.index_of(&asker.peer.key) else { return false };
        let budget = self.members.entry(place).or_insert_with(|| Pacer::new(MEMBERS_ITEMS_PER_S));
        let is_free = budget.is_free(shared.now);
        if is_free {
            budget.charge(shared.now, DRAW_COST_ITEMS);
        }
        is_free
    }

    /// Serves a request that needs no seal, or gives it back.
    fn serve_unsealed(
        &mut self,
        shared: &mut Shared,
        spends: &mut Spends,
        arrival: Arrival,
    ) -> Result<Option<Arrival>> {
        let Arrival { asker, address, request } = &arrival;
        let reply = match request {
            Request::Payout => Reply::Payout(shared.payout.clone().map(Box::new)),
            Request::Introduce => {
                let own = shared.roster().get_resident(&shared.key);
                let is_live = own.is_some_and(|seat| seat.stage.is_live());
                Reply::Introduced {
                    other: None,
                    is_member: is_live && !shared.records.is_retiring(),
                }
            }
            _ if writes_money(request) => return Ok(Some(arrival)),
            _ if shared.handover.is_none() => Reply::Refused(Refusal::NotSealed),
            Request::Locate(_) => Reply::Zone(Box::new(shared.roster().zone(position_of(address)))),
            Request::RosterSum => Reply::RosterSum(shared.membership.roster_sum()),
            Request::HasSeat(key) => Reply::HasSeat(shared.roster().get(key).is_some()),
            Request::Draw(request) if self.charge_member(shared, asker, address) => {
                dealer::answer(shared, spends, address, request)?
            }
            Request::Draw(_)
            | Request::Scan { .. }
            | Request::Spends(_)
            | Request::News(Some(_))
            | Request::Accuse(_)
            | Request::StandingAside(_)
                if !self.strangers.is_free(shared.now) =>
            {
                Reply::Refused(Refusal::Busy)
            }
            Request::Draw(request) => {
                self.strangers.charge(shared.now, DRAW_COST_ITEMS);
                dealer::answer(shared, spends, address, request)?
            }
            Request::Spends(keys) => {
                let (reply, read) = scan::spends(shared, keys)?;
                self.strangers.charge(shared.now, read);
                reply
            }
            Request::News(after) => {
                let working = self.roster_check.working_cells(shared);
                let (reply, read) = scan::news(shared, working, *after)?;
                self.strangers.charge(shared.now, read);
                reply
            }
            Request::Scan { prefix, after, is_brief } => {
                let (reply, read) = scan::page(shared, *prefix, *after, *is_brief)?;
                self.strangers.charge(shared.now, read);
                reply
            }
            Request::StandingAside(position)
                if shared.roster().group(*position).contains(&shared.key) =>
            {
                let (seats, read) = shared.membership.standing_aside(*position);
                self.strangers.charge(shared.now, read + DRAW_COST_ITEMS * seats.len());
                Reply::Seats(seats)
            }
            Request::StandingAside(_) => Reply::Refused(Refusal::NotSealed),
            Request::Accuse(pair) => {
                self.strangers.charge(shared.now, DRAW_COST_ITEMS);
                let [first, second] = (**pair).clone();
                shared.membership.report(shared.now, first, second);
                Reply::Done
            }
            _ => return Ok(Some(arrival)),
        };
        let reply = shared.within_share(asker, reply);
        match request {
            // These rest on records at any address.
            Request::Scan { .. } | Request::Spends(_) | Request::News(_) => {
                shared.reply(asker, GroupId::NONE, reply)
            }
            // An escrow is stored beside the records.
            Request::Draw(request) if matches!(**request, DrawRequest::Entrust(..)) => {
                shared.reply(asker, GroupId::NONE, reply)
            }
            _ => shared.answer(asker, address, GroupId::NONE, reply),
        }
        Ok(None)
    }

    /// Passes a request on, with the name to answer in, if this node has a mandate for it.
    /// Otherwise it holds or refuses it. A write goes on even so, and waits as a flight.
    fn admit(&mut self, shared: &mut Shared, mut arrival: Arrival) -> Option<(Arrival, GroupId)> {
        let Arrival { asker, address, request } = &mut arrival;
        let size =
            |request: &Request| size_of::<Held>() + borsh::object_length(request).unwrap_or(0);
        if matches!(request, Request::Hint { .. }) {
            // It promises nothing.
            return Some((arrival, GroupId::NONE));
        } else if let Some(mandate) = mandate_for(shared, address, request) {
            shared.correct(asker, address, mandate.group().id());
            // Half of the room is left for those that have had no answer.
            if !mandate.is_whole()
                && let bytes = size(request)
                && self.held_bytes + bytes <= MAX_HELD_BYTES / 2
            {
                self.hold(shared.now, arrival.clone(), bytes, Some(mandate.name()));
            }
            return Some((arrival, mandate.name()));
        }
        let (is_write, bytes) = (matches!(request, Request::Write { .. }), size(request));
        let is_kept = match (is_write, shared.is_member(address)) {
            (true, true) => true,
            // Its sender takes this node for a member, and may be right. A node that is starting cannot tell.
            // What another node passes on goes no further, or it could go round in circles.
            (true, false) => {
                asker.group != GroupId::NONE
                    || shared.handover.is_none()
                    || writes_money(request) && !shared.is_node(&asker.peer)
            }
            (false, is_member) => is_member && self.held_bytes + bytes <= MAX_HELD_BYTES,
        };
        // Silence for minutes would fill the asker's window here, and hold up this node's other cells.
        let is_far_off =
            shared.cells_in_chunk_copy.iter().any(|cell| cell.contains(position_of(address)));
        if is_kept && is_write && (is_far_off || shared.handover.is_none()) {
            asker.is_too_early = true;
            return Some((arrival, GroupId::NONE));
        } else if !is_kept && writes_money(request) {
            shared.turn_away_unheard(asker, address);
            return None;
        } else if !is_kept || is_far_off {
            shared.turn_away(asker, address);
            return None;
        }
        // Told now, the asker reaches the new members while the cell is still sealing.
        shared.correct(asker, address, shared.roster().group(position_of(address)).id());
        if is_write {
            return Some((arrival, GroupId::NONE));
        }
        self.hold(shared.now, arrival, bytes, None);
        None
    }

    fn hold(&mut self, now: Time, arrival: Arrival, bytes: usize, answered_as: Option<GroupId>) {
        self.held_bytes += bytes;
        self.held.push_back(Held { arrival, expires: now + HOLD, bytes, answered_as });
    }
}

/// Whether it may be half of a double spend, which a node takes even while it starts. A draw holds no money.
pub(crate) fn writes_money(request: &Request) -> bool {
    matches!(request, Request::Write { spend, .. } if !draws::is_draw(spend))
}

/// A bridge carries what payments need. The rest, which draws and burns are judged by, waits for the seal.
fn mandate_for(shared: &Shared, address: &Address, request: &Request) -> Option<Mandate> {
    let needs_seal = match request {
        Request::Write { spend, .. } => draws::is_draw(spend),
        Request::Read(_)
        | Request::ReadSpend(..)
        | Request::ReadBeside(..)
        | Request::Burn(_)
        | Request::Show { .. }
        | Request::SeatAt(_)
        | Request::Date(_) => true,
        _ => false,
    };
    if needs_seal {
        shared.sealed_group(address).map(Mandate::whole)
    } else {
        shared.mandate(address)
    }
}

fn serve_sealed(
    shared: &mut Shared,
    spends: &mut Spends,
    inboxes: &mut Inboxes,
    Arrival { asker, address, request }: Arrival,
    abridged: Option<Known>,
    group: GroupId,
    verified: std::result::Result<Verified, Refusal>,
) -> Result {
    let Verified { checked, parents, vouches } = match verified {
        Ok(verified) => verified,
        Err(refusal) => {
            shared.refuse(&asker, group, refusal);
            return Ok(());
        }
    };
    let abridged = abridged.map(|known| Abridgement::of(shared, known, &request)).transpose()?;
    let is_read = matches!(
        request,
        Request::Read(_)
            | Request::ReadSpend(..)
            | Request::ReadBeside(..)
            | Request::Peek(_)
            | Request::List { .. }
            | Request::Take { .. }
            | Request::Arrivals { .. }
    );
    let reply = match (request, checked) {
        (Request::Write { spend, has_settle, .. }, Some(checked)) => {
            return spends.write(shared, Writer { asker, has_settle }, spend, checked, parents);
        }
        (Request::Settle { lock, .. }, _) => {
            let Some(mandate) = shared.mandate(&address) else { return Ok(()) };
            return spends::settle(shared, asker, &mandate, lock, vouches);
        }
        (Request::AwaitSettle(_), _) => return spends.await_settle(shared, asker, address),
        (Request::Check(_), _) => return spends.check(shared, asker, address, group),
        (Request::Hint { hint, nonce, .. }, _) => {
            inboxes.hint(shared, &address, hint, nonce);
            return Ok(());
        }
        (Request::Burn(proof), _) => spends.burn(shared, &proof)?,
        (Request::Show { signed, .. }, _) => {
            shared.records.add_rival(&address, signed)?;
            Reply::Done
        }
        (Request::Read(_), _) => read(shared, &address, None)?,
        (Request::ReadSpend(_, tx), _) => read(shared, &address, Some(tx))?,
        (Request::ReadBeside(_, draw), _) => draws::read_beside(shared, &address, draw)?,
        (Request::Prepare { owner, promise, nonce }, _) => {
            slots::offer(shared, Slot { owner, promised: Some(promise), accepted: None }, nonce)?
        }
        (Request::Accept { owner, proposal, nonce }, _) => {
            slots::offer(shared, Slot { owner, promised: None, accepted: Some(*proposal) }, nonce)?
        }
        (Request::Date(_), _) => match shared.date {
            Some((then, date)) => Reply::Date((date + (shared.now - then)).as_secs()),
            None => Reply::Refused(Refusal::NotSealed),
        },
        (Request::SeatAt(position), _) => Reply::SeatAt(shared.membership.seat_at(position)),
        (Request::Peek(owner), _) => slots::peek(shared, owner)?,
        (Request::Post { note, nonce, .. }, _) => inboxes::post(shared, &address, note, nonce)?,
        (Request::List { pass, after, watch }, _) => {
            let is_new_watch = watch && inboxes.watch(shared.now, &pass, asker);
            inboxes::list(shared, &pass, after, is_new_watch)?
        }
        (Request::Arrivals { pass, since }, _) => {
            inboxes::arrivals(inboxes, shared, &pass, &since)?
        }
        (Request::Take { pass, ids }, _) => Reply::Notes(inboxes::take(shared, &pass, &ids)?),
        (Request::Clear(plain, keeper), _) => inboxes::clear(shared, *plain, keeper.as_deref())?,
        _ => unreachable!("it needs no seal, or is a write that inspection checked"),
    };
    match shared.within_share(&asker, slots::abridge(reply, abridged)) {
        Reply::Refused(refusal) => shared.refuse(&asker, group, refusal),
        reply if is_read => shared.answer(&asker, &address, group, reply),
        reply => shared.reply(&asker, group, reply),
    }
    Ok(())
}

/// The spend of `tx` if it is held, and otherwise the key's record.
fn read(shared: &mut Shared, address: &Address, tx: Option<ShortId>) -> Result<Reply> {
    let records = &shared.records;
    let record = tx.map_or_else(|| records.spend(address), |tx| records.spend_of(address, tx))?;
    let is_marked = |it: &Record| it.is_marked() && tx.is_none_or(|tx| ShortId::of(it.tx) == tx);
    Ok(match record {
        Some(record) if !is_marked(&record) && shared.abstains(address)? => {
            Reply::Doubted(Box::new(record))
        }
        // An earlier release could lose its marks in a handover, and its key must not pass for void.
        Some(record) if !record.is_marked() && shared.records.was_opened(&record)? => {
            Reply::Doubted(Box::new(record))
        }
        record => Reply::Record(record.map(Box::new)),
    })
}
