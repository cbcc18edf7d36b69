//! Keeps a seat out for hours once it has [equivocated](super::equivocation).
//!
//! A return takes `2f+1` of its jury, in which the seat itself still counts, so `f+2` jurors who remember are enough.
//! The roster says nothing of a ban, and so jurors who disagree about one still agree on every fact.
//! It ends by itself, since a disk that went back unseen equivocates too.

use std::collections::BTreeMap;
use std::time::Duration;

use thistle_crypto::PublicKey;
use thistle_overlay::{Roster, Stage};
use thistle_protocol::Time;
use thistle_store::{Store, StoreError, StoreExt};

use crate::tables;

/// In a longer time, churn would bring in enough jurors who have seen no proof.
pub const TERM: Duration = Duration::from_secs(6 * 3600);
/// What is left of a ban is stored in these steps, so a restart lengthens it by at most one.
const STEP: Duration = Duration::from_secs(300);
/// A node sits in about `3f+1` juries.
const MAX_BANS: usize = 64;
/// The row beside the count of trials.
const ROW: &[u8] = b"bans";

/// The bans of this node's own seat, and of those that it judges.
#[derive(Default)]
pub struct Bans {
    term: Duration,
    /// With the left stage of the incarnation that equivocated.
    ends: BTreeMap<PublicKey, (Stage, Time)>,
    /// The steps that were left of each. Time in which the node is down counts for nothing.
    saved: Vec<(PublicKey, Stage, u32)>,
}

impl Bans {
    pub fn load(store: &dyn Store, now: Time, term: Duration) -> Result<Self, StoreError> {
        let saved: Vec<_> = store.load(tables::TRIALS, ROW)?.unwrap_or_default();
        let end =
            |&(key, stage, steps): &(_, _, u32)| (key, (stage, now + (STEP * steps).min(term)));
        Ok(Self { term, ends: saved.iter().map(end).collect(), saved })
    }

    pub fn begin(&mut self, now: Time, key: PublicKey, stage: Stage) {
        if self.ends.len() < MAX_BANS {
            self.ends.insert(key, (stage.left(), now + self.term));
        }
    }

    /// For how much longer `key` must stay out. A fleet of one group has no member to spare, and bans nobody.
    /// A seat that has come back all the same is free.
    pub fn left(&self, now: Time, roster: &Roster, key: &PublicKey) -> Option<Duration> {
        let (stage, end) = self.ends.get(key).filter(|(_, end)| now < *end)?;
        let is_culprit = roster.get(key).is_some_and(|seat| seat.stage.left() == *stage);
        (is_culprit && roster.live().len() > roster.quorum().size()).then(|| *end - now)
    }

    /// Returns whether a ban has ended.
    pub fn expire(&mut self, now: Time) -> bool {
        self.ends.extract_if(.., |_, (_, end)| now >= *end).count() > 0
    }

    pub fn save(&mut self, now: Time, store: &mut dyn Store) {
        let steps = |end: Time| (end.max(now) - now).as_secs().div_ceil(STEP.as_secs()) as u32;
        let left =
            Vec::from_iter(self.ends.iter().map(|(key, (stage, end))| (*key, *stage, steps(*end))));
        if left != self.saved {
            store.save(tables::TRIALS, ROW, &left);
            self.saved = left;
        }
    }
}
