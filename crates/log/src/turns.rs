//! Ballots, and when a copy may bid. All of this is about fairness: any bid is safe.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_client::Ballot;
use thistle_protocol::Time;
use thistle_protocol::pace::LONGEST_TIMEOUT;

use crate::format::Stage;

/// No clock takes a term beyond this, so the wildest one leaves 68 years of terms to count on.
const LAST_CLOCK_TERM: u64 = 1 << 31;
/// For so many terms, one that has won and is still starting is left alone. A far copy needs more than
/// one. This is also what a copy that dies just after it has won costs the others.
const STARTING_TERMS: u32 = 3;
/// A winner needs so many round trips until others see its work, if it must first have the adopted head decided.
const STARTING_ROUND_TRIPS: u32 = 3;
/// A copy that has heard nothing for this long, beyond a round trip, cannot tell when a bid was made.
const WATCHING_GAP: Duration = Duration::from_secs(1);
/// A winner's link works if its first head is seen within those, or within this.
const PROMPT: Duration = Duration::from_millis(200);
/// The rank that a copy on a sound link gains for each term that it waits.
const FULL_WEIGHT: u32 = 8;
const RANDOM_BITS: u32 = 46;
/// An advance has fewer, so that it is nearly always below the ordinary bid that follows it.
const ADVANCE_BITS: u32 = 36;
const TAG_BITS: u32 = 56;

/// The part of a ballot that lasts for one turn. No other bid's ballots lie between its steps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Bid {
    /// About the clock's second.
    term: u32,
    /// For how long the copy had waited: see [`rank`]. It is 0 if the copy had nothing to write either.
    rank: u8,
    /// The clock's millisecond, and then random bits, so that no two runs share a bid.
    tag: u64,
}

impl Bid {
    pub fn of(ballot: Ballot) -> Self {
        let middle = u64::from(ballot.round) << 32 | ballot.nonce >> 32;
        let tag = middle & ((1 << TAG_BITS) - 1);
        Self { term: ballot.generation, rank: (middle >> TAG_BITS) as u8, tag }
    }

    pub fn is_early(self) -> bool {
        self.rank == 0
    }

    pub fn ballot(self, step: u32) -> Ballot {
        let middle = u64::from(self.rank) << TAG_BITS | self.tag;
        let nonce = middle << 32 | u64::from(step);
        Ballot { generation: self.term, round: (middle >> 32) as u32, nonce }
    }

    /// About the lowest bid above this one, so that it takes the turn from no other copy.
    pub fn barely_above(self, random: u64) -> Self {
        let next = self.successor();
        Self { tag: next.tag | random >> (u64::BITS - ADVANCE_BITS), ..next }
    }

    /// The next bid, but for the random bits. Quick runs must not drive the term ahead of the clocks.
    fn successor(self) -> Self {
        match (self.tag >> RANDOM_BITS) + 1 {
            next if next >> (TAG_BITS - RANDOM_BITS) == 0 => {
                Self { tag: next << RANDOM_BITS, ..self }
            }
            _ => Self { term: self.term.saturating_add(1), rank: 0, tag: 0 },
        }
    }
}

/// How long a copy's homes take to answer.
#[derive(Clone, Copy, Default)]
pub(crate) struct Pace {
    /// Like the next, it is zero until one has answered.
    pub quickest: Duration,
    pub usual: Duration,
    /// It is endless until a quorum has.
    pub timeout: Duration,
}

impl Pace {
    /// Whether the usual answer takes a resend.
    fn is_lossy(self) -> bool {
        self.usual > self.quickest * 2 + Duration::from_millis(60)
    }

    /// Whether answers seldom meet a queue or a loss. The timeout may yet be long, for a far copy or for want of samples.
    pub fn is_steady(self) -> bool {
        self.usual < Duration::from_secs(1).min(self.quickest * 5 / 4)
            && self.timeout < LONGEST_TIMEOUT
    }
}

/// Each whole second of its timeout halves what a copy gains for the terms that it has `waited`. Such a copy uses up
/// its starting terms, and if all gained alike, a sound one would sit out those of every lossy one in a row.
fn rank(waited: u32, pace: Pace) -> u8 {
    let timeout = if pace.is_steady() { Duration::ZERO } else { pace.timeout };
    let halvings = timeout.as_secs().min(FULL_WEIGHT.ilog2().into());
    u8::try_from(waited.saturating_mul(FULL_WEIGHT >> halvings))
        .unwrap_or(u8::MAX)
        .saturating_add(1)
}

/// The highest bid that a copy has seen.
#[derive(Clone, Copy)]
struct Holder {
    bid: Bid,
    stage: Stage,
    is_own: bool,
    /// When this copy saw it appear, if it was watching.
    appeared_at: Option<Time>,
    /// A head followed soon after.
    is_prompt: bool,
}

impl Holder {
    /// A bid may bear a term that is long over, so one that was seen to appear has its time from then.
    /// A lossy copy sees bids late, so its count would begin late too.
    fn has_time_to_start(&self, now: Time, pace: Pace) -> bool {
        let most = Duration::from_secs(STARTING_TERMS.into());
        let time = if self.is_prompt { most } else { most.min(pace.usual * STARTING_ROUND_TRIPS) };
        !pace.is_lossy()
            && self.stage == Stage::Starting
            && self.appeared_at.is_some_and(|it| now < it + time)
    }
}

/// The latest term that a holder has shown, by its bid or its head.
#[derive(Clone, Copy)]
struct Shown {
    term: u32,
    seen_at: Time,
}

pub(crate) struct Turns {
    /// The wall clock is read once, so that one that steps or races cannot cut others' turns short.
    started: (Time, u64),
    holder: Option<Holder>,
    shown: Option<Shown>,
    /// The term in which this copy began to wait, until it has written something or had time to.
    waits_since: Option<u32>,
    /// The term in which it made its last bid. One that follows a claim may bear the term before.
    last_bid_in: u32,
    /// Its last bid took the turn from a copy that had only just won it, or came after a wait.
    is_contested: bool,
    /// Until when a new bid would be news that has only just come about.
    watching_until: Time,
    pace: Pace,
}

impl Turns {
    pub fn new(now: Time, unix_ms: u64, last_bid: Option<Bid>) -> Self {
        let own = |bid| Holder {
            bid,
            stage: Stage::Resting,
            is_own: true,
            appeared_at: None,
            is_prompt: false,
        };
        let shown = last_bid.map(|bid| Shown { term: bid.term, seen_at: now });
        let (started, holder) = ((now, unix_ms), last_bid.map(own));
        let last_bid_in = last_bid.map_or(0, |bid| bid.term);
        Self {
            started,
            holder,
            shown,
            waits_since: None,
            last_bid_in,
            is_contested: false,
            watching_until: Time(0),
            pace: Pace::default(),
        }
    }

    pub fn see(&mut self, now: Time, bid: Bid, stage: Option<Stage>) {
        if self.holder.is_none_or(|holder| bid > holder.bid) {
            self.end_wasted_turn(self.term(now).max(bid.term));
            self.see_term(now, bid.term);
            let appeared_at = (now < self.watching_until).then_some(now);
            self.holder = Some(Holder {
                bid,
                stage: Stage::Starting,
                is_own: false,
                appeared_at,
                is_prompt: false,
            });
        }
        self.hear(now);
        if let Some(holder) = self.holder.as_mut().filter(|holder| holder.bid == bid) {
            let soon = PROMPT.max(self.pace.usual * STARTING_ROUND_TRIPS);
            holder.is_prompt |=
                stage.is_some() && holder.appeared_at.is_some_and(|it| now < it + soon);
            holder.stage = stage.unwrap_or(holder.stage);
        }
        // A bid may be far older than its head. One that counted on from it would look stale to the leader.
        if let Some(Stage::Working { next_term }) = stage
            && next_term.saturating_sub(1) > self.term(now)
        {
            self.see_term(now, next_term - 1);
        }
    }

    /// The homes have answered, and no bid is higher than those that were seen.
    pub fn hear(&mut self, now: Time) {
        self.watching_until = now + WATCHING_GAP + self.pace.usual;
    }

    fn see_term(&mut self, now: Time, term: u32) {
        // A leap is a difference of clocks, and no time that was waited.
        let leap = term.saturating_sub(self.term(now));
        if leap > STARTING_TERMS {
            self.waits_since = self.waits_since.map(|since| since + leap);
        }
        self.shown = self.shown.filter(|it| it.term >= term).or(Some(Shown { term, seen_at: now }));
    }

    /// The copy has not sent `bid`, since it had already `won` with another, which it gets back.
    pub fn replace(&mut self, bid: Bid, won: Bid) -> Bid {
        self.holder.iter_mut().filter(|it| it.bid == bid).for_each(|it| it.bid = won);
        won
    }

    pub fn is_contested(&self) -> bool {
        self.is_contested
    }

    pub fn is_held_by_another(&self) -> bool {
        self.holder.is_some_and(|holder| !holder.is_own)
    }

    pub fn is_outbid(&self, bid: Bid) -> bool {
        self.holder.is_some_and(|holder| holder.bid > bid)
    }

    /// The stage of a turn whose first own entries go out now. One that `may_not_rest` claims no time
    /// unless it is contested, since others would wait that out.
    pub fn working(&self, now: Time, bid: Bid, may_not_rest: bool) -> Stage {
        let claimed = u32::from(self.is_contested || !may_not_rest);
        // Rivals are to bid in the term in which they hear of it. Their waits could not be told apart in an earlier one.
        let now = if self.is_contested { now + self.pace.quickest } else { now };
        Stage::Working { next_term: self.term(now).max(bid.term.saturating_add(claimed)) }
    }

    /// Whether other copies wait for this one, which has made `bid` and shown `stage`.
    pub fn is_awaited(&self, now: Time, bid: Bid, stage: Stage) -> bool {
        match stage {
            Stage::Starting => !bid.is_early(),
            Stage::Working { next_term } => self.term(now) < next_term,
            Stage::Resting => false,
        }
    }

    /// The copy has had its turn, or wants none.
    pub fn stop_waiting(&mut self) {
        self.waits_since = None;
    }

    /// A copy that had its time to start and wrote nothing waits anew. Otherwise two on bad links would
    /// outrank all others for ever, and pass the turn between them.
    fn end_wasted_turn(&mut self, term: u32) {
        let has_had_time = term.saturating_sub(self.last_bid_in) >= STARTING_TERMS;
        if has_had_time && self.holder.is_some_and(|holder| holder.is_own) {
            self.stop_waiting();
        }
    }

    /// A bid above all that were seen, if it is this copy's turn.
    pub fn bid(&mut self, now: Time, pace: Pace, has_work: bool, random: u64) -> Option<Bid> {
        let term = self.term(now);
        self.pace = pace;
        self.end_wasted_turn(term);
        let since = *self.waits_since.get_or_insert(term);
        let rank_in = |term: u32| match term.saturating_sub(since) {
            0 if !has_work => 0,
            waited => rank(waited, pace),
        };
        let tag = (self.unix_ms(now) % 1000) << RANDOM_BITS;
        let bid_in = |term| Bid { term, rank: rank_in(term), tag };
        let mut bid = bid_in(term);
        if let Some(holder) = self.holder {
            let latest = holder.bid.term.saturating_add(STARTING_TERMS);
            let free_from = match holder.stage {
                _ if holder.is_own || rank_in(holder.bid.term) > holder.bid.rank => 0,
                _ if !holder.bid.is_early() && holder.has_time_to_start(now, pace) => return None,
                Stage::Starting => latest,
                Stage::Working { next_term } => next_term.min(latest),
                Stage::Resting => 0,
            };
            if term.checked_sub(free_from)? == 1 && matches!(holder.stage, Stage::Working { .. }) {
                bid = bid_in(free_from);
            }
            bid = bid.max(holder.bid.successor());
        }
        let is_rival = |it: Holder| {
            !it.is_own && it.stage != Stage::Resting && term.saturating_sub(it.bid.term) <= 1
        };
        self.is_contested = term > since || self.holder.is_some_and(is_rival);
        bid.tag |= random >> (u64::BITS - RANDOM_BITS);
        self.see(now, bid, None);
        self.last_bid_in = term.max(bid.term);
        self.holder.iter_mut().for_each(|holder| holder.is_own = holder.bid == bid);
        Some(bid)
    }

    fn unix_ms(&self, now: Time) -> u64 {
        self.started.1.saturating_add((now - self.started.0).as_millis() as u64)
    }

    /// The clock's second, unless counting on from the latest term that was shown gives more.
    fn term(&self, now: Time) -> u32 {
        let count_on = |holder: Shown| u64::from(holder.term) + (now - holder.seen_at).as_secs();
        let term = (self.unix_ms(now) / 1000).min(LAST_CLOCK_TERM);
        let term = term.max(self.shown.map_or(0, count_on));
        u32::try_from(term).unwrap_or(u32::MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Cursor;

    const BID: Bid = Bid { term: 0x0102_0304, rank: 5, tag: 0x06_0708_090a_0b0c };

    #[test]
    fn ballots_and_cursors_are_pinned() {
        let ballot =
            Ballot { generation: 0x0102_0304, round: 0x0506_0708, nonce: 0x090a_0b0c_0d0e_0f10 };
        assert_eq!((BID.ballot(0x0d0e_0f10), Bid::of(ballot)), (ballot, BID));
        let cursor = borsh::to_vec(&Cursor { last_bid: Some(BID), ..Cursor::default() }).unwrap();
        assert_eq!(hex::encode(cursor), "00".repeat(40) + "0104030201050c0b0a0908070600");
    }

    #[test]
    fn copies_that_win_and_never_write_keep_the_turn_only_once_each() {
        let mut copies = [(); 3].map(|()| Turns::new(Time(0), 0, None));
        let (mut holder, mut winners) = (None, Vec::new());
        for tick in 0..300 {
            let now = Time(0) + std::time::Duration::from_millis(100 * tick);
            for number in (0..3).filter(|number| tick >= 10 * *number as u64) {
                if holder != Some(number)
                    && let Some(bid) = copies[number].bid(
                        now,
                        Pace { timeout: Duration::MAX, ..Pace::default() },
                        true,
                        tick,
                    )
                {
                    copies.iter_mut().for_each(|copy| copy.see(now, bid, None));
                    holder = Some(number);
                }
            }
            winners.extend(holder.filter(|it| winners.last() != Some(it)));
        }
        assert_eq!(winners, [0, 1, 2, 0, 1, 2, 0, 1, 2, 0]);
    }

    #[test]
    fn a_bid_that_bears_an_earlier_term_wastes_its_turn_no_sooner() {
        let at = |ms| Time(0) + Duration::from_millis(ms);
        let rival = |term| Bid { term, rank: u8::MAX, tag: 0 };
        for (outbid_in, waited) in [(4, 7), (5, 3)] {
            let mut copy = Turns::new(at(0), 0, None);
            copy.see(at(0), rival(0), Some(Stage::Working { next_term: 1 }));
            assert_eq!(copy.bid(at(0), Pace::default(), true, 0), None);
            assert_eq!(copy.bid(at(2900), Pace::default(), true, 0).unwrap().term, 1);
            let outbid_at = u64::from(outbid_in) * 1000;
            copy.see(at(outbid_at), rival(outbid_in), None);
            assert_eq!(copy.bid(at(outbid_at), Pace::default(), true, 0), None);
            let next = copy.bid(at(outbid_at + 3000), Pace::default(), true, 0).unwrap();
            assert_eq!(next.rank, rank(waited, Pace::default()));
        }
    }

    #[test]
    fn a_bid_exceeds_the_last_one_at_every_edge() {
        let tags = [0, (1 << RANDOM_BITS) - 1, 999 << RANDOM_BITS, (1 << TAG_BITS) - 1];
        for term in [0, LAST_CLOCK_TERM as u32, u32::MAX - 1] {
            for (rank, tag) in [0, u8::MAX].into_iter().flat_map(|rank| tags.map(|tag| (rank, tag)))
            {
                for (unix_ms, random) in [(0, 0), (u64::MAX, u64::MAX)] {
                    let last = Bid { term, rank, tag };
                    let bid = Turns::new(Time(0), unix_ms, Some(last))
                        .bid(Time(0), Pace::default(), true, random)
                        .unwrap();
                    assert!(bid.ballot(0) > last.ballot(u32::MAX) && Bid::of(bid.ballot(0)) == bid);
                    assert!(bid.term <= (term + 1).max(LAST_CLOCK_TERM as u32));
                }
            }
        }
    }
}
