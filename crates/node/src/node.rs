//! Routes each message to the part that it is for, and runs the parts in order.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use thistle_crypto::SecretKey;
use thistle_handover::Handover;
use thistle_membership::{Action, Membership, Whereabouts};
use thistle_money::{Address, TxId};
use thistle_overlay::{Group, GroupId, Mandate, Peer, Position, Roster, Seat};
use thistle_protocol::replication::{self, Answer, Entry, Item, Key, Kind, Version};
use thistle_protocol::stalls::Stalls;
use thistle_protocol::{
    Fatal, Level, Levels, Machine, Message, Network, Refusal, Reply, ShortId, Time,
};
use thistle_store::{Store, StoreError};

use crate::dealer::{Openings, resume_escrows};
use crate::duties::{Duties, save_handover};
use crate::escrows::Escrows;
use crate::inboxes::Inboxes;
use crate::outbox::{Asker, Outbox};
use crate::pacer::Pacer;
use crate::records::{Records, claim};
use crate::replication::Strays;
use crate::requests::{Requests, writes_money};
use crate::shared::Shared;
use crate::signatures::Signatures;
use crate::spends::{Purpose, Spends};
use crate::stalls::StallList;
use crate::tombstones::{Ticket, Tombstones};
use crate::{Counters, Result, Setup, Status};

/// How often caches are halved, so that an idle node gives back what a burst took.
const CACHE_LIFETIME: Duration = Duration::from_secs(10);

/// How long a leaver stays to pass on spends that it may be alone in having heard.
const FORWARDING_PATIENCE: Duration = Duration::from_secs(20);

/// Prepares the empty store of a node that genesis names, and syncs it. A node that starts on an
/// empty store without this takes itself for one that lost its disk.
pub fn found(
    store: &mut dyn Store,
    network: &Network,
    secret: &SecretKey,
    founders: &[Seat],
    level: Level,
) -> Result {
    claim(store, network.id(), secret)?;
    thistle_membership::found(store, network, secret, founders, level);
    let roster = Roster::new(network.quorum(), founders.iter().copied());
    if let Some(seat) = roster.get(&secret.public()) {
        Handover::found(store, &roster, seat.position);
    }
    store.sync()
}

/// Until its switch a node answers as the release before would.
fn refuse_for_level(shared: &mut Shared, peer: Peer, id: u64) {
    let served = Levels { highest: shared.membership.level(), ..shared.config.membership.levels };
    let asker = Asker { peer, id, group: GroupId::NONE, is_too_early: false };
    shared.refuse(&asker, GroupId::NONE, Refusal::Unsupported(served));
}

/// One storage node.
pub struct Node {
    shared: Shared,
    duties: Duties,
    requests: Requests,
    spends: Spends,
    strays: Strays,
    inboxes: Inboxes,
    openings: Openings,
    stalls: StallList,
    tombstones: Tombstones,
    tick_at: Time,
    aged_at: Time,
    /// Since when its records have needed it no more.
    released_at: Option<Time>,
    /// After the store fails, the node says nothing more.
    failure: Option<StoreError>,
}

impl Node {
    /// Starts from `store`. The node catches up with its groups before it answers for them.
    pub fn open(setup: Setup, mut store: Box<dyn Store>, now: Time) -> Result<Self> {
        let Setup { network, secret, address, admission, is_copy, payout, config, seed } = setup;
        let mut rng = ChaCha8Rng::from_seed(secret.derive("thistle/node-randomness", &seed).0);
        let has_run_before = claim(&mut *store, network.id(), &secret)?;
        StallList::prepare(&mut *store)?;
        let mut records = Records::open(store, network.id())?;
        let membership = thistle_membership::Setup {
            network: network.clone(),
            secret: secret.clone(),
            address,
            admission,
            is_copy,
            config: config.membership.clone(),
            seed: rng.random(),
        };
        let mut membership = Membership::open(membership, records.store_mut(), now)?;
        // Only now is the store known to be of a level whose records this release can read.
        records.load_witnesses()?;
        membership.progress(now, records.progress());
        records.is_provisional = membership.is_provisional();
        let mut shared = Shared {
            now,
            key: secret.public(),
            outbox: Outbox::new(secret.public()),
            pacer: Pacer::new(config.repair_entries_per_s),
            cells_in_chunk_copy: Vec::new(),
            strain: Default::default(),
            pipelines: Default::default(),
            signatures: Signatures::new(),
            handover: None,
            counters: Counters::default(),
            writes_in_flight: 0,
            date: None,
            has_run_before,
            reply_shares: Default::default(),
            escrows: Escrows::new(&secret, config.boot, seed),
            network,
            secret,
            payout,
            config,
            records,
            membership,
            rng,
        };
        resume_escrows(&mut shared)?;
        let mut node = Self {
            spends: Spends::open(&shared)?,
            stalls: StallList::open(&shared)?,
            shared,
            duties: Duties::default(),
            requests: Requests::new(),
            strays: Strays::default(),
            inboxes: Inboxes::default(),
            openings: Openings::default(),
            tombstones: Tombstones::new(),
            tick_at: now,
            aged_at: now,
            released_at: None,
            failure: None,
        };
        node.duties.follow_membership(&mut node.shared)?;
        Ok(node)
    }

    /// The node's state now.
    pub fn status(&self) -> Status {
        let status = self.own_status().with_listed_stalls(self.stalls.known());
        if self.stalls.is_ready() { status } else { status.with_no_cell_sealed() }
    }

    /// Only what the node sees for itself, so that no list of stalled cells feeds on itself.
    fn own_status(&self) -> Status {
        Status::of(&self.shared, &self.duties, self.spends.in_flight(), self.has_retired())
    }

    /// Pings the members of its cells, so that [`Self::status`] names all that have died once
    /// [`Self::is_probing`] ends. It tests its own address too.
    pub fn probe(&mut self) {
        self.shared.membership.probe_address(self.shared.now);
        let members = self.status().cells.into_iter().flat_map(|cell| cell.members);
        for key in members.map(|peer| peer.key).collect::<BTreeSet<_>>() {
            self.shared.membership.probe(self.shared.now, &key);
        }
    }

    /// Whether an answer to a ping may still come in time.
    pub fn is_probing(&self) -> bool {
        self.shared.membership.is_probing(self.shared.now)
    }

    /// Where the node is, and whether it can be reached there.
    pub fn whereabouts(&self) -> Whereabouts {
        self.shared.membership.whereabouts()
    }

    /// The cells, anywhere in the network, that it tells wallets are stalled.
    pub fn stalls(&self) -> &Stalls {
        self.stalls.listed()
    }

    /// How much its records have grown.
    pub fn growth(&self) -> crate::Growth {
        self.shared.records.growth
    }

    /// The level whose rules it follows.
    pub fn level(&self) -> Level {
        self.shared.membership.level()
    }

    /// Gives it the time since 1970 as of `now`. It only passes that on to whoever asks.
    pub fn set_date(&mut self, now: Time, date: Duration) {
        self.shared.date = Some((now, date));
    }

    /// Every seat that the node knows of.
    pub fn roster(&self) -> &Roster {
        self.shared.roster()
    }

    /// The members, and the seats that may become members without a ticket.
    pub fn listing(&self) -> thistle_membership::Listing {
        self.shared.membership.listing()
    }

    /// One group of nodes, to keep outside the store for the day that it is lost.
    pub fn neighbours(&self) -> Vec<Peer> {
        self.shared.membership.neighbours()
    }

    /// See [`thistle_membership::Membership::needs_seeds`].
    pub fn needs_seeds(&self) -> bool {
        self.shared.membership.needs_seeds()
    }

    /// See [`thistle_membership::Membership::set_seeds`].
    pub fn set_seeds(&mut self, fixed: &[Peer], named: &[Peer]) {
        self.shared.membership.set_seeds(fixed, named);
        // They also decide whether its machine is spread.
        self.shared.network.seeds = fixed.to_vec();
    }

    /// Whether the node has started, on a disk that no cell is waiting to have replaced, in a network
    /// that has a whole group without it. A wish to retire cannot be taken back.
    pub fn may_retire(&self) -> bool {
        let Self { shared, duties, .. } = self;
        let others = shared.roster().live().iter().filter(|seat| seat.key != shared.key);
        duties.me().is_some()
            && !duties.awaits_old_disk(shared)
            && others.count() >= shared.network.quorum().size()
    }

    /// Starts to leave for good. The node must keep running until [`Self::has_retired`].
    pub fn retire(&mut self) {
        self.depart(false);
    }

    /// The same, but the seat stays for another disk to take. It does not undo [`Self::retire`].
    pub fn leave(&mut self) {
        if !self.shared.records.is_retiring() {
            self.depart(true);
        }
    }

    fn depart(&mut self, keeps_seat: bool) {
        self.shared.membership.set_keeps_seat(keeps_seat, self.shared.records.store_mut());
        self.shared.records.note_retiring();
        (self.tick_at, self.released_at) = (Time(0), None);
    }

    /// Whether it is going by [`Self::leave`], on a seat that no other disk has retired.
    pub fn keeps_seat(&self) -> bool {
        self.shared.membership.keeps_seat() && !self.shared.membership.is_retired()
    }

    /// Lets this disk take the seat over although a cell waits for the one before it, which is of no
    /// use from then on. It holds until the node stops.
    pub fn give_up_old_disk(&mut self) {
        self.duties.has_given_up_old_disk = true;
    }

    /// Changes the notes of its machine for the operator. Returns `false` if that must be tried again,
    /// since the node has no seat yet or another is at the board.
    pub fn edit_board(&mut self, mut edit: impl FnMut(&mut crate::Notes)) -> bool {
        self.duties.reread_board();
        let own = self.shared.roster().get(&self.shared.key);
        own.is_some_and(|own| self.shared.config.board.change(own.machine(), &mut edit))
    }

    /// Whether its store is a copy on which it has promised nothing. A start without
    /// [`Setup::is_copy`] would go on where the original stopped. Once this has ended and that is
    /// committed, the store is the node's own.
    pub fn is_on_copy(&self) -> bool {
        self.shared.membership.is_provisional()
    }

    /// Whether it has handed everything over, and may exit.
    pub fn has_retired(&self) -> bool {
        let has_waited = |since: Time| self.shared.now - since >= FORWARDING_PATIENCE;
        let is_empty_handed = || {
            self.spends.in_flight() == 0
                && !self.tombstones.owes_one(&self.shared)
                && Strays::are_left(&self.shared.records) == Ok(false)
        };
        self.released_at.is_some_and(|since| has_waited(since) || is_empty_handed())
    }

    /// Saves the neighbours' stamps that were waiting for a write. The last call before a clean stop.
    pub fn close(&mut self) -> std::result::Result<(), Fatal> {
        self.shared.membership.save_all(self.shared.records.store_mut());
        self.commit()
    }

    /// Totals since it started.
    pub fn counters(&self) -> Counters {
        self.shared.counters
    }

    /// See [`Membership::causes`].
    pub fn causes(&self) -> &[(String, u64)] {
        self.shared.membership.causes()
    }

    /// See [`Membership::grounds`].
    pub fn grounds(&self) -> &[(thistle_overlay::Seat, &'static str)] {
        self.shared.membership.grounds()
    }

    /// The group in which it would answer a read at `position` now.
    pub fn sealed_group(&self, position: Position) -> Option<&Arc<Group>> {
        self.shared.handover.as_ref()?.sealed_group(position)
    }

    /// The name in which it would answer a write at `position` now.
    pub fn mandate(&self, position: Position) -> Option<Mandate> {
        self.shared.handover.as_ref()?.mandate(position)
    }

    /// What it holds under `key`, whether or not it answers there.
    pub fn item(&self, key: &Key) -> Result<Option<Item>> {
        self.shared.records.get(key)
    }

    /// Whether it holds a word for this spend that it has not ruled out in the view in which it is sealed.
    pub fn has_open_case(&self, address: Address, tx: ShortId) -> Result<bool> {
        let case = self.shared.records.case((address, tx))?;
        Ok(case.is_some_and(|it| it.unsaved_before != self.shared.sealed_view(&address)))
    }

    /// Its latest changes, after the first `seen`, which it moves on. Those of a chunk are left out.
    pub fn changes(&self, seen: &mut u64) -> impl Iterator<Item = &Entry> + use<'_> {
        self.shared.records.newest_entries(seen)
    }

    /// The spends of the key at `address` that it is working on, and for how long it has had each.
    pub fn writes_at(&self, address: &Address) -> impl Iterator<Item = (TxId, Duration)> {
        self.spends.arrivals(address).map(|(tx, arrived)| (tx, self.shared.now - arrived))
    }

    fn guarded(&mut self, now: Time, step: impl FnOnce(&mut Self) -> Result) {
        if self.failure.is_none() {
            self.shared.now = self.shared.now.max(now);
            self.shared.records.mark_log(self.shared.now);
            let check = |node: &Self| node.shared.membership.check();
            self.failure = check(self).and_then(|()| step(self)).and_then(|()| check(self)).err();
        }
    }

    fn route(&mut self, from: Peer, message: Message) -> Result {
        let Self { shared, duties, requests, spends, .. } = self;
        match message {
            Message::Request { id, body, .. } if body.level() > shared.membership.level() => {
                refuse_for_level(shared, from, id)
            }
            Message::Request { id, group, waited_ms, stalls, body } => {
                let is_too_early = stalls.is_some() && !self.stalls.is_ready();
                let asker = Asker { peer: from, id, group, is_too_early };
                if is_too_early && !writes_money(&body) {
                    shared.refuse(&asker, GroupId::NONE, Refusal::NotSealed);
                    return Ok(());
                }
                if let Some(digest) = stalls.filter(|_| !is_too_early) {
                    self.stalls.correct(shared, from, id, digest);
                }
                let waited = Duration::from_millis(waited_ms.into());
                requests.take(shared, asker, waited, body);
            }
            Message::Reply { id, body: Reply::Draw(reply), .. } => {
                self.openings.hear(shared, from, id, *reply)?
            }
            Message::Reply { id, body: Reply::RosterSum(sum), .. } => {
                requests.roster_check.hear(shared, from.key, id, sum)
            }
            Message::Reply { id, group, body } => {
                if let Some(it) = self.tombstones.hear(shared, from.key, (id, group), &body) {
                    spends.parents.check_ticket(Purpose::Ticket(it.token), it.tx, it.address);
                }
                spends.hear_reply(shared, from, id, group, body)?
            }
            Message::Unknown(unknown) => {
                unknown.request_id().into_iter().for_each(|id| refuse_for_level(shared, from, id))
            }
            Message::Stream(_) => {}
            Message::Stalls(message) => self.stalls.hear(shared, from, message),
            Message::Replication(replication::Message::Answer {
                id,
                body: Answer::Kept(kept),
                ..
            }) => self.strays.hear(shared, from.key, id, &kept)?,
            Message::Replication(message) => duties.hear_replication(shared, from, message)?,
            Message::Handover(message) => {
                // An evicted node gets no message of membership, so only this shows it who has moved.
                shared.membership.seek_if_moved(shared.now, from);
                if !shared.membership.is_overdue(&from.key) {
                    duties.hear_handover(shared, from, message);
                }
            }
            Message::Notice(notice) => duties.hear_notice(shared, from, notice),
            Message::Reach(message) => {
                shared.membership.handle_aside(
                    shared.now,
                    from,
                    message,
                    shared.records.store_mut(),
                )?;
                duties.follow_membership(shared)?;
            }
            Message::Membership(bytes) => {
                shared.membership.handle(shared.now, from, &bytes, shared.records.store_mut())?;
                duties.follow_membership(shared)?;
            }
        }
        Ok(())
    }

    fn advance_all(&mut self) -> Result {
        self.advance_membership()?;
        if self.tick_at <= self.shared.now {
            self.tick()?;
        }
        self.duties.advance(&mut self.shared)?;
        if self.stalls.wants_a_look(&self.shared) {
            let status = self.own_status();
            self.stalls.look(&mut self.shared, &status);
        }
        if self.shared.is_due(self.stalls.next_deadline()) {
            self.stalls.advance(&mut self.shared);
        }
        self.shared.writes_in_flight = self.spends.in_flight();
        self.requests.begin_turn(&mut self.shared, self.spends.parents.under_way());
        if self.requests.roster_check.is_due(self.shared.now) {
            self.requests.roster_check.ask(&mut self.shared);
        }
        // A step can feed an earlier one: a parent's group may include this very node.
        loop {
            while let Some((from, message)) = self.shared.outbox.poll_looped() {
                self.route(from, message)?;
            }
            let Self { shared, duties, requests, spends, inboxes, .. } = self;
            let stirred = duties.take_stirred();
            if stirred.roster {
                spends.parents.follow(shared);
            }
            if stirred.seals {
                requests.wake(shared);
                spends.wake(shared)?;
                self.openings.wake(shared.now);
            }
            if shared.is_due(requests.next_deadline()) {
                requests.serve(shared, spends, inboxes, self.stalls.listed())?;
            }
            if !spends.is_idle() {
                spends.advance(shared)?;
                requests.blame(shared.now, spends.take_junk_senders());
            }
            if self.openings.has_any(shared) {
                self.openings.advance(shared)?;
            }
            let has_changes = self.spread_changes()?;
            if !has_changes && !self.spends.parents.has_work() && !self.shared.outbox.has_looped() {
                break;
            }
        }
        self.carry_out_membership()?;
        let is_released = self.shared.handover.as_ref().is_some_and(Handover::has_retired)
            && self.shared.membership.has_departed()
            && !self.duties.awaits_old_disk(&self.shared);
        self.released_at = self.released_at.or(Some(self.shared.now)).filter(|_| is_released);
        Ok(())
    }

    fn advance_membership(&mut self) -> Result {
        let shared = &mut self.shared;
        shared.membership.advance(shared.now, shared.records.store_mut())?;
        self.duties.follow_membership(shared)
    }

    fn carry_out_membership(&mut self) -> Result {
        while let Some(action) = self.shared.membership.poll_action() {
            match action {
                Action::Send(peer, bytes) => {
                    self.shared.outbox.send(peer, Message::Membership(bytes))
                }
                Action::SendQuietly(peer, bytes) => {
                    self.shared.outbox.send_quietly(peer, Message::Membership(bytes))
                }
                Action::Stamp(peer, bytes) => {
                    self.shared.outbox.send_quietly(peer, Message::Membership(bytes));
                    self.duties.feed_along(&mut self.shared, &peer)?;
                }
                Action::SendAside(peer, message) => {
                    self.shared.outbox.send_now(peer, Message::Reach(message))
                }
                Action::CopyAhead(key) => self.duties.expect_eviction(&mut self.shared, key),
                Action::CheckSaved { token, address, tx, unless_retired: Some(node) } => {
                    self.tombstones.look(&mut self.shared, node, Ticket { token, address, tx })
                }
                Action::CheckSaved { token, address, tx, unless_retired: None } => {
                    self.spends.parents.check_ticket(Purpose::Ticket(token), tx, address);
                }
            }
        }
        Ok(())
    }

    /// Tells those who wait on a record that it changed, and returns whether any had.
    fn spread_changes(&mut self) -> Result<bool> {
        let changes = self.shared.records.take_changes();
        for Entry { key, version } in &changes {
            match (key.kind, version) {
                (Kind::Spend, Version::Spend(version)) => {
                    Strays::note(&mut self.shared, &key.address, *version)?;
                    self.spends.on_change(&mut self.shared, key.address, *version)?;
                }
                (Kind::Note(id), _) => self.inboxes.push(&mut self.shared, &key.address, id)?,
                _ => {}
            }
        }
        Ok(!changes.is_empty())
    }

    #[inline(never)]
    fn tick(&mut self) -> Result {
        let now = self.shared.now;
        self.tick_at = now + self.shared.config.poll_interval;
        if now - self.aged_at >= CACHE_LIFETIME {
            self.aged_at = now;
            self.shared.records.age_cache();
            self.shared.outbox.shrink();
            self.shared.signatures.age();
            self.requests.shrink();
            self.spends.age_caches();
            self.inboxes.forget_expired(now);
        }
        self.strays.offer(&mut self.shared)?;
        self.tombstones.tick(&mut self.shared);
        self.shared.membership.set_stalled(self.stalls.awaits_any(now));
        self.duties.tick(&mut self.shared)
    }

    fn sync(&mut self) -> Result {
        let shared = &mut self.shared;
        save_handover(shared);
        if shared.records.store().is_dirty() {
            shared.membership.save_roster(shared.records.store_mut());
            self.duties.save_along(shared);
        }
        shared.records.sync()?;
        shared.membership.progress(shared.now, shared.records.progress());
        self.carry_out_membership()?;
        let shared = &mut self.shared;
        shared.outbox.release(shared.network.id(), &shared.secret, &mut shared.signatures);
        Ok(())
    }
}

impl Machine for Node {
    fn handle(&mut self, now: Time, from: Peer, message: Message) {
        if self.shared.roster().get_resident(&from.key).is_some() {
            self.shared.membership.heard_from(now.max(self.shared.now), &from);
            self.stalls.heard_from(self.shared.now, &from.key);
        }
        self.guarded(now, |node| node.route(from, message));
    }

    fn handle_doubted(&mut self, now: Time, from: Peer, aside: thistle_protocol::reach::Message) {
        self.guarded(now, |node| node.route(from, Message::Reach(aside)));
    }

    fn note_transfer(&mut self, now: Time, peer: &Peer) {
        self.shared.pipelines.note_transfer(now, &peer.key);
    }

    fn note_resent(&mut self, now: Time, peer: &Peer, bytes: usize) {
        if !self.shared.is_node(peer) {
            self.shared.reply_shares.owe(now, thistle_protocol::Sender::of(peer), bytes);
        }
    }

    fn advance(&mut self, now: Time) {
        self.guarded(now, Self::advance_all);
    }

    fn poll_transmit(&mut self) -> Option<(Peer, Message)> {
        self.shared.outbox.poll().filter(|_| self.failure.is_none())
    }

    fn poll_quiet(&mut self) -> Option<(Peer, Message)> {
        self.shared.outbox.poll_quiet().filter(|_| self.failure.is_none())
    }

    fn is_dirty(&self) -> bool {
        self.shared.records.store().is_dirty()
    }

    fn commit(&mut self) -> std::result::Result<(), Fatal> {
        self.guarded(self.shared.now, Self::sync);
        self.failure.clone().map_or(Ok(()), |failure| Err(failure.into()))
    }

    fn next_deadline(&self) -> Option<Time> {
        let deadlines = [
            Some(self.tick_at),
            self.shared.outbox.has_looped().then_some(Time(0)),
            self.shared.membership.next_deadline(),
            self.duties.next_deadline(&self.shared),
            self.requests.next_deadline(),
            self.spends.next_deadline(),
            self.openings.next_deadline(),
            self.shared.escrows.next_deadline(),
            self.stalls.next_deadline(),
        ];
        deadlines.into_iter().flatten().min()
    }

    fn trusts(&self, peer: &Peer) -> bool {
        self.shared.is_node(peer)
    }
}
