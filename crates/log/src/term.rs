//! One turn as the leader: from the adopted head until a higher ballot is seen.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::task::Poll;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::LocalBoxFuture;
use futures_util::stream::{FuturesOrdered, FuturesUnordered, StreamExt};
use thistle_client::{Ballot, yield_now};
use thistle_protocol::Time;

use crate::catch_up::Open;
use crate::draft::Draft;
use crate::format::{Entry, Head, Link, Stage};
use crate::homes::{Reach, Stop};
use crate::leading::POLL_GAP;
use crate::log::Callers;
use crate::pending::{Appending, Kind, Priority, Verdict};
use crate::run::{Run, alarm};
use crate::text::Text;
use crate::turns::Bid;

/// Heads overlap until this many bytes are under way.
const FLIGHT_BYTES: usize = 16 * 1024;
/// The same for those that are appended to, while the network keeps up. Each repeats the additions that are under way.
const APPENDED_FLIGHT_BYTES: usize = 64 * 1024;
/// After a burst, heads are this far apart. Each costs 14 nodes a write.
const HEAD_GAP: Duration = Duration::from_millis(10);
const HEAD_BURST: u32 = 4;
/// Pages that are not full are this far apart.
const PAGE_GAP: Duration = Duration::from_millis(20);
/// While heads flow, one goes to all three homes this often.
const THIRD_HOME_GAP: Duration = Duration::from_millis(500);
/// A leader that has had nothing to do for this long says so, if another copy needs to know.
const REST_AFTER: Duration = Duration::from_millis(500);
/// A promise hides the votes for the adopted head. The head that makes up for that waits this long for an entry.
const RECOUNT_AFTER: Duration = Duration::from_secs(5);
/// So does the link to a new page.
const LINK_AFTER: Duration = Duration::from_secs(60);
/// How many timeouts [`crate::Log::finish`] waits at most: for a page, a head, and the last word.
const FINISH_TIMEOUTS: u32 = 3;
/// While a head has gone unanswered for this long, new entries stay where they can be withdrawn.
const OVERDUE: Duration = Duration::from_secs(1);
/// An entry that is still in no head after this long, as for want of its page, is checked again.
const VERDICT_STANDS: Duration = Duration::from_secs(1);
/// Steps must not wrap.
const LAST_STEP: u32 = 1 << 31;

/// A head that is under way.
struct Flight<'a> {
    /// It gives the write that the quorum did not need.
    accepted: LocalBoxFuture<'a, Result<LocalBoxFuture<'a, ()>, Stop>>,
    sent_at: Time,
    end: u64,
    bytes: usize,
    stage: Stage,
    confirms: Callers<()>,
}

pub(crate) struct Term<'a> {
    run: &'a Run<'a>,
    bid: Bid,
    step: u32,
    /// That of the last head.
    stage: Stage,
    draft: Draft,
    may_append: bool,
    /// The last head, with its count of pages and its end.
    written: (Text, u64, u64),
    adopted_end: u64,
    /// All that it adopted open are facts, which its owner has seen. So they can wait for its first head.
    knows_adopted: bool,
    /// Only facts follow, so a head whose count reaches here can be the last.
    facts_from: u64,
    /// Readers need a head whose count reaches here. What follows they can use or trace.
    owed: u64,
    /// The count of the last head, be it this turn's or the adopted one.
    counted: u64,
    /// When a head is due that would rather go with an entry.
    tidy_due: Option<Time>,
    /// This turn's own log, from where it is not known to be decided.
    open: Open,
    /// The entries with checks that no head has had, each with its number and the time of its verdict.
    unsent: VecDeque<(u64, Time, Appending)>,
    flights: VecDeque<Flight<'a>>,
    late_writes: FuturesUnordered<LocalBoxFuture<'a, ()>>,
    pages: FuturesOrdered<LocalBoxFuture<'a, Link>>,
    resting: Option<LocalBoxFuture<'a, ()>>,
    head_due: Time,
    page_due: Time,
    third_home_due: Time,
    rest_due: Time,
    finish_due: Option<Time>,
    /// Those who waited for this contested turn have until then to append.
    drafts_until: Option<Time>,
}

impl<'a> Term<'a> {
    pub fn new(run: &'a Run<'a>, bid: Bid, text: Text, head: Head, open: Open) -> Self {
        let now = run.client().now();
        run.shared.has_turn.set(true);
        let (adopted_end, has_rested) = (head.tail.end(), head.stage == Stage::Resting);
        let is_at_rest = bid.is_early() && (has_rested || adopted_end == 0);
        Self {
            run,
            bid,
            step: 0,
            stage: if is_at_rest { Stage::Resting } else { Stage::Starting },
            adopted_end,
            knows_adopted: has_rested && open.first < adopted_end,
            facts_from: if has_rested { head.decided } else { adopted_end },
            owed: if has_rested || open.entries.is_empty() { 0 } else { adopted_end },
            counted: head.decided,
            tidy_due: (!has_rested && head.decided < adopted_end).then(|| now + RECOUNT_AFTER),
            may_append: run.owner.may_append(),
            written: (text, head.pages, adopted_end),
            draft: Draft::new(head.pages, head.tail),
            open,
            unsent: VecDeque::new(),
            flights: VecDeque::new(),
            late_writes: FuturesUnordered::new(),
            pages: FuturesOrdered::new(),
            resting: None,
            head_due: Time(0),
            page_due: now,
            third_home_due: now + THIRD_HOME_GAP,
            rest_due: now + REST_AFTER,
            finish_due: None,
            drafts_until: None,
        }
    }

    pub async fn hold(mut self) -> Stop {
        loop {
            if let Err(stop) = self.advance().await {
                return stop;
            }
        }
    }

    async fn advance(&mut self) -> Result<(), Stop> {
        let (shared, client) = (self.run.shared, self.run.client());
        let is_overdue = self.overdue_at().is_some_and(|due| due <= client.now());
        self.knows_adopted &= client.now() < self.rest_due && !shared.finishes.any();
        shared.is_leading.set(!self.is_behind() && !is_overdue);
        if shared.is_leading.get() {
            if shared.leads.any() && self.run.turns.borrow().is_contested() {
                self.drafts_until.get_or_insert(client.now() + REST_AFTER);
            }
            shared.leads.answer(&Ok(()));
            shared.early_leads.answer(&Ok(()));
        }
        // What the tasks that are ready now append shares a head.
        yield_now().await;
        let is_outbid = self.run.turns.borrow().is_outbid(self.bid);
        if is_outbid || shared.outbox.borrow().is_recalled() || self.step >= LAST_STEP {
            return Err(Stop::Outbid(self.bid));
        }
        let mut changed = shared.changed.notified();
        // The owner may withdraw its entries once it has folded those that were adopted.
        while shared.is_leading.get()
            && self.draft.has_room()
            && let Some((entry, Appending(pending))) = self.take_entry()
        {
            let kind = pending.kind;
            self.draft.push(entry.item.clone(), pending.priority == Priority::Awaited);
            self.open.entries.push(entry);
            if kind != Kind::Fact {
                self.facts_from = self.draft.end();
            }
            if kind == Kind::Plain {
                self.owed = self.draft.end();
            }
        }
        let now = client.now();
        self.draft.appends = self.may_append && self.run.homes.abridges(&client);
        let dues = [self.cut_pages(now), self.send_head(now), self.rest(now), self.finish(now)];
        // With no head under way it would not hear of a rival, and would lose its place in the line.
        let is_deaf = self.flights.is_empty() && self.awaits_storing();
        self.run.poll_at((is_deaf && self.run.turns.borrow().is_contested()).then_some(POLL_GAP));
        let dues = dues.into_iter().chain([
            self.overdue_at().filter(|_| !is_overdue),
            self.knows_adopted.then_some(self.rest_due),
        ]);
        let mut alarm = alarm(&client, dues.flatten().min());
        poll_fn(|context| {
            while let Poll::Ready(Some(())) = self.late_writes.poll_next_unpin(context) {}
            // The newest first, since it decides all before it.
            for index in (0..self.flights.len()).rev() {
                if let Poll::Ready(accepted) = self.flights[index].accepted.poll_unpin(context) {
                    self.late_writes.push(accepted?);
                    return Poll::Ready(self.decide(index));
                }
            }
            let mut is_woken =
                self.resting.take_if(|it| it.poll_unpin(context).is_ready()).is_some();
            while let Poll::Ready(Some(link)) = self.pages.poll_next_unpin(context) {
                self.draft.stored(link);
                self.tidy_due.get_or_insert(client.now() + LINK_AFTER);
                is_woken = true;
            }
            is_woken |=
                changed.poll_unpin(context).is_ready() || alarm.poll_unpin(context).is_ready();
            if is_woken { Poll::Ready(Ok(())) } else { Poll::Pending }
        })
        .await
    }

    /// The next entry that its check lets pass. The backlog fills only the room that the link has to spare,
    /// since all later entries wait for its pages, and a lost turn wastes them.
    fn take_entry(&mut self) -> Option<(Entry, Appending)> {
        let (outbox, number) = (&self.run.shared.outbox, self.draft.end());
        let has_room = self.draft.unstored_bytes() < self.run.storer.window_bytes();
        'lines: loop {
            let [main, backlog] = outbox.borrow_mut().next();
            let lines = match outbox.borrow().owes_backlog() {
                true => [backlog, main],
                false => [main, backlog.filter(|_| has_room)],
            };
            for next in lines.into_iter().flatten() {
                match next.verdict() {
                    Some(Verdict::Wait) => continue,
                    Some(Verdict::Withdraw) => {
                        next.leave_out();
                        continue 'lines;
                    }
                    Some(Verdict::Go) => {
                        self.unsent.push_back((number, self.run.client().now(), next.clone()))
                    }
                    None => {}
                }
                return Some((outbox.borrow_mut().take(&next, number)?, next));
            }
            return None;
        }
    }

    /// Whether all that the next head would be the first to have still passes. If not, the turn is about to end.
    fn checks_hold(&mut self, now: Time) -> bool {
        let reach = self.draft.reach();
        while let Some((_, checked_at, entry)) = self.unsent.pop_front_if(|it| it.0 < reach) {
            if now - checked_at >= VERDICT_STANDS && entry.verdict() != Some(Verdict::Go) {
                entry.withdraw();
            }
        }
        !self.run.shared.outbox.borrow().is_recalled()
    }

    fn is_behind(&self) -> bool {
        self.open.first < self.adopted_end && !self.knows_adopted
    }

    fn awaits_storing(&self) -> bool {
        self.run.shared.outbox.borrow().awaits_piece() || self.draft.withholds_all_awaited()
    }

    /// Whether the next head would lack what callers have wanted this turn for.
    fn has_yet_to_start(&self, now: Time) -> bool {
        let may_draft = self.drafts_until.is_some_and(|it| now < it) && !self.draft.has_awaited();
        may_draft || self.awaits_storing()
    }

    fn begin_work(&mut self, now: Time) {
        self.stage = self.run.turns.borrow().working(now, self.bid, self.owed <= self.open.first);
    }

    fn overdue_at(&self) -> Option<Time> {
        self.flights.front().map(|flight| flight.sent_at + OVERDUE)
    }

    /// Like the three after it, this does what is due, and says when it next has something to do.
    fn cut_pages(&mut self, now: Time) -> Option<Time> {
        while self.draft.can_cut(self.run.storer.window_bytes()) {
            if now < self.page_due && !self.draft.has_full_page() {
                return Some(self.page_due);
            }
            let run = self.run;
            let store = async move |page| run.storer.store(run.client(), &run.keys, page).await;
            self.pages.push_back(self.draft.cut(store).boxed_local());
            self.page_due = now + PAGE_GAP;
        }
        None
    }

    fn needs_head(&self) -> bool {
        let shared = self.run.shared;
        let is_unsure = self.is_behind() || shared.outbox.borrow().has_doubts();
        self.draft.has_more_to_show()
            || shared.confirms.any()
            || is_unsure && self.flights.is_empty()
    }

    fn send_head(&mut self, now: Time) -> Option<Time> {
        let in_flight: usize = self.flights.iter().map(|flight| flight.bytes).sum();
        let is_roomy = self.draft.appends && !self.run.client().is_network_busy();
        let most = if is_roomy { APPENDED_FLIGHT_BYTES } else { FLIGHT_BYTES };
        if !self.needs_head() || in_flight >= most {
            return None;
        } else if self.head_due > now + HEAD_GAP * (HEAD_BURST - 1) {
            return Some(now + (self.head_due - (now + HEAD_GAP * (HEAD_BURST - 1))));
        } else if !self.checks_hold(now) {
            return Some(now);
        }
        self.head_due = self.head_due.max(now) + HEAD_GAP;
        let confirms = self.run.shared.confirms.take();
        let was_idle = self.flights.is_empty() && now >= self.rest_due;
        let has_only_facts = (self.facts_from..self.draft.end()).contains(&self.open.first);
        if self.stage == Stage::Starting && self.has_yet_to_start(now) {
            // What it came for is yet to be written, so this head must not use up its turn.
        } else if has_only_facts && self.draft.would_show_all() {
            self.stage = Stage::Resting;
        } else if (was_idle || !matches!(self.stage, Stage::Working { .. }))
            && (self.draft.has_more_to_show() || confirms.any())
        {
            self.begin_work(now);
        }
        if was_idle {
            self.third_home_due = now + THIRD_HOME_GAP;
        }
        let is_for_all = now >= self.third_home_due;
        if is_for_all {
            self.third_home_due = now + THIRD_HOME_GAP;
        }
        let reach = match (self.is_lone(), is_for_all) {
            (true, _) => Reach::All,
            (_, true) => Reach::Glance,
            _ => Reach::Quorum,
        };
        let (run, (ballot, head, end)) = (self.run, self.next_head());
        let bytes = run.homes.bytes_to_send(&head);
        let accepted = async move {
            Ok(run.homes.accept(&run.client(), ballot, &head, reach).await?.boxed_local())
        };
        let (accepted, stage) = (accepted.boxed_local(), self.stage);
        self.flights.push_back(Flight { accepted, sent_at: now, end, bytes, stage, confirms });
        None
    }

    /// Whether a caller waits for the next head, and the third home would get that by itself a second later.
    /// It then costs nothing to ask all three, and the slowest delays nobody.
    fn is_lone(&self) -> bool {
        self.draft.has_awaited_to_show()
            && self.flights.is_empty()
            && self.run.homes.needs_no_backup()
            && self.run.owner.writes_seldom()
    }

    fn is_busy(&self) -> bool {
        let has_heads =
            !self.open.entries.is_empty() || !self.flights.is_empty() || self.needs_head();
        has_heads
            || self.run.shared.outbox.borrow().awaits_piece()
            || !self.pages.is_empty()
            || self.draft.can_cut(self.run.storer.window_bytes())
    }

    fn rest(&mut self, now: Time) -> Option<Time> {
        let is_needed = self.counted < self.owed
            || self.run.turns.borrow().is_awaited(now, self.bid, self.stage);
        let due =
            is_needed.then_some(self.rest_due).or(self.tidy_due).filter(|_| !self.is_busy())?;
        if now < due && !self.run.shared.finishes.any() {
            return Some(due);
        }
        self.run.turns.borrow_mut().stop_waiting();
        self.stage = Stage::Resting;
        let (run, (ballot, head, _)) = (self.run, self.next_head());
        let announced = async move { run.homes.announce(&run.client(), ballot, &head).await };
        (self.resting, self.third_home_due) = (Some(announced.boxed_local()), now + REST_AFTER);
        None
    }

    fn finish(&mut self, now: Time) -> Option<Time> {
        let finishes = &self.run.shared.finishes;
        let limit = self.run.homes.timeout() * FINISH_TIMEOUTS;
        let due = self.finish_due.take().unwrap_or(now + limit);
        if now >= due || self.resting.is_none() && !self.is_busy() {
            finishes.answer(&Ok(()));
        }
        self.finish_due = finishes.any().then_some(due);
        self.finish_due
    }

    fn next_head(&mut self) -> (Ballot, Text, u64) {
        (self.step, self.counted, self.tidy_due) = (self.step + 1, self.open.first, None);
        let (pages, tail) = self.draft.show();
        let end = tail.end();
        let head = Head { stage: self.stage, decided: self.open.first, pages, tail };
        let text = match &self.written {
            (last, last_pages, last_end) if self.draft.appends && *last_pages == pages => {
                last.extended(&head, (end - last_end) as usize)
            }
            _ => Text::whole(&head),
        };
        self.written = (text.clone(), pages, end);
        (self.bid.ballot(self.step), text, end)
    }

    /// A quorum has accepted this one of the flights.
    fn decide(&mut self, index: usize) -> Result<(), Stop> {
        let (run, Flight { end, stage, .. }) = (self.run, &self.flights[index]);
        let Open { first, entries } = &mut self.open;
        run.is_streaming.set(index + 1 < self.flights.len());
        run.fold(*first, entries.drain(..(end - *first) as usize))?;
        *first = *end;
        run.shared.led.notify_all();
        if *stage != Stage::Starting {
            run.turns.borrow_mut().stop_waiting();
        }
        run.turns.borrow_mut().hear(run.client().now());
        run.shared.outbox.borrow_mut().end_doubts();
        self.flights.drain(..=index).for_each(|flight| flight.confirms.answer(&Ok(())));
        self.rest_due = run.client().now() + REST_AFTER;
        Ok(())
    }
}

impl Drop for Term<'_> {
    fn drop(&mut self) {
        let shared = self.run.shared;
        shared.has_turn.set(false);
        shared.is_leading.set(false);
        shared.led.notify_all();
        shared.finishes.answer(&Ok(()));
        self.flights.iter().for_each(|flight| shared.confirms.add(&flight.confirms));
    }
}
