//! Ballots, and when a copy may bid. All of this is about fairness: any bid is safe.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_client::Ballot;
use thistle_protocol::Time;

use crate::format::Stage;

/// No clock takes a term beyond this, so the wildest one leaves 68 years of terms to count on.
const LAST_CLOCK_TERM: u64 = 1 << 31;
/// For so many terms, one that has won and is still starting is left alone. A far copy needs more than
/// one. This is also what a copy that dies just after it has won costs the others.
const STARTING_TERMS: u32 = 3;
const RANDOM_BITS: u32 = 46;
const TAG_BITS: u32 = 56;

/// The part of a ballot that lasts for one turn. No other bid's ballots lie between its steps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Bid {
    /// About the clock's second.
    term: u32,
    /// For how many terms the copy had waited.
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

    pub fn ballot(self, step: u32) -> Ballot {
        let middle = u64::from(self.rank) << TAG_BITS | self.tag;
        let nonce = middle << 32 | u64::from(step);
        Ballot { generation: self.term, round: (middle >> 32) as u32, nonce }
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

/// The highest bid that a copy has seen.
#[derive(Clone, Copy)]
struct Holder {
    bid: Bid,
    stage: Stage,
    /// When its term was first seen.
    seen_at: Time,
    is_own: bool,
}

pub(crate) struct Turns {
    holder: Option<Holder>,
    /// The term in which this copy began to wait, until it has written something.
    waits_since: Option<u32>,
}

impl Turns {
    pub fn new(now: Time, last_bid: Option<Bid>) -> Self {
        let own = |bid| Holder { bid, stage: Stage::Resting, seen_at: now, is_own: true };
        Self { holder: last_bid.map(own), waits_since: None }
    }

    pub fn see(&mut self, now: Time, bid: Bid, stage: Option<Stage>) {
        if self.holder.is_none_or(|holder| bid > holder.bid) {
            let same_term = self.holder.filter(|holder| holder.bid.term == bid.term);
            let seen_at = same_term.map_or(now, |holder| holder.seen_at);
            self.holder = Some(Holder { bid, stage: Stage::Starting, seen_at, is_own: false });
        }
        if let Some(holder) = self.holder.as_mut().filter(|holder| holder.bid == bid) {
            holder.stage = stage.unwrap_or(holder.stage);
        }
    }

    pub fn is_outbid(&self, bid: Bid) -> bool {
        self.holder.is_some_and(|holder| holder.bid > bid)
    }

    /// The copy has had its turn, or wants none.
    pub fn stop_waiting(&mut self) {
        self.waits_since = None;
    }

    /// A bid above all that were seen, if it is this copy's turn.
    pub fn bid(&mut self, now: Time, unix_ms: u64, random: u64) -> Option<Bid> {
        let term = self.term(now, unix_ms);
        let since = *self.waits_since.get_or_insert(term);
        let rank_in = |term: u32| u8::try_from(term.saturating_sub(since)).unwrap_or(u8::MAX);
        let mut bid = Bid { term, rank: rank_in(term), tag: (unix_ms % 1000) << RANDOM_BITS };
        if let Some(holder) = self.holder {
            let terms_owed = match holder.stage {
                Stage::Starting => STARTING_TERMS,
                Stage::Working => 1,
                Stage::Resting => 0,
            };
            let has_waited_longer = rank_in(holder.bid.term) > holder.bid.rank;
            if !holder.is_own && !has_waited_longer && term - holder.bid.term < terms_owed {
                return None;
            }
            bid = bid.max(holder.bid.successor());
        }
        bid.tag |= random >> (u64::BITS - RANDOM_BITS);
        self.see(now, bid, None);
        self.holder.iter_mut().for_each(|holder| holder.is_own = holder.bid == bid);
        Some(bid)
    }

    /// The clock's second, unless counting on from the holder's term gives more.
    fn term(&self, now: Time, unix_ms: u64) -> u32 {
        let count_on = |holder: Holder| {
            u64::from(holder.bid.term) + Duration::as_secs(&(now - holder.seen_at))
        };
        let term = (unix_ms / 1000).min(LAST_CLOCK_TERM).max(self.holder.map_or(0, count_on));
        u32::try_from(term).unwrap_or(u32::MAX)
    }
}
