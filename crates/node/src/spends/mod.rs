//! The life of a spend at one member: parent check, mark, settle, and perhaps a burn.

mod attempt;
mod flight;
mod held_checks;
mod herald;
mod kept;
mod parents;
mod read;
mod repeats;
mod settles;
mod showing;

use std::collections::BTreeSet;
use std::time::Duration;

use foldhash::HashMap;
use thistle_money::{Address, BurnProof, Checked, Spend, TxId};
use thistle_overlay::{GroupId, Peer};
use thistle_protocol::replication::SpendVersion;
use thistle_protocol::{
    Held, Mark, Recent, Record, Refusal, Reply, Sender, ShortId, SpendState, Time, position_of,
};
use thistle_rules::{Grant, Vouched};
use thistle_store::StoreError;

pub(crate) use self::attempt::Writer;
use self::flight::Flight;
use self::held_checks::{HeldChecks, Waiter};
use self::herald::Herald;
use self::kept::Kept;
use self::parents::Verdict;
pub(crate) use self::parents::{ParentChecks, Purpose};
pub(crate) use self::settles::{repeat_settle, settle};
use crate::Result;
use crate::backlog::parent_count;
use crate::outbox::Asker;
use crate::shared::Shared;

/// The most keys with a write in progress. Beyond it a new write is refused as busy.
const MAX_FLIGHTS: usize = 8192;
const HURRY_INTERVAL: Duration = Duration::from_secs(4);
/// The most tickets that are remembered as saved, although they lie in other groups.
const REMEMBERED_TICKETS: usize = 64;

pub(crate) struct Spends {
    flights: HashMap<Address, Flight>,
    /// Each flight, by when it next needs a look.
    timers: BTreeSet<(Time, Address)>,
    kept: Kept,
    may_hurry_at: Time,
    forwards: Recent<u64, Address>,
    saved_tickets: Recent<Address, Vouched>,
    held_checks: HeldChecks,
    /// Who last sent each write, with how many parents, and the same for those that have just failed.
    senders: Recent<Address, (Sender, u32)>,
    junk_senders: Vec<(Sender, u32)>,
    herald: Herald,
    pub parents: ParentChecks,
}

impl Spends {
    /// Takes up the spends that were kept on disk.
    pub fn open(shared: &Shared) -> Result<Self> {
        let (kept, found) = Kept::open(shared.records.store())?;
        let mut spends = Self {
            flights: HashMap::default(),
            timers: BTreeSet::new(),
            kept,
            may_hurry_at: Time(0),
            forwards: Recent::new(MAX_FLIGHTS),
            saved_tickets: Recent::new(REMEMBERED_TICKETS),
            held_checks: HeldChecks::default(),
            senders: Recent::new(MAX_FLIGHTS),
            junk_senders: Vec::new(),
            herald: Herald::default(),
            parents: ParentChecks::default(),
        };
        for (row, spend) in found {
            let address = spend.address();
            let checked = spend.check(shared.network.genesis()).map_err(|error| {
                StoreError::Damaged(format!("the spend that waits at {address} is bad: {error}"))
            })?;
            let flight = spends.flights.entry(address).or_default();
            flight.restore(shared.now, Box::new(spend), checked, row);
            spends.timers.insert((flight.due, address));
        }
        Ok(spends)
    }

    /// The spends in flight at `address`, and when each arrived.
    pub fn arrivals(&self, address: &Address) -> impl Iterator<Item = (TxId, Time)> {
        self.flights.get(address).into_iter().flat_map(Flight::arrivals)
    }

    pub fn in_flight(&self) -> usize {
        self.flights.len()
    }

    /// The sender of each write that its parents have failed since this was last asked, and
    /// how many they were.
    pub fn take_junk_senders(&mut self) -> Vec<(Sender, u32)> {
        std::mem::take(&mut self.junk_senders)
    }

    /// Takes a write whose signature and sums are good, and the parents that it has `certified`.
    pub fn write(
        &mut self,
        shared: &mut Shared,
        writer @ Writer { asker, .. }: Writer,
        spend: Box<Spend>,
        checked: Checked,
        certified: Vec<Vouched>,
    ) -> Result {
        let address = spend.address();
        // A key that has a record needs no flight to be answered, or to be burnt.
        let is_new = !self.flights.contains_key(&address);
        if is_new
            && self.flights.len() >= MAX_FLIGHTS
            && shared.records.spend_version(&address)?.is_none()
        {
            shared.refuse(&asker, GroupId::NONE, Refusal::Busy);
            return Ok(());
        }
        self.senders.insert(address, (Sender::of(&asker.peer), parent_count(&spend)));
        let mut flight = self.take_flight(&address);
        flight.join(shared, Some(writer), spend, checked, certified, &mut self.kept);
        self.fly(shared, address, flight)
    }

    /// Takes up the write of a spend that is present but not marked, with no client's help.
    fn revive(&mut self, shared: &mut Shared, address: Address) -> Result {
        let is_open = |version: SpendVersion| {
            version.has_witness && !version.is_marked() && !version.is_burnt
        };
        if self.flights.contains_key(&address)
            || self.flights.len() >= MAX_FLIGHTS
            || !shared.records.spend_version(&address)?.is_some_and(is_open)
            || !shared.is_member(&address)
        {
            return Ok(());
        }
        if let Some(Record { held: Held::Whole(spend), .. }) = shared.records.spend(&address)?
            && let Ok(checked) = spend.check(shared.network.genesis())
        {
            let mut flight = Flight::default();
            flight.join(shared, None, spend, checked, Vec::new(), &mut self.kept);
            return self.fly(shared, address, flight);
        }
        Ok(())
    }

    fn take_flight(&mut self, address: &Address) -> Flight {
        let flight = self.flights.remove(address).unwrap_or_default();
        self.timers.remove(&(flight.due, *address));
        flight
    }

    /// Moves a flight on as far as it can go, and puts it back unless it is over.
    fn fly(&mut self, shared: &mut Shared, address: Address, mut flight: Flight) -> Result {
        flight.advance(shared, &address, &mut self.parents, &mut self.kept)?;
        if flight.is_over() {
            return Ok(());
        }
        flight.forward_ids().for_each(|id| self.forwards.insert(id, address));
        self.timers.insert((flight.due, address));
        self.flights.insert(address, flight);
        Ok(())
    }

    fn nudge(&mut self, shared: &mut Shared, address: Address) -> Result {
        let flight = self.take_flight(&address);
        self.fly(shared, address, flight)
    }

    /// Takes a reply to a parent check, or to a spend that was passed on.
    pub fn hear_reply(
        &mut self,
        shared: &mut Shared,
        from: Peer,
        id: u64,
        group: GroupId,
        reply: Reply,
    ) -> Result {
        let Some(&address) = self.forwards.get(&id) else {
            self.parents.hear(shared, from, id, group, reply);
            return Ok(());
        };
        // Only a member with a mandate that has taken the spend names its group.
        let index = shared.roster().group(position_of(&address)).index_of(&from.key);
        if let Some(index) = index.filter(|_| group != GroupId::NONE)
            && let Some(flight) = self.flights.get_mut(&address)
        {
            flight.taken(id, group, index);
            self.nudge(shared, address)?;
        }
        Ok(())
    }

    /// The transaction that is known to be saved at a draw's address. A mark does not show that,
    /// so the node asks the present group whether `ticket` is saved, and knows by the next try.
    pub fn saved_ticket(
        &mut self,
        shared: &Shared,
        address: Address,
        ticket: TxId,
    ) -> Result<Option<TxId>> {
        let own = shared.records.spend_version(&address)?.filter(|own| own.mark == Mark::Saved);
        Ok(own.map(|own| own.tx).or_else(|| Some(self.vouched_ticket(address, ticket)?.tx())))
    }

    /// The same by the group's word alone, with the proof.
    pub fn vouched_ticket(&mut self, address: Address, ticket: TxId) -> Option<Vouched> {
        let saved = self.saved_tickets.get(&address).copied();
        if saved.is_none() {
            let purpose = Purpose::Reveal { address, tx: ticket };
            self.parents.check_ticket(purpose, ticket, address);
        }
        saved
    }

    /// Answers another group's parent check.
    pub fn check(
        &mut self,
        shared: &mut Shared,
        asker: Asker,
        address: Address,
        group: GroupId,
    ) -> Result {
        let state = shared.records.spend_state(&address)?;
        if matches!(state, SpendState::Absent | SpendState::Pending) {
            self.held_checks.hold(shared.now, address, Waiter::State(asker));
        }
        let is_pending = state == SpendState::Pending;
        let abstains = is_pending && shared.abstains(&address)?;
        if !abstains {
            shared.answer(&asker, &address, group, Reply::State(state));
        }
        if is_pending { self.revive(shared, address) } else { Ok(()) }
    }

    /// Acknowledges the settle at `address` as soon as it is marked.
    pub fn await_settle(&mut self, shared: &mut Shared, asker: Asker, address: Address) -> Result {
        let waiter = Waiter::Acknowledgement(asker);
        if shared.records.is_marked(&address)? {
            return waiter.answer(shared, &address);
        }
        self.held_checks.hold(shared.now, address, waiter);
        Ok(())
    }

    /// Records a burn. Proofs cost nothing to make, so only a key that has a record gets one.
    pub fn burn(&mut self, shared: &mut Shared, proof: &BurnProof) -> Result<Reply> {
        let address = proof.key.address();
        if proof.verify(shared.network.id()).is_err() {
            return Ok(Reply::Refused(Refusal::ForgedBurn));
        }
        if shared.records.spend_version(&address)?.is_none() {
            return Ok(Reply::Refused(Refusal::NoRecord));
        }
        for signed in [proof.first, proof.second] {
            shared.records.add_rival(&address, signed)?;
        }
        Ok(Reply::Done)
    }

    /// Tells all who wait that a record has changed, by a request or by copying.
    pub fn on_change(
        &mut self,
        shared: &mut Shared,
        address: Address,
        version: SpendVersion,
    ) -> Result {
        if !version.is_marked() && !version.is_burnt {
            let is_rival = |flight: &Flight| flight.has_other_than(version.tx);
            return match self.flights.get(&address).map(is_rival) {
                Some(true) => self.nudge(shared, address),
                Some(false) => Ok(()),
                None => self.revive(shared, address),
            };
        }
        shared.counters.saved += u64::from(version.is_marked() && !version.is_burnt);
        if version.is_burnt {
            shared.counters.burnt += 1;
            let group = shared.roster().group(position_of(&address));
            let others = group.members().iter().filter(|seat| seat.key != shared.key);
            self.herald.tell(others.map(|seat| seat.peer()));
        }
        self.held_checks.answer_all(shared, &address)?;
        if self.flights.contains_key(&address) { self.nudge(shared, address) } else { Ok(()) }
    }

    /// Looks at every flight, after a cell was sealed or the roster changed.
    pub fn wake(&mut self, shared: &mut Shared) -> Result {
        self.held_checks.answer_decided(shared)?;
        let addresses: Vec<Address> = self.timers.iter().map(|(_, address)| *address).collect();
        addresses.into_iter().try_for_each(|address| self.nudge(shared, address))
    }

    /// A write whose certificates fit is over within its call, and leaves nothing for [`Self::advance`].
    pub fn is_idle(&self) -> bool {
        self.next_deadline().is_none() && !self.parents.has_work() && self.held_checks.is_empty()
    }

    #[inline(never)]
    pub fn advance(&mut self, shared: &mut Shared) -> Result {
        self.parents.advance(shared);
        while let Some((purpose, verdict)) = self.parents.poll_verdict() {
            match purpose {
                Purpose::Write { address, check, .. } => {
                    self.take_verdict(shared, address, check, verdict)?;
                }
                Purpose::Plea(_) => {}
                Purpose::Ticket(token) => {
                    shared.membership.checked(shared.now, token, verdict.is_ok());
                }
                Purpose::Reveal { address, tx } => {
                    let Ok([vouched]) = verdict.as_deref() else { continue };
                    self.saved_tickets.insert(address, *vouched);
                    let own = shared.records.spend_of(&address, ShortId::of(tx))?;
                    // A ticket of release 0.1.0 spends a coin, and its mark must go on naming the parent.
                    let is_draw = |own: &Record| {
                        own.held.transaction().is_some_and(|it| it.inputs[0].is_of_draw())
                    };
                    if let Some(own) = own.filter(|own| own.tx == tx && is_draw(own)) {
                        shared.records.merge_spend(&address, own, Some(Grant::saved(*vouched)))?;
                    }
                }
            }
        }
        while let Some(&(_, address)) = self.timers.first().filter(|(due, _)| *due <= shared.now) {
            self.nudge(shared, address)?;
        }
        self.herald.advance(shared);
        self.held_checks.expire(shared.now);
        Ok(())
    }

    fn take_verdict(
        &mut self,
        shared: &mut Shared,
        address: Address,
        check: u64,
        verdict: Verdict,
    ) -> Result {
        let mut flight = self.take_flight(&address);
        if verdict.as_ref().is_err_and(Refusal::is_lasting) {
            self.junk_senders.extend(self.senders.get(&address));
        } else {
            self.senders.remove(&address);
        }
        let has_healed =
            flight.is_stranded(shared.now) && verdict != Err(Refusal::ParentUnreachable);
        flight.checked(shared, &address, check, verdict, &mut self.kept);
        self.fly(shared, address, flight)?;
        // One parent within reach again suggests that the others are too.
        if has_healed && self.may_hurry_at <= shared.now {
            self.may_hurry_at = shared.now + HURRY_INTERVAL;
            self.flights.values_mut().for_each(|flight| flight.hurry(shared.now));
            self.wake(shared)?;
        }
        Ok(())
    }

    pub fn age_caches(&mut self) {
        self.senders.age();
        self.forwards.age();
    }

    pub fn next_deadline(&self) -> Option<Time> {
        let flights = self.timers.first().map(|(due, _)| *due);
        [flights, self.parents.next_deadline(), self.herald.next_deadline()]
            .into_iter()
            .flatten()
            .min()
    }
}
