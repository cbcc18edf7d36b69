//! One request to a whole group, followed through the group's changes.
//!
//! An exchange asks each member until it answers as a member of the believed group. It does not
//! judge answers: an operation tallies them, and ends the exchange by dropping it.

use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::LocalBoxFuture;
use thistle_crypto::PublicKey;
use thistle_money::Address;
use thistle_overlay::{Group, GroupId, Position, Zone};
use thistle_protocol::pace::{LONGEST_TIMEOUT, Retry, back_off, straggler_due};
use thistle_protocol::{Level, Levels, Peer, Refusal, Reply, Request, Time, position_of};

use crate::client::{BUSY_MEMORY, OpenCall};
use crate::lane::Lane;
use crate::lookup::is_plausible;
use crate::mailbox::{Delivery, Mailbox};
use crate::queues::Queue;
use crate::stalls::PROBE;
use crate::{Client, Error, Place, Sleep};

/// The longest that an exchange without its quorum goes without counting its answers again.
const LONGEST_TICK: Duration = Duration::from_secs(1);

/// The gap between its searches for a newer route doubles up to this.
const LONGEST_SEARCH_GAP: Duration = Duration::from_secs(4);

/// A request that is not worth sending fails only after this long, so that no retry loop can spin.
const FUTILE_PAUSE: Duration = Duration::from_millis(100);

/// From a send that a busy member refused until the next.
const FIRST_BUSY_PAUSE: Duration = Duration::from_millis(400);

/// Changes of group that are followed without a pause. While a fact spreads, the members that have
/// it and those that lack it can each be `f+1`, and would send a client to and fro at full speed.
const PROMPT_REGROUPS: u32 = 2;

/// Answers to one request arrive within about this share of a timeout of each other.
const DOUBTS_PER_TIMEOUT: u32 = 8;

/// A reply from someone who was a member when asked.
pub(crate) struct Answer {
    pub from: Peer,
    /// The group that it names.
    pub group: GroupId,
    pub reply: Reply,
}

struct Member {
    peer: Peer,
    call: OpenCall,
    /// The group that its last answer to this call named. A refusal is no answer.
    named: GroupId,
    /// Whether its last reply was that it is busy, if it has replied.
    is_busy: Option<bool>,
    /// It was asked something else than the exchange's own request.
    is_redirected: bool,
    /// Its last answer did not suffice. A zone that trails that answer is no new one.
    is_asked_again: bool,
    /// The group changed while its answer was on the way, so it could not be asked again then.
    is_overtaken: bool,
    zone: Option<Box<Zone>>,
    /// The lowest level that it serves, if its last reply named one above this release's.
    lowest: Option<Level>,
}

pub(crate) struct Exchange {
    client: Client,
    address: Address,
    request: Rc<Request>,
    group: Rc<Group>,
    members: Vec<Member>,
    /// Members that are asked only if the others are not enough.
    reserves: Vec<PublicKey>,
    mailbox: Mailbox,
    queue: Rc<Queue>,
    /// Held until a majority has served the request.
    place: Option<Place>,
    routes_version: u64,
    regroups: u32,
    refreshed: Option<LocalBoxFuture<'static, ()>>,
    /// The end of the pause after which the busy members are asked again, all together.
    comeback: Option<LocalBoxFuture<'static, ()>>,
    /// How often they have been, and when the request last left.
    comebacks: (u32, Time),
    started: Time,
    /// In a listed cell it ends a [`PROBE`] after this.
    probed_since: Option<Time>,
    deadline: Time,
    alarm: Option<Time>,
    /// When to ask those again who have answered, since another member names a different group.
    doubts_at: Option<Time>,
    /// When to ask the silent again, since only one answer is lacking. That happens once.
    stragglers_at: Option<Time>,
    has_lacked_one: bool,
    /// A majority has answered, in names that do not count together.
    has_been_split: bool,
    tick: Retry,
    search: Retry,
    timer: Option<(Time, Sleep)>,
}

impl Exchange {
    /// Finds the group, and sends to it. An error means that nothing was sent.
    pub async fn start(client: &Client, request: Request) -> Result<Self, Error> {
        Self::start_with(client, request, usize::MAX).await
    }

    /// The same, but it asks a bare majority first. One silent member then costs a timeout, so this is
    /// for what nobody waits for.
    pub async fn start_with_few(client: &Client, request: Request) -> Result<Self, Error> {
        Self::start_with(client, request, client.quorum().majority()).await
    }

    /// The same, but it asks one member first.
    pub async fn start_with_one(client: &Client, request: Request) -> Result<Self, Error> {
        Self::start_with(client, request, 1).await
    }

    /// The same, for what members answer even in a stalled cell. There its [`PROBE`] begins only once an honest
    /// member has answered, however slow the link is.
    pub async fn start_despite_stall(client: &Client, request: Request) -> Result<Self, Error> {
        let mut exchange = Self::start_unless(false, client, request, usize::MAX).await?;
        exchange.probed_since = None;
        Ok(exchange)
    }

    async fn start_with(client: &Client, request: Request, first: usize) -> Result<Self, Error> {
        Self::start_unless(!client.may_try(&request.address()), client, request, first).await
    }

    async fn start_unless(
        is_futile: bool,
        client: &Client,
        request: Request,
        first: usize,
    ) -> Result<Self, Error> {
        let address = request.address();
        let is_unroutable =
            client.routes().frozen && client.routes().zone(position_of(&address)).is_none();
        if is_unroutable || is_futile {
            client.sleep(FUTILE_PAUSE).await;
            // The answers to a probe can overtake the lists that take its cell off.
            if is_unroutable || client.stalls().contains(&address) {
                return Err(Error::Unavailable);
            }
        }
        let client = client.wanted_since(client.wanted_since.unwrap_or(client.now()));
        let (start, mut group) = (client.now(), client.find_group(address).await?);
        // Were the wait in our own queue to count, a long enough queue would send every request just
        // as its caller gave up.
        let patience = client.patience.saturating_sub(client.now() - start);
        let (lane, routes_version) = (Lane::of(&request), client.routes_version());
        let queue = client.queue(group.id(), lane);
        let place = client.await_turn(&queue, lane).await?;
        if client.routes_version() != routes_version {
            group = client.find_group(address).await?;
        }
        let (now, tick) = (client.now(), client.links().timeout(lane).min(LONGEST_TICK));
        let mut search = Retry::new(now, LONGEST_TICK / 2, LONGEST_SEARCH_GAP);
        search.due = now + tick;
        let reserves = match client.spare_members(&request, &group) {
            Some(spare) => spare,
            None => group.members().iter().skip(first).map(|seat| seat.key).collect(),
        };
        let mut exchange = Self {
            client: client.clone(),
            address,
            request: Rc::new(request),
            reserves,
            group: Rc::new(group),
            members: Vec::new(),
            mailbox: Mailbox::default(),
            queue,
            place: Some(place),
            routes_version: client.routes_version(),
            regroups: 0,
            refreshed: None,
            comeback: None,
            comebacks: (0, now),
            started: now,
            probed_since: Some(now),
            deadline: now + patience,
            alarm: None,
            doubts_at: None,
            stragglers_at: None,
            has_lacked_one: false,
            has_been_split: false,
            tick: Retry::new(now, tick, LONGEST_TICK),
            search,
            timer: None,
        };
        exchange.restart();
        Ok(exchange)
    }

    pub fn client(&self) -> &Client {
        &self.client
    }

    /// The group that is believed now.
    pub fn group(&self) -> &Rc<Group> {
        &self.group
    }

    /// The next answer, or `None` when something else may have changed the count: another group is
    /// believed, the alarm is due, or time has passed without a quorum. Fails at the deadline.
    pub async fn next(&mut self) -> Result<Option<Answer>, Error> {
        poll_fn(|context| self.poll(context)).await
    }

    /// Makes [`Self::next`] return at `time`.
    pub fn set_alarm(&mut self, time: Time) {
        self.alarm = Some(time);
    }

    /// Starts the patience anew.
    pub fn extend(&mut self) {
        self.deadline = self.client.now() + self.client.patience;
    }

    /// Takes a member's answer as not given, and asks it again after a pause.
    pub fn reject(&mut self, key: &PublicKey) {
        for member in self.members.iter_mut().filter(|member| member.peer.key == *key) {
            member.named = GroupId::NONE;
            member.call.repeat_later();
        }
    }

    /// Asks one member something else. A change of group brings back the exchange's own request.
    pub fn redirect(&mut self, key: &PublicKey, request: &Rc<Request>) {
        for member in self.members.iter_mut().filter(|member| member.peer.key == *key) {
            member.call = self.client.open(member.peer, self.group.id(), request, &self.mailbox);
            (member.named, member.is_redirected) = (GroupId::NONE, true);
        }
    }

    /// Whether a member's open call is one that it was [redirected](Self::redirect) to.
    pub fn is_redirected(&self, key: &PublicKey) -> bool {
        self.members.iter().any(|member| member.peer.key == *key && member.is_redirected)
    }

    /// Asks a member again after a pause, although its answer counts.
    pub fn ask_again(&mut self, key: &PublicKey) {
        for member in self.members.iter_mut().filter(|member| member.peer.key == *key) {
            member.is_asked_again = true;
            member.call.repeat_later();
        }
    }

    /// Replaces the request, for all who have not answered it yet.
    pub fn amend(&mut self, request: Request) {
        self.request = Rc::new(request);
        self.members.retain(|member| member.named == self.group.id());
        self.ask_the_rest();
    }

    /// Asks everyone afresh, and ignores replies to all that was asked before.
    pub fn restart(&mut self) {
        self.members.clear();
        self.ask_the_rest();
    }

    /// Asks `members` again under the same ids, so that replies to either asking are heard.
    pub fn renew(&mut self, members: &[PublicKey]) {
        self.extend();
        self.client.wanted_since = Some(self.client.now());
        (self.regroups, self.comebacks) = (0, (0, self.client.now()));
        self.tick.restart(self.client.now());
        for member in self.members.iter_mut().filter(|member| members.contains(&member.peer.key)) {
            member.named = GroupId::NONE;
            self.client.links().make_new(self.client.now(), member.call.id);
            member.call.repeat_now();
        }
        self.reserves.retain(|key| !members.contains(key));
        self.ask_the_rest();
    }

    /// How many members have answered as members of the believed group.
    pub fn answered(&self) -> usize {
        self.group.count_together(self.members.iter().map(|it| (&it.peer.key, it.named)))
    }

    fn position(&self) -> Position {
        position_of(&self.address)
    }

    fn ask_the_rest(&mut self) {
        for seat in self.group.members().iter().filter(|seat| !self.reserves.contains(&seat.key)) {
            if self.members.iter().all(|member| member.peer.key != seat.key) {
                let call =
                    self.client.open(seat.peer(), self.group.id(), &self.request, &self.mailbox);
                let named = GroupId::NONE;
                self.members.push(Member {
                    peer: seat.peer(),
                    call,
                    named,
                    is_busy: None,
                    is_redirected: false,
                    is_asked_again: false,
                    is_overtaken: false,
                    zone: None,
                    lowest: None,
                });
            }
        }
    }

    fn poll(&mut self, context: &mut Context<'_>) -> Poll<Result<Option<Answer>, Error>> {
        loop {
            if self.follow_routes() {
                return Poll::Ready(Ok(None));
            }
            if let Poll::Ready(delivery) = self.mailbox.poll(context) {
                match self.take(delivery) {
                    Some(answer) => return Poll::Ready(Ok(Some(answer))),
                    None => continue,
                }
            }
            if self.refreshed.take_if(|it| it.poll_unpin(context).is_ready()).is_some() {
                continue;
            }
            if self.comeback.take_if(|it| it.poll_unpin(context).is_ready()).is_some() {
                self.comebacks = (self.comebacks.0 + 1, self.client.now());
                for member in self.members.iter_mut().filter(|it| it.is_busy == Some(true)) {
                    member.is_busy = None;
                    member.call.repeat_now();
                }
            }
            self.stragglers_at = self.stragglers_at.filter(|_| self.is_short());
            let tick = self.may_be_stale().then_some(self.tick.due);
            let due = [self.alarm, self.doubts_at, self.stragglers_at, tick]
                .into_iter()
                .flatten()
                .fold(self.deadline, Time::min);
            if self.timer.as_ref().is_none_or(|(time, _)| *time != due) {
                self.timer = Some((due, self.client.sleep_until(due)));
            }
            if self.timer.as_mut().is_some_and(|(_, sleep)| sleep.poll_unpin(context).is_pending())
            {
                return Poll::Pending;
            }
            return Poll::Ready(self.wake().map(|()| None));
        }
    }

    fn is_short(&self) -> bool {
        self.answered() < self.client.quorum().majority()
    }

    /// Whether a newer route could help. An operation that goes on after a majority has answered needs
    /// the rest, and nobody corrects a member's old address, since the group is the same.
    fn may_be_stale(&self) -> bool {
        let is_watch = matches!(*self.request, Request::List { watch: true, .. });
        self.is_short() || !is_watch && self.members.iter().any(|member| member.is_busy.is_none())
    }

    fn wake(&mut self) -> Result<(), Error> {
        let now = self.client.now();
        self.weigh_stalls();
        self.alarm = self.alarm.filter(|alarm| *alarm > now);
        if self.doubts_at.take_if(|due| *due <= now).is_some() {
            let answered = self.members.iter().filter(|member| self.group.is_named(member.named));
            answered.for_each(|member| member.call.repeat_now());
        }
        if self.stragglers_at.take_if(|due| *due <= now).is_some()
            && !self.queue.is_crowded()
            && !self.client.is_network_busy()
        {
            self.members.iter().for_each(|member| self.client.links().copy(now, member.call.id));
        }
        if self.probed_since.is_none() && self.answered() >= self.client.quorum().witnesses() {
            self.probed_since = Some(now);
        }
        let is_in_vain = self.is_short()
            && self.probed_since.is_some_and(|time| now - time >= PROBE)
            && self.client.stalls().contains(&self.address);
        // Its patience begins when its request has got through. Liars alone cannot put that off.
        let witnesses = self.client.quorum().witnesses();
        let held = |it: &Member| self.client.links().held_until(now, it.call.id, witnesses);
        let mut held = Vec::from_iter(self.members.iter().filter_map(held));
        held.sort_unstable();
        if let Some(until) = held.into_iter().nth_back(witnesses - 1) {
            self.deadline = self.deadline.max(until + self.client.patience);
        }
        if is_in_vain || now >= self.deadline {
            return Err(if matches!(Lane::of(&self.request), Lane::Read | Lane::Rationed) {
                Error::Unavailable
            } else {
                Error::Unknown
            });
        }
        let is_on_its_way = |it: &Member| self.client.links().is_on_its_way(it.call.id);
        let is_held_up = self.members.iter().any(is_on_its_way);
        let is_late = self.tick.fires(now) && self.may_be_stale() && !is_held_up;
        if is_late && !std::mem::take(&mut self.reserves).is_empty() {
            self.ask_the_rest();
            return Ok(());
        }
        let may_search = is_late && now >= self.search.due;
        if may_search && self.refreshed.is_none() && !self.is_only_busy() {
            self.refreshed = self.client.refresh(self.address).map(FutureExt::boxed_local);
            if self.refreshed.is_some() {
                self.search.fires(now);
            }
        }
        Ok(())
    }

    fn weigh_stalls(&self) {
        let (now, quorum) = (self.client.now(), self.client.quorum());
        let is_in_doubt = self.client.links().belief.weigh(now, quorum, &self.group);
        // Liars can answer and withhold their lists. Nothing else would then seek members that have moved.
        if is_in_doubt {
            drop(self.client.refresh(self.address));
        }
    }

    /// Whether the wait is overload, in a group that is still there. No search would help.
    fn is_only_busy(&self) -> bool {
        self.client.is_network_busy()
            && self.client.now() - self.queue.worked_at.get() < BUSY_MEMORY
    }

    /// Tells the group's queue how the members cope. Liars alone cannot narrow it.
    fn weigh_load(&mut self) {
        let count = |is_busy| self.members.iter().filter(|it| it.is_busy == Some(is_busy)).count();
        let (now, quorum) = (self.client.now(), self.client.quorum());
        if count(true) >= quorum.witnesses() {
            self.queue.halve(now);
        } else if count(false) >= quorum.majority() && self.place.take().is_some() {
            self.queue.served(&self.client, self.started);
            self.comeback = None;
        }
        if count(true) > 0 && self.comeback.is_none() {
            let (tries, sent_at) = self.comebacks;
            let due = sent_at + back_off(FIRST_BUSY_PAUSE, tries, LONGEST_TIMEOUT);
            self.comeback = Some(match &self.place {
                Some(place) => {
                    place.come_back(&self.client, Lane::of(&self.request), due).boxed_local()
                }
                None => self.client.sleep_until(due).boxed_local(),
            });
        }
    }

    /// Tells the host if too many members have dropped its level. Liars alone cannot make it seem so.
    fn weigh_level(&mut self, index: usize, reply: &Reply) {
        self.members[index].lowest = None;
        if let Reply::Refused(Refusal::Unsupported(served)) = reply
            && served.lowest > Levels::SPOKEN.highest
        {
            self.members[index].lowest = Some(served.lowest);
            let mut named = Vec::from_iter(self.members.iter().filter_map(|member| member.lowest));
            named.sort_unstable();
            let agreed = named.into_iter().nth_back(self.client.quorum().faults());
            self.client.shared.outdated.update(|known| known.or(agreed));
        }
    }

    fn take(&mut self, Delivery { call, group, reply }: Delivery) -> Option<Answer> {
        let index = self.members.iter().position(|member| member.call.id == call)?;
        if matches!(reply, Reply::Hint(_)) {
            return Some(Answer { from: self.members[index].peer, group, reply });
        }
        self.weigh_stalls();
        let is_busy = reply == Reply::Refused(Refusal::Busy);
        self.members[index].is_busy = Some(is_busy);
        self.weigh_load();
        self.weigh_level(index, &reply);
        let member = &mut self.members[index];
        match reply {
            Reply::Refused(_) => member.named = GroupId::NONE,
            _ if group != GroupId::NONE => member.named = group,
            _ => {}
        }
        member.is_asked_again &= matches!(reply, Reply::Zone(_));
        let from = member.peer;
        let is_overtaken = group != GroupId::NONE && std::mem::take(&mut member.is_overtaken);
        if is_busy {
            return None;
        } else if is_overtaken && !self.group.is_named(group) {
            member.call.repeat_now();
        } else if !self.group.is_named(member.named) || member.is_asked_again {
            member.call.repeat_later();
        } else {
            if member.named != self.group.id() {
                // The member that it leaves out may turn out to be needed.
                member.call.repeat_later();
            }
            self.weigh_answers();
        }
        let Reply::Zone(zone) = reply else { return Some(Answer { from, group, reply }) };
        self.hear_zone(index, zone);
        None
    }

    fn weigh_answers(&mut self) {
        let (answered, majority) = (self.answered(), self.client.quorum().majority());
        // One who began on a request before the change does not answer it again when it seals.
        let named = || self.members.iter().filter(|member| self.group.is_named(member.named));
        if answered < majority && !self.has_been_split && named().count() >= majority {
            let bridged = named().filter(|member| member.named != self.group.id());
            bridged.for_each(|member| member.call.repeat_now());
            self.has_been_split = true;
        }
        if answered == majority {
            self.client.routes().working = Some((Rc::clone(&self.group), self.client.now()));
        } else if answered + 1 == majority && !std::mem::replace(&mut self.has_lacked_one, true) {
            self.stragglers_at = Some(straggler_due(self.started, self.client.now()));
        }
    }

    fn hear_zone(&mut self, index: usize, zone: Box<Zone>) {
        let quorum = self.client.quorum();
        if !is_plausible(&zone, self.position(), quorum) {
            return;
        }
        // The rest may have answered just before they heard of a change. Then too few are left
        // to finish in the old group, and too few have spoken of the new one.
        let is_first_word = self.members[index].zone.take().is_none();
        if is_first_word && zone.group(self.position(), quorum) != *self.group {
            let timeout = |lane| self.client.links().timeout(lane);
            let pause = timeout(Lane::Lookup).min(timeout(Lane::Read)) / DOUBTS_PER_TIMEOUT;
            self.doubts_at.get_or_insert(self.client.now() + pause);
        }
        let others =
            self.members.iter().filter(|member| member.zone.as_ref() == Some(&zone)).count();
        if others + 1 >= quorum.witnesses() {
            self.members.iter_mut().for_each(|member| member.zone = None);
            self.client.routes().install(*zone);
        } else {
            self.members[index].zone = Some(zone);
        }
    }

    /// Turns to the group that the routes now give, if it is another.
    fn follow_routes(&mut self) -> bool {
        let version = self.client.routes_version();
        if std::mem::replace(&mut self.routes_version, version) == version {
            return false;
        }
        let Some(group) =
            self.client.routes().group(self.position()).filter(|group| *group != *self.group)
        else {
            return false;
        };
        (self.regroups, self.doubts_at) = (self.regroups + 1, None);
        self.members.retain(|member| {
            let stays = group.members().iter().any(|seat| seat.peer() == member.peer);
            stays && !member.is_redirected
        });
        for member in &mut self.members {
            member.zone = None;
            self.client.links().rename(member.call.id, group.id());
            match (group.is_named(member.named), self.regroups <= PROMPT_REGROUPS) {
                (true, _) => {}
                (false, true) => {
                    member.is_overtaken = member.call.is_awaited();
                    member.call.repeat_now();
                }
                (false, false) => member.call.repeat_later(),
            }
        }
        (self.group, self.reserves) = (Rc::new(group), Vec::new());
        self.ask_the_rest();
        true
    }
}
