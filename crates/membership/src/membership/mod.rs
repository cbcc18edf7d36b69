//! The state machine that the node embeds. It only routes: each rule lives in a module of its own.

mod agenda;
mod aside;
mod levels;
mod messages;
mod reach;
mod seeds;
mod settle;

use std::collections::{BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use thistle_crypto::{PublicKey, SecretKey};
use thistle_overlay::{Peer, Position, Prefix, Roster, Seat, Stage};
use thistle_protocol::{Acknowledgement, Level, Network, Time};
use thistle_store::{Store, StoreError, StoreExt};

use self::agenda::Agenda;
use crate::addresses::knocks::Askers;
use crate::addresses::own::Locator;
use crate::addresses::relocation::Relocation;
use crate::addresses::sightings;
use crate::addresses::sightings::Sightings;
use crate::adopting::pending::Pending;
use crate::adopting::polls::Polls;
use crate::adopting::references::References;
use crate::adopting::rumours::Inquiries;
use crate::budget::Budget;
use crate::causes::{Causes, Motive};
use crate::context::Context;
use crate::fetching::backfill::Backfill;
use crate::fetching::bootstrap::Bootstrap;
use crate::levels::Ascent;
use crate::liveness::absences::{self, Absences};
use crate::liveness::idlers::Idlers;
use crate::liveness::isolation::Isolation;
use crate::liveness::patrol::Patrol;
use crate::liveness::quick_eviction::{Hearsay, QuickEviction};
use crate::liveness::trials::Trials;
use crate::liveness::watch::{GRACE_TICKS, Watch};
use crate::message::Need;
use crate::own_seat::life::{Life, Record};
use crate::own_seat::provenance::founding_life;
use crate::own_seat::stagger::Stagger;
use crate::own_seat::stamps::{Keeper, Stamper};
use crate::roster::book::save_fact;
use crate::roster::fact::Fact;
use crate::roster::history::neighbourhood;
use crate::roster::retention::Retention;
use crate::spreading::forgotten;
use crate::spreading::gossip::{self, Gossip};
use crate::spreading::tree::Spread;
use crate::voting::bans::Bans;
use crate::voting::challenges::Challenges;
use crate::voting::equivocation::Reports;
use crate::voting::petitions::{Petitions, admit};
use crate::voting::votes::Votes;
use crate::{Action, Departed, Hosting, Listing, Setup, Standing, Wait, tables};

/// A shorter grace period is stretched to nine of these.
const SHORTEST_TICK: Duration = Duration::from_millis(10);
/// Long enough for facts that are on their way to arrive by themselves.
const CATCH_UP_AFTER: Duration = Duration::from_millis(300);
/// However long a burst of facts lasts, whole rosters are still compared at one tick in this many.
const BURST_COMPARES_ONE_IN: u32 = 16;
/// The neighbourhood's old facts are compared along with one comparison in this many.
const OLD_COMPARES_ONE_IN: u32 = 4;
/// A node that keeps finding facts is outside their trees. After this many catch-ups it leaves that to
/// its ticks, each of which gives one back.
const MOST_CATCH_UPS: u32 = 4;

/// Prepares a founder's empty store. `founders` is the genesis roster, which begins at `level`. The caller must sync.
pub fn found(
    store: &mut dyn Store,
    network: &Network,
    secret: &SecretKey,
    founders: &[Seat],
    level: Level,
) {
    for seat in founders {
        save_fact(store, &Fact { seat: *seat, moves: 0 });
    }
    let since = founders.iter().find(|seat| seat.key == secret.public()).map(|seat| seat.stage);
    let id = founding_life(network.id(), secret);
    Record { id, since, held: since, ..Record::default() }.save(store);
    Retention::default().save(store);
    store.save(tables::LEVEL, &[], &level);
}

/// One node's part in keeping the roster.
pub struct Membership {
    context: Context,
    /// Present until there is a roster.
    bootstrap: Option<Bootstrap>,
    backfill: Backfill,
    departed: Option<Departed>,
    seats_per_date: usize,
    life: Life,
    has_admission: bool,
    stamper: Stamper,
    keeper: Keeper,
    petitions: Petitions,
    reports: Reports,
    challenges: Challenges,
    votes: Votes,
    spread: Spread,
    gossip: Gossip,
    inquiries: Inquiries,
    polls: Polls,
    references: References,
    watch: Watch,
    patrol: Patrol,
    ascent: Ascent,
    isolation: Isolation,
    quick_eviction: QuickEviction,
    absences: Absences,
    idlers: Idlers,
    locator: Locator,
    askers: Askers,
    sightings: Sightings,
    budget: Budget,
    agenda: Agenda,
    next_tick: Time,
    /// When to compare rosters out of turn, because this node has reason to think it is behind.
    catch_up: Option<Time>,
    catch_ups: u32,
    /// Until when facts that it is finding out hold up its start.
    catches_up_until: Option<Time>,
    stagger: Stagger,
    hosting: Hosting,
    relocation: Relocation,
    /// Something has happened that [`Self::settle`] must look at.
    is_unsettled: bool,
    /// Tickets that were found saved in a call that had no store.
    saved_tickets: Vec<u64>,
    standing: Standing,
}

/// A list that names a key twice would count it twice.
fn distinct(mut peers: Vec<Peer>) -> Vec<Peer> {
    peers.sort_by_key(|peer| peer.key);
    peers.dedup_by_key(|peer| peer.key);
    peers
}

impl Hearsay for (&Absences, &Petitions) {
    fn is_absent(&self, context: &Context, key: &PublicKey) -> bool {
        self.0.contains(context, context.now, key)
    }

    fn is_flapping(&self, key: &PublicKey) -> bool {
        self.1.is_flapping(key)
    }
}

impl Membership {
    /// Starts from `store`. If that is empty, the roster is fetched from the seeds.
    pub fn open(setup: Setup, store: &mut dyn Store, now: Time) -> Result<Self, StoreError> {
        let Setup { network, secret, address, admission, is_copy, config, seed } = setup;
        let record = Record::load(store)?;
        let ascent = Ascent::load(store, config.levels, record.is_some_and(|it| it.has_run))?;
        let mut random =
            ChaCha8Rng::from_seed(secret.derive("thistle/membership-random", &(seed, now.0)).0);
        let book = config.commons.load(store, network.quorum())?;
        let mut book = book.extend_with(store, config.departed.as_ref())?.resume(
            store,
            secret.public(),
            config.seats_per_date,
        )?;
        book.shelve(store)?;
        let mut context = Context {
            small_fleet: config.small_fleet,
            network: network.id(),
            key: secret.public(),
            // An IPv6 scope means nothing to others, and does not survive encoding.
            address: SocketAddr::new(address.ip(), address.port()),
            run: random.random(),
            contacts: [network.seeds.clone(), config.contacts, Vec::new()].map(distinct),
            company: None,
            level: ascent.active(),
            book,
            pending: Pending::default(),
            bans: Bans::load(store, now, config.ban)?,
            commons: config.commons,
            now,
            tick: (config.grace / GRACE_TICKS).max(SHORTEST_TICK),
            random,
            actions: VecDeque::new(),
            causes: Causes::default(),
            secret,
        };
        let has_admission = admission.is_some();
        let ticket = admission.filter(|_| context.seat().is_none()).and_then(|admission| {
            Some((admit(&network, context.key, &admission)?.position, admission))
        });
        let is_empty = context.book.roster().live().is_empty();
        let bootstrap = is_empty.then(|| Bootstrap::start(&mut context));
        let life = Life::new(record, is_copy, ticket, &mut context, store)?;
        let mut membership = Self {
            bootstrap,
            backfill: Backfill::default(),
            departed: config.departed,
            seats_per_date: config.seats_per_date,
            has_admission,
            stamper: Stamper::load(&context, life.record, store)?,
            life,
            keeper: Keeper::load(store)?,
            petitions: Petitions::new(network),
            reports: Reports::default(),
            challenges: Challenges::default(),
            votes: Votes::load(&mut context, store)?,
            spread: Spread::default(),
            gossip: Gossip::default(),
            inquiries: Inquiries::default(),
            polls: Polls::default(),
            references: References::default(),
            watch: Watch::default(),
            patrol: Patrol::new(&context),
            ascent,
            isolation: Isolation::default(),
            quick_eviction: QuickEviction::new(
                &context,
                config.quick_eviction,
                Trials::load(&context, store)?,
            ),
            absences: Absences::default(),
            idlers: Idlers::default(),
            locator: Locator::new(context.address),
            askers: Askers::default(),
            sightings: Sightings::default(),
            budget: Budget::default(),
            agenda: Agenda::STIRRED,
            // Nodes that start together must not tick together.
            next_tick: now + context.tick.mul_f64(context.random.random()),
            catch_up: None,
            catch_ups: 0,
            catches_up_until: Some(now + CATCH_UP_AFTER * 2),
            stagger: Stagger::default(),
            hosting: Hosting::new(config.providers, config.own_provider),
            relocation: Relocation::default(),
            is_unsettled: true,
            saved_tickets: Vec::new(),
            standing: Standing::Starting,
            context,
        };
        if record.is_some_and(|record| record.has_run) {
            membership.compare_with_neighbour();
        }
        if is_empty {
            absences::tell(&mut membership.context);
        }
        membership.settle(store);
        membership.check().map(|()| membership)
    }

    /// Fails once a read of the [`Departed`] has. The roster may have given a wrong answer then, so
    /// the host must call this before it stores or sends anything that rests on the roster.
    pub fn check(&self) -> Result<(), StoreError> {
        self.departed.as_ref().map_or(Ok(()), Departed::check)
    }

    /// Every seat that this node knows of. It is empty until the first one has been fetched.
    pub fn roster(&self) -> &Roster {
        self.context.book.roster()
    }

    /// Equal at two nodes that have the same current facts.
    pub fn roster_sum(&self) -> u128 {
        self.context.book.sum(crate::message::Extent::Current, Prefix::ROOT)
    }

    /// Why members have left and why it has asked about members, counted by name since its start.
    pub fn causes(&self) -> &[(String, u64)] {
        self.context.causes.all()
    }

    /// The last few seats whose departure it endorsed, as they have left, each with its ground.
    pub fn grounds(&self) -> &[(Seat, &'static str)] {
        self.context.causes.grounds()
    }

    /// What the node may do.
    pub fn standing(&self) -> Standing {
        self.standing
    }

    /// As in [`Standing::Placed`], but known from the start.
    pub fn is_provisional(&self) -> bool {
        self.life.is_provisional()
    }

    /// Why the node is [`Standing::Starting`], if it is.
    pub fn waiting_for(&self) -> Option<Wait> {
        match self.context.seat() {
            _ if self.bootstrap.is_some() || self.backfill.is_awaited() => Some(Wait::Roster),
            Some(_) if self.life.is_revoked(&self.context) => Some(Wait::Retired),
            Some(_) if !self.stamper.is_confirmed() => Some(Wait::Neighbours),
            Some(_) => (!self.locator.may_serve()).then_some(Wait::Copy),
            None if self.life.drawn().is_some() => Some(Wait::Seat),
            None => Some(if self.has_admission { Wait::ValidTicket } else { Wait::Ticket }),
        }
    }

    /// One group of nodes, to keep outside the store and give back as [`crate::Config::contacts`].
    pub fn neighbours(&self) -> Vec<Peer> {
        let group = self.context.seat().map(|seat| self.roster().group(seat.position));
        let members = group.iter().flat_map(|group| group.members());
        members.filter(|seat| seat.key != self.context.key).map(Seat::peer).collect()
    }

    /// Whether a neighbour has stopped answering. This is known well before it is evicted.
    pub fn is_silent(&self, now: Time, key: &PublicKey) -> bool {
        self.watch.is_silent(now, key)
    }

    /// All of which [`Self::is_silent`] holds, and perhaps those of a few distant groups that have lost more
    /// than `f`. Each comes with when it was first pinged in vain, and may come twice.
    pub fn silent_members(&self, now: Time) -> impl Iterator<Item = (PublicKey, Time)> {
        self.patrol.silent().chain(self.watch.silent(now))
    }

    /// Whether a member is silent, or has said that it does no work. It may be this node.
    pub fn is_missing(&self, now: Time, key: &PublicKey) -> bool {
        match *key == self.context.key {
            true => self.is_absent(),
            false => self.is_silent(now, key) || self.absences.contains(&self.context, now, key),
        }
    }

    /// Whether others may take this node for a member, although it cannot act as one.
    fn is_absent(&self) -> bool {
        let is_foreign = |seat: Seat| {
            let is_held = self.life.record.held == Some(seat.stage);
            seat.stage.is_live() && !(is_held && self.stamper.is_confirmed())
        };
        self.bootstrap.is_some() || self.context.seat().is_some_and(is_foreign)
    }

    /// Whether `key` keeps its stamps and has not answered since this node started without it. It may be
    /// the only one that can show this disk to be old, so no cell may be sealed with it yet.
    pub fn is_overdue(&self, key: &PublicKey) -> bool {
        self.stamper.is_overdue(key)
    }

    /// For how much longer its seat must stay out, since it has acknowledged two spends of one key.
    pub fn ban(&self) -> Option<Duration> {
        self.context.ban_of(&self.context.key)
    }

    /// Whether the roster says that this node's seat was given up.
    pub fn is_retired(&self) -> bool {
        self.context.book.get(&self.context.key).is_some_and(|fact| fact.is_retired())
    }

    /// The same, or that it has left as [`Self::set_keeps_seat`] asks.
    pub fn has_departed(&self) -> bool {
        self.life.has_departed(&self.context)
    }

    /// Whether [`Self::retire`] leaves the seat for another disk to take.
    pub fn keeps_seat(&self) -> bool {
        self.life.keeps_seat
    }

    /// Sets that, durably with this turn.
    pub fn set_keeps_seat(&mut self, keeps_seat: bool, store: &mut dyn Store) {
        self.is_unsettled |= self.life.set_keeps_seat(keeps_seat, store);
    }

    /// The seat at `position`, however long ago it left, and whether it was retired.
    pub fn seat_at(&self, position: Position) -> Option<(Seat, bool)> {
        self.context.book.at(position).map(|fact| (fact.seat, fact.is_retired()))
    }

    /// The members, and the seats that may become members without a ticket.
    pub fn listing(&self) -> Listing {
        let (book, roster) = (&self.context.book, self.roster());
        let may_return = |seat: &&Seat| {
            !seat.stage.is_live() && book.at(seat.position).is_some_and(|it| !it.is_retired())
        };
        Listing {
            live: roster.live().to_vec(),
            away: roster.resident_under(Prefix::ROOT).filter(may_return).copied().collect(),
            long_gone: book.shelved_count(),
        }
    }

    /// Pings a member, so that [`Self::is_silent`] is up to date once [`Self::is_probing`] ends.
    pub fn probe(&mut self, now: Time, key: &PublicKey) {
        self.wake(now);
        if let Some(seat) = self.roster().get(key).copied() {
            self.watch.probe(&mut self.context, seat);
        }
    }

    /// Whether an answer to a ping may still come in time.
    pub fn is_probing(&self, now: Time) -> bool {
        self.watch.is_probing(now) || self.locator.is_probing(&self.context)
    }

    /// Whether neighbours have said that `f+1` of `keys` were in one group at `position`. If not
    /// they are asked, so a later call may know more.
    pub fn were_grouped(
        &mut self,
        now: Time,
        position: Position,
        keys: &BTreeSet<PublicKey>,
    ) -> bool {
        self.wake(now);
        self.references.vouch_for(&mut self.context, position, keys)
    }

    /// Notes any authenticated message from a seat.
    pub fn heard_from(&mut self, now: Time, from: &Peer) {
        self.agenda.has_heard = true;
        self.watch.heard_from(from);
        self.quick_eviction.heard_from(now, from);
        self.isolation.heard_from(&self.context, from);
        self.life.heard_from(&self.context, from.key);
    }

    /// Exchanges the facts under `prefix` with `peer` at once. Calls that come too fast are ignored.
    pub fn reconcile(&mut self, now: Time, peer: Peer, prefix: Prefix) {
        self.wake(now);
        if self.bootstrap.is_none() {
            self.gossip.compare(&mut self.context, peer, prefix, Need::Mutual);
            self.polls.hurry(now, prefix);
        }
    }

    /// Forgets no fact under `prefix` from now on, and fetches those that it lacks. The host must call
    /// this before it acts on a view there.
    pub fn keep(&mut self, prefix: Prefix) {
        self.is_unsettled |= !self.context.book.retention().keeps(prefix);
        self.context.book.keep(prefix);
    }

    /// Whether a far seat that left with this stage may be missing from the roster.
    pub fn may_have_forgotten(&self, left: Stage) -> bool {
        left.date() < self.context.book.retention().horizon
    }

    /// Gives the node's durable write counter: once after [`Self::open`], then at the end of each
    /// turn. A stamp that is nearly due is sent then.
    pub fn progress(&mut self, now: Time, counter: u64) {
        self.context.now = now;
        self.stamper.progress(&mut self.context, counter, self.life.record.held);
    }

    /// Asks for a new incarnation, unless this life has a live one or has asked already.
    /// After news of many departures that waits for its [turn](crate::own_seat::stagger).
    pub fn announce(&mut self, now: Time) {
        self.wake(now);
        if !self.stagger.holds_back(&mut self.context) {
            self.is_unsettled |= self.life.announce(&self.context);
        }
    }

    /// Whether it has asked for an incarnation, in this run or before, and has yet to get it.
    pub fn is_entering(&self) -> bool {
        self.life.is_entering()
    }

    /// Ends the seat's live incarnation as an eviction would, once the fleet can spare it. A return
    /// that is waiting its turn is called off.
    pub fn step_out(&mut self, now: Time) {
        self.leave_for(now, Motive::NotReady);
    }

    /// The same, to make room in its groups.
    pub fn stand_aside(&mut self, now: Time) {
        self.leave_for(now, Motive::Aside);
    }

    fn leave_for(&mut self, now: Time, motive: Motive) {
        self.wake(now);
        self.stagger.cancel();
        self.is_unsettled |= self.life.step_out(&self.context, motive);
    }

    /// Leaves the roster for good. The jury waits if fewer than a group would remain.
    pub fn retire(&mut self, now: Time) {
        self.wake(now);
        self.is_unsettled |= !std::mem::replace(&mut self.life.record.retiring, true);
    }

    /// Answers [`Action::CheckSaved`].
    pub fn checked(&mut self, now: Time, token: u64, saved: bool) {
        self.wake(now);
        if saved {
            self.saved_tickets.push(token);
            self.is_unsettled = true;
        }
    }

    /// Has the signer of two conflicting acknowledgements evicted. Any other pair is ignored.
    pub fn report(&mut self, now: Time, first: Acknowledgement, second: Acknowledgement) {
        self.wake(now);
        self.reports.file(&mut self.context, [first, second]);
    }

    /// Writes the far facts and others' stamps, which otherwise wait for up to a tick: an idle node
    /// would spend an fsync on each. The host must call this whenever it stores anything that rests on the roster.
    pub fn save_roster(&mut self, store: &mut dyn Store) {
        self.context.book.save(store);
        self.keeper.save(&self.context, store);
    }

    /// The same, with every stamp, for a node that is about to stop.
    pub fn save_all(&mut self, store: &mut dyn Store) {
        self.keeper.hurry();
        self.save_roster(store);
    }

    /// The next thing for the host to do.
    pub fn poll_action(&mut self) -> Option<Action> {
        if self.locator.is_displaced() {
            self.context.actions.clear();
        }
        self.context.actions.pop_front()
    }

    /// When any part but the stamps and the quick eviction is next due.
    fn find_due(&self) -> Time {
        let deadlines = [
            self.catch_up,
            self.catches_up_until,
            self.stagger.next_deadline(),
            self.bootstrap.as_ref().and_then(Bootstrap::next_deadline),
            self.backfill.next_deadline(),
            self.life.next_deadline(),
            self.locator.next_deadline(),
            self.stamper.next_recall(),
            self.reports.next_deadline(),
            self.votes.next_deadline(),
            self.spread.next_deadline(),
            self.inquiries.next_deadline(),
            self.polls.next_deadline(&self.context),
        ];
        deadlines.into_iter().flatten().fold(self.next_tick, Time::min)
    }

    #[inline(never)]
    fn advance_all(&mut self, now: Time, store: &mut dyn Store) -> Result<(), StoreError> {
        let context = &mut self.context;
        for token in self.saved_tickets.drain(..) {
            self.petitions.found_saved(context, &mut self.votes, token);
        }
        if let Some(bootstrap) = &mut self.bootstrap {
            bootstrap.advance(context);
        }
        self.reports.advance(context, &mut self.votes);
        self.inquiries.advance(context);
        self.spread.advance(context);
        self.is_unsettled |= self.locator.advance(context);
        if self.stagger.take_due(now) {
            self.is_unsettled |= self.life.announce(context);
        }

        // What goes unanswered may have been sent to a jury that has been replaced.
        let mut stuck = self.votes.advance(context);
        stuck.extend(self.life.advance(context, &mut self.votes));
        if self.stamper.advance(context) {
            self.compare_with_anyone();
        }
        if let Some(position) = stuck.first() {
            self.compare_near(*position);
        }
        while let Some(news) = self.spread.pop_unproven(now) {
            if news.certificate.is_empty() {
                gossip::ask_certificate(&mut self.context, news.from, news.fact.position());
            } else {
                self.inquire(news.from, vec![news.fact], false);
            }
        }
        if self.catch_up.take_if(|due| now >= *due).is_some() {
            if let Some(own) = self.context.seat() {
                self.compare_near(own.position);
            }
            if self.catch_ups < MOST_CATCH_UPS {
                self.catch_ups += 1;
                self.compare_with_anyone();
            }
        }
        if now >= self.next_tick {
            self.next_tick = now + self.context.tick;
            self.tick(store);
            self.context.book.shelve(store)?;
        }
        self.quick_eviction.advance(
            &mut self.context,
            &mut self.votes,
            &(&self.absences, &self.petitions),
        );
        self.quick_eviction.trials.save(&self.context, store);
        self.is_unsettled |= self.catches_up_until.take_if(|end| now >= *end).is_some();
        self.spread.batches.advance(&mut self.context);
        self.poll();
        self.settle(store);
        Ok(())
    }

    fn tick(&mut self, store: &mut dyn Store) {
        self.catch_ups = self.catch_ups.saturating_sub(1);
        self.votes.tick(self.context.now);
        self.context.expire_pending();
        self.petitions.tick(&self.context);
        self.is_unsettled |= self.context.bans.expire(self.context.now);
        if self.challenges.tick(&mut self.context, &self.petitions) {
            self.is_unsettled |= self.life.outlive(&self.context);
        }
        self.spread.bulletins.tick(&mut self.context);
        self.spread.batches.tick(&mut self.context);
        let is_crowded = self.spread.bulletins.is_crowded(self.context.now);
        self.watch.tick(&mut self.context, &mut self.votes, is_crowded);
        self.patrol.tick(&mut self.context);
        self.tick_levels();
        self.isolation.tick(&mut self.context, &mut self.watch);
        self.quick_eviction.outdate();
        self.absences.tick(&self.context);
        if self.is_absent() {
            absences::tell(&mut self.context);
        } else {
            self.idlers.tick(&mut self.context, &mut self.votes, &self.absences);
        }
        let is_unanswered =
            self.watch.silent(self.context.now).count() > self.context.quorum().faults();
        self.locator.tick(&mut self.context, is_unanswered);
        self.save_roster(store);
        self.is_unsettled |= self.life.tick(&mut self.context);
        self.sightings.tick(&mut self.context);
        forgotten::concurrence(&mut self.context);
        if self.life.drawn().is_none() {
            forgotten::own_seat(&mut self.context);
        }
        if is_unanswered || self.needs_contacts() {
            sightings::tell_contact(&mut self.context);
        }
        // Its jury may have moved. That takes nobody's word, since a node is asked where it is.
        if self.life.is_ignored(&self.context, 1) && self.may_compare_all() {
            let contact = self.context.any_contact();
            self.compare(contact, Prefix::ROOT);
        }
        if self.isolation.is_lasting(&self.context) && self.may_compare_all() {
            for contact in self.context.one_of_each_list() {
                self.compare(Some(contact), Prefix::ROOT);
            }
        }
        // Neighbours need no new session key, and others carry facts from afar.
        if self.standing != Standing::Starting && self.context.random.random() {
            self.compare_with_neighbour();
        } else if self.bootstrap.is_none() {
            self.compare_with_anyone();
        }
    }

    fn poll(&mut self) {
        let with_contacts = self.needs_contacts();
        for (peer, scope) in self.polls.advance(&mut self.context, &self.gossip, with_contacts) {
            self.compare(Some(peer), scope);
        }
    }

    fn compare(&mut self, peer: Option<Peer>, prefix: Prefix) {
        if let Some(peer) = peer {
            self.gossip.compare(&mut self.context, peer, prefix, Need::Routine);
        }
    }

    /// In a burst, a comparison of whole rosters would fetch at great cost what is on its way.
    fn may_compare_all(&mut self) -> bool {
        let now = self.context.now;
        !(self.spread.bulletins.is_burst(now) || self.inquiries.are_weary(now))
            || self.standing == Standing::Starting
            || self.context.random.random_ratio(1, BURST_COMPARES_ONE_IN)
    }

    fn compare_near(&mut self, position: Position) {
        let juror = self.context.any_of(&self.context.book.neighbours(position));
        self.compare(juror, neighbourhood(self.roster(), position));
    }

    fn compare_with_neighbour(&mut self) {
        let Some(Seat { position, .. }) = self.context.seat() else { return };
        if self.may_compare_all() {
            let juror = self.context.any_of(&self.context.book.neighbours(position));
            self.compare(juror, Prefix::ROOT);
            if self.context.book.cutoff() > 0
                && self.context.random.random_ratio(1, OLD_COMPARES_ONE_IN)
            {
                self.compare_near(position);
            }
        } else {
            self.compare_near(position);
        }
    }

    /// Whether the roster may be too old for any of its groups to answer. A member that any group
    /// answers never takes the contacts' word, since old seeds may have passed into other hands.
    fn needs_contacts(&self) -> bool {
        self.standing == Standing::Starting
            || self.isolation.is_lasting(&self.context)
            || self.life.is_ignored(&self.context, GRACE_TICKS)
    }

    fn compare_with_anyone(&mut self) {
        if !self.may_compare_all() {
            return;
        }
        let member = self.context.any_member();
        self.compare(member, Prefix::ROOT);
        if self.needs_contacts() {
            let contact = self.context.any_contact();
            self.compare(contact, Prefix::ROOT);
        }
    }
}
