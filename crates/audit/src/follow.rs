//! The audit that goes on, at a cost that goes with what is new.
//!
//! In each round every member tells what it has marked since the last. Fetches and single reads run beside
//! that, and then the new transactions are traced as far as their first judged ancestors.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeSet,
    convert::Infallible,
    fmt,
    time::Duration,
};

use futures_util::future::try_join;
use serde::Serialize;
use thistle_money::{Compact, OneTimeKey, TxId};
use thistle_overlay::{Roster, Seat};
use thistle_protocol::{limits::MAX_PAGE_ENTRIES, position_of};

use crate::{
    Audit, AuditVerdict, Error, Fault, Progress, Walker,
    census::{Answer, Census, news},
    chores::Chores,
    feeds::{Behind, Feeds},
    fetch::Fetch,
    health::some_of,
    listing::Reports,
    reader::READ_WINDOW,
    sightings::{MAX_OPEN_REPORTS, Sightings, worth_reading},
    sweep::Doubtful,
    walker::beside,
};

/// Rounds begin this far apart, or so that this many members are asked in a second.
const SHORTEST_ROUND: Duration = Duration::from_secs(2);
const MEMBERS_PER_S: u32 = 4000;
/// A member's turn ends after so many pages or so long, since a liar's log may have no end.
const MAX_PAGES: usize = 64;
const LONGEST_TURN: Duration = Duration::from_secs(5);
/// Agreed records that are fetched together, and how many such batches are under way.
const BATCH: usize = 256;
const BATCHES_AT_ONCE: usize = 128;
/// The last round is repeated while it leaves cells unverified: so often in all, and so often with nothing new.
const LAST_ROUNDS: usize = 20;
const IDLE_LAST_ROUNDS: usize = 3;

/// How a following audit stands after one round.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Round {
    /// A fault stays for good. Unverified cells are caught up on when they answer again.
    pub verdict: AuditVerdict,
    /// Rounds count from 1.
    pub round: u64,
    /// How long this one took.
    pub took_ms: u64,
    /// The network's live members.
    pub members: usize,
    /// The zones that had to be listed whole.
    pub zones_listed: usize,
    /// As in [`Audit`].
    pub faults: Vec<Fault>,
    /// As in [`Audit`].
    pub unverified: Vec<String>,
    /// What all rounds have added to the cache.
    pub this_run: Progress,
}

impl fmt::Display for Round {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.faults.iter().try_for_each(|fault| writeln!(formatter, "FAULT: {fault}"))?;
        match self.verdict {
            AuditVerdict::Sound => write!(formatter, "Sound"),
            AuditVerdict::Faulty => write!(formatter, "NOT SOUND"),
            AuditVerdict::Incomplete => {
                write!(formatter, "INCOMPLETE in the cells {}", some_of(&self.unverified, " "))
            }
        }?;
        let Progress { spends_read, transactions_checked, .. } = self.this_run;
        write!(
            formatter,
            ": {spends_read} spends read, {transactions_checked} transactions traced to genesis."
        )
    }
}

struct Follower<'a> {
    walker: &'a Walker,
    feeds: RefCell<Feeds>,
    sightings: RefCell<Sightings>,
    /// How many records members have told of in this round.
    told: Cell<usize>,
    /// Records that a majority has told of, until they make a batch.
    agreed: RefCell<Vec<Reports>>,
    fetches: Chores<Vec<Reports>>,
    /// Spends whose signatures are yet to be checked.
    fetched: RefCell<Vec<Compact>>,
    /// An undecided spend takes a whole time-out, which no round waits for.
    reads: Chores<Doubtful>,
    /// The reads that have failed, and those of them that are yet to be tried again.
    unread: RefCell<BTreeSet<Doubtful>>,
    retries: RefCell<BTreeSet<Doubtful>>,
}

impl Walker {
    /// Audits all that the cache lacks, and then what is new, with a call of `on_round` after each round.
    /// Once `is_ending`, it finishes with the report that [`Walker::audit`] would give.
    pub async fn follow(
        &self,
        mut on_round: impl FnMut(&Round),
        is_ending: impl Fn() -> bool,
    ) -> Result<Audit, Error> {
        let follower = Follower {
            walker: self,
            feeds: RefCell::default(),
            sightings: RefCell::default(),
            told: Cell::new(0),
            agreed: RefCell::default(),
            fetches: Chores::new(BATCHES_AT_ONCE),
            fetched: RefCell::default(),
            reads: Chores::new(READ_WINDOW),
            unread: RefCell::default(),
            retries: RefCell::default(),
        };
        let rounds = async {
            self.cache_mut().sift()?;
            let (mut census, mut last_rounds, mut idle) = (Census::new(&self.client), 0, 0);
            loop {
                let (start, is_last) = (self.client.now(), is_ending());
                let spends_before = self.progress().spends_read;
                let round = follower.round(&mut census, is_last).await?;
                on_round(&round);
                last_rounds += usize::from(is_last);
                idle += usize::from(is_last && round.this_run.spends_read == spends_before);
                let is_out_of_tries = last_rounds == LAST_ROUNDS || idle == IDLE_LAST_ROUNDS;
                if is_last && (round.unverified.is_empty() || is_out_of_tries) {
                    return self.conclude().await;
                } else if !is_ending() {
                    let paced = Duration::from_secs(round.members as u64) / MEMBERS_PER_S;
                    self.client.sleep_until(start + paced.max(SHORTEST_ROUND)).await;
                }
            }
        };
        self.run(false, beside(rounds, follower.do_chores())).await
    }
}

impl Follower<'_> {
    async fn round(&self, census: &mut Census, is_last: bool) -> Result<Round, Error> {
        let (walker, round) = (self.walker, self.feeds.borrow().round());
        let start = walker.client.now();
        walker.unverified.replace(Some(BTreeSet::new()));
        // Nothing is read in a zone once the round has given it up, as it will for these.
        let retries = self.retries.take().into_iter().chain(walker.missed_settles.take());
        retries.for_each(|doubtful| self.reads.add(doubtful));
        census.pace(self.told.take(), MAX_OPEN_REPORTS / 2);
        census.take(async |roster, seat| self.hear(roster, seat).await).await;

        let Behind { to_sweep, out_of_reach } = self.feeds.borrow().behind(census);
        out_of_reach.iter().for_each(|zone| walker.give_up_on(*zone));
        self.fetches.add(self.agreed.take());
        walker.sweep_slices(&to_sweep).await?;
        let failed = to_sweep.iter().filter(|zone| walker.touches_unverified(**zone));
        self.feeds.borrow_mut().end_round(census, failed.chain(&out_of_reach).copied());
        self.fetches.until_fewer_than(1).await;
        walker.admit(self.fetched.take())?;

        // The other members may tell of a record a round later, if it was marked between their turns.
        let open = self.sightings.borrow_mut().expire(round + u64::from(is_last));
        let (lone, dropped) = worth_reading(&census.roster, walker.news(open)?);
        for (member, record) in dropped.iter().flatten() {
            self.feeds.borrow_mut().note_dropped(&member.key, position_of(&record.address()));
        }
        let lone = lone.iter().map(|reports| (reports[0].1.key, reports[0].1.settles));
        lone.for_each(|doubtful| self.reads.add(doubtful));
        if is_last {
            self.reads.until_fewer_than(1).await;
        }
        walker.judge_new(is_last).await?;
        for (key, _) in self.unread.borrow().iter() {
            walker.give_up_on(walker.client.likely_zone(position_of(&key.address())));
        }

        let (faults, unverified) = (walker.faults(), walker.unverified_cells());
        Ok(Round {
            verdict: AuditVerdict::of(!faults.is_empty(), &unverified),
            round,
            took_ms: (walker.client.now() - start).as_millis() as u64,
            members: census.roster.live().len(),
            zones_listed: to_sweep.len(),
            faults,
            unverified,
            this_run: walker.progress(),
        })
    }

    /// Reads a member's log. It counts as working nowhere unless it has told all.
    async fn hear(&self, roster: &Roster, seat: Seat) -> Option<Answer> {
        let (client, round) = (&self.walker.client, self.feeds.borrow().round());
        let (mut pages, mut took) = (0, Duration::ZERO);
        loop {
            self.fetches.until_fewer_than(2 * BATCHES_AT_ONCE).await;
            let (start, after) = (client.now(), self.feeds.borrow().cursor(&seat.key));
            let page = news(client, roster, seat, after).await?;
            self.feeds.borrow_mut().note(seat.key, &page);
            let mut agreed = self.agreed.borrow_mut();
            for record in page.records.into_iter().flatten().take(MAX_PAGE_ENTRIES) {
                self.told.update(|count| count + 1);
                agreed.extend(self.sightings.borrow_mut().add(roster, round, seat.peer(), record));
                if agreed.len() == BATCH {
                    self.fetches.add(std::mem::take(&mut agreed));
                }
            }
            for member in self.sightings.borrow_mut().make_room() {
                self.feeds.borrow_mut().note_loss(&member);
            }
            (pages, took) = (pages + 1, took + (client.now() - start));
            if !page.has_more || pages == MAX_PAGES || took >= LONGEST_TURN {
                let sealed = if page.has_more { Vec::new() } else { page.sealed };
                return Some(Answer { level: page.level, sealed });
            }
        }
    }

    async fn do_chores(&self) -> Result<Infallible, Error> {
        let fetches = self.fetches.run(async |batch| self.fetch(batch).await);
        let reads = self.reads.run(async |(key, settles)| self.read(key, settles).await);
        Ok(try_join(fetches, reads).await?.0)
    }

    async fn fetch(&self, batch: Vec<Reports>) -> Result<(), Error> {
        let (walker, mut fetch) = (self.walker, Fetch::new(&self.walker.client));
        let mut doubtful = walker.absorb(walker.news(batch)?, &mut fetch)?;
        doubtful.extend(walker.fetch_all(&fetch, &self.fetched).await?);
        doubtful.into_iter().for_each(|doubtful| self.reads.add(doubtful));
        walker.judge_early().await
    }

    async fn read(&self, key: OneTimeKey, settles: Option<TxId>) -> Result<(), Error> {
        match self.walker.read_doubtful(key, settles).await {
            Ok(()) => {
                self.unread.borrow_mut().remove(&(key, settles));
                self.retries.borrow_mut().remove(&(key, settles));
            }
            Err(Error::Unavailable(_) | Error::Undecided(_)) => {
                self.unread.borrow_mut().insert((key, settles));
                self.retries.borrow_mut().insert((key, settles));
            }
            Err(error) => return Err(error),
        }
        Ok(())
    }
}
