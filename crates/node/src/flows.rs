//! How much may be asked of each neighbour at once, and how long its large answers take.
//!
//! A repeated question is answered in full, so one that is repeated while its answer stands in a
//! queue lengthens that queue. Each neighbour is judged apart, so a slow or lying one slows only itself.

use std::collections::BTreeMap;
use std::time::Duration;

use thistle_crypto::PublicKey;
use thistle_protocol::Time;
use thistle_protocol::pace::{LARGE_BYTES, SLOW, back_off};

const FIRST_RESEND: Duration = Duration::from_millis(300);
const LAST_RESEND: Duration = Duration::from_secs(2);
/// The transport keeps the fragments of an answer for 15 s, so that a repeat can complete them.
const LONGEST_PAUSE: Duration = Duration::from_secs(12);
const LONGEST_LAG: Duration = Duration::from_secs(8);
/// A lag that no large answer has confirmed for this many times its length is over.
const LAGS_REMEMBERED: u32 = 4;
/// Nothing is known of a path before its first page, so that is waited for as if it had been lost twice.
const FIRST_PAGE_TRIES: u32 = 2;
const MOST_PAGES: usize = 64;
/// How long a question, or a neighbour with none, is remembered.
const MEMORY: Duration = Duration::from_secs(30);

struct Question {
    first_sent_at: Time,
    sent_at: Time,
    answered_at: Option<Time>,
    /// How long it has waited in vain although the neighbour was heard.
    unheeded: Duration,
}

struct Flow {
    questions: BTreeMap<u64, Question>,
    used_at: Time,
    /// When the neighbour last asked or answered anything.
    heard_at: Time,
    /// What large answers have lately taken, and when the last came.
    lag: (Duration, Time),
    quickest: Duration,
    /// How many pages may be on their way, once one has come.
    pages: Option<usize>,
}

impl Default for Flow {
    fn default() -> Self {
        let (questions, used_at, heard_at, lag, pages) = Default::default();
        Self { questions, used_at, heard_at, lag, quickest: Duration::MAX, pages }
    }
}

impl Flow {
    fn lag(&self, now: Time) -> Duration {
        let (lag, seen_at) = self.lag;
        if now - seen_at > lag * LAGS_REMEMBERED { Duration::ZERO } else { lag }
    }
}

#[derive(Default)]
pub(crate) struct Flows(BTreeMap<PublicKey, Flow>);

impl Flows {
    pub fn asked(&mut self, now: Time, peer: PublicKey, id: u64) {
        let flow = self.0.entry(peer).or_default();
        let (answered_at, unheeded) = Default::default();
        let new = Question { first_sent_at: now, sent_at: now, answered_at, unheeded };
        let question = flow.questions.entry(id).or_insert(new);
        if flow.heard_at > question.sent_at {
            question.unheeded += now - question.sent_at;
        }
        (question.sent_at, flow.used_at) = (now, now);
    }

    pub fn heard(&mut self, now: Time, peer: &PublicKey) {
        if let Some(flow) = self.0.get_mut(peer) {
            flow.heard_at = now;
        }
    }

    /// Whether `peer` has lately asked or answered anything.
    pub fn is_heard(&self, now: Time, peer: &PublicKey) -> bool {
        self.0.get(peer).is_some_and(|flow| now - flow.heard_at < LONGEST_LAG)
    }

    /// The least pause before question `id` is repeated. A neighbour that is heard probably answers
    /// each repeat, into a full link. One that is dead or cut off costs nothing, so it is asked as often as before.
    pub fn least_pause(&self, peer: &PublicKey, id: u64) -> Duration {
        let question = self.0.get(peer).and_then(|flow| flow.questions.get(&id));
        question.map_or(Duration::ZERO, |question| question.unheeded.min(LONGEST_PAUSE))
    }

    /// Takes any answer, awaited or not. `is_page` says that it is of a kind that scans ask for.
    pub fn answered(&mut self, now: Time, peer: &PublicKey, id: u64, bytes: usize, is_page: bool) {
        let Some(flow) = self.0.get_mut(peer) else { return };
        let Some(question) = flow.questions.get_mut(&id) else { return };
        let (waited, earlier) = (now - question.first_sent_at, question.answered_at.replace(now));
        let took = match earlier {
            // So the first send was not lost, but slow.
            Some(answered_at) => answered_at - question.first_sent_at,
            None => now - question.sent_at,
        };
        let is_repeated = question.sent_at > question.first_sent_at;
        if !is_repeated || earlier.is_some() {
            flow.questions.remove(&id);
        }
        if bytes >= LARGE_BYTES {
            let (before, took) = (flow.lag(now), took.min(LONGEST_LAG));
            // The answer to a repeated question may have taken longer than it seems.
            flow.lag = (took.max(if is_repeated { before } else { (before + took) / 2 }), now);
        }
        flow.quickest = flow.quickest.min(waited);
        if is_page && earlier.is_none() {
            let (pages, is_slow) = (flow.pages.unwrap_or(1), waited > flow.quickest + SLOW);
            // Room that was not used has not been shown to be there.
            let used = 1 + flow.questions.values().filter(|it| it.answered_at.is_none()).count();
            let pages = if is_slow { pages.min(used) / 2 } else { (pages + 1).min(2 * used) };
            flow.pages = Some(pages.clamp(1, MOST_PAGES));
        }
    }

    /// How many scans of `peer` may have a page under way.
    pub fn pages(&self, peer: &PublicKey) -> usize {
        self.0.get(peer).and_then(|flow| flow.pages).unwrap_or(1)
    }

    /// The longest that a large answer of `peer` takes without having stood in a queue.
    pub fn promptly(&self, peer: &PublicKey) -> Duration {
        self.0.get(peer).map_or(Duration::MAX, |flow| flow.quickest.saturating_add(SLOW))
    }

    /// How long to wait for an answer to a question that has been sent `tries` times before.
    pub fn resend_after(&self, now: Time, peer: &PublicKey, tries: u32) -> Duration {
        let lag = self.0.get(peer).map_or(Duration::ZERO, |flow| flow.lag(now));
        back_off(FIRST_RESEND, tries, LAST_RESEND).max(lag * 2)
    }

    /// The same, for a question whose answer may be a whole page or chunk.
    pub fn resend_page_after(&self, now: Time, peer: &PublicKey, tries: u32) -> Duration {
        let is_known = self.0.get(peer).is_some_and(|flow| flow.pages.is_some());
        self.resend_after(now, peer, if is_known { tries } else { tries.max(FIRST_PAGE_TRIES) })
    }

    pub fn forget_old(&mut self, now: Time) {
        self.0.retain(|_, flow| {
            flow.questions.retain(|_, question| now - question.sent_at < MEMORY);
            now - flow.used_at < MEMORY
        });
    }
}
