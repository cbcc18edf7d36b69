//! How far ahead each neighbour is asked for pages and chunks.
//!
//! Its stream sets the pace of the answers. Enough must be asked to keep that busy, but what waits
//! there could have come from another. Each neighbour is judged apart, so a slow or lying one slows only itself.

use std::collections::BTreeMap;
use std::time::Duration;

use thistle_crypto::PublicKey;
use thistle_protocol::Time;
use thistle_protocol::pace::back_off;

const FIRST_RESEND: Duration = Duration::from_millis(300);
const LAST_RESEND: Duration = Duration::from_secs(2);
/// A neighbour that was heard this lately is there, even if a full link has lost its pongs.
const HEARD_FOR: Duration = Duration::from_secs(8);
/// The work that may wait at a neighbour. It outlasts the repair of a few losses.
const AHEAD: Duration = Duration::from_secs(1);
const MOST_PAGES: usize = 64;
/// How long a question, or a neighbour with none, is remembered.
const MEMORY: Duration = Duration::from_secs(60);

#[derive(Default)]
struct Pipeline {
    /// When each open question was first asked.
    questions: BTreeMap<u64, Time>,
    used_at: Time,
    /// How many others were open then. Answers that come together must not look as if fewer were needed.
    used: usize,
    /// When the neighbour last asked or answered anything.
    heard_at: Time,
    /// When part of a long message last came by its stream.
    transfer_at: Option<Time>,
    quickest: Option<Duration>,
    /// When its last page was asked for, and what it took.
    page_asked_at: Time,
    page_time: Duration,
    /// How many pages may be on their way, beyond one.
    ahead: usize,
}

#[derive(Default)]
pub(crate) struct Pipelines(BTreeMap<PublicKey, Pipeline>);

impl Pipelines {
    pub fn asked(&mut self, now: Time, peer: PublicKey, id: u64) {
        let pipeline = self.0.entry(peer).or_default();
        pipeline.questions.entry(id).or_insert(now);
        (pipeline.used_at, pipeline.used) = (now, pipeline.questions.len() - 1);
    }

    pub fn heard(&mut self, now: Time, peer: &PublicKey) {
        if let Some(pipeline) = self.0.get_mut(peer) {
            pipeline.heard_at = now;
        }
    }

    pub fn note_transfer(&mut self, now: Time, peer: &PublicKey) {
        if let Some(pipeline) = self.0.get_mut(peer) {
            (pipeline.heard_at, pipeline.transfer_at) = (now, Some(now));
        }
    }

    /// Whether `peer` has lately asked or answered anything.
    pub fn is_heard(&self, now: Time, peer: &PublicKey) -> bool {
        self.0.get(peer).is_some_and(|pipeline| now - pipeline.heard_at < HEARD_FOR)
    }

    /// Whether an answer of `peer` that is overdue may just be waiting in its stream.
    pub fn is_transferring(&self, now: Time, peer: &PublicKey) -> bool {
        self.0.get(peer).and_then(|it| it.transfer_at).is_some_and(|at| now - at < LAST_RESEND)
    }

    /// Whether the stream is moving, and has brought no page that was asked for after `time`.
    pub fn is_still_at(&self, now: Time, peer: &PublicKey, time: Time) -> bool {
        let behind = self.0.get(peer).filter(|pipeline| pipeline.page_asked_at <= time);
        behind.and_then(|pipeline| pipeline.transfer_at).is_some_and(|at| now - at < FIRST_RESEND)
    }

    /// Takes any answer, awaited or not. `is_page` says that it is of a kind that is asked for ahead.
    pub fn answered(&mut self, now: Time, peer: &PublicKey, id: u64, is_page: bool) {
        let Some(pipeline) = self.0.get_mut(peer) else { return };
        let Some(asked_at) = pipeline.questions.remove(&id) else { return };
        let took = now - asked_at;
        let quickest = *pipeline.quickest.insert(pipeline.quickest.map_or(took, |it| it.min(took)));
        if is_page {
            let (ahead, used, open) = (pipeline.ahead, pipeline.used, pipeline.questions.len());
            let is_slow = took > quickest + AHEAD;
            pipeline.ahead = if is_slow { ahead.min(open) / 2 } else { ahead.min(2 * used) + 1 };
            (pipeline.page_asked_at, pipeline.page_time) = (asked_at, took);
        }
    }

    /// How many pages or chunks `peer` may be asked for at once.
    pub fn pages(&self, peer: &PublicKey) -> usize {
        self.0.get(peer).map_or(1, |pipeline| MOST_PAGES.min(1 + pipeline.ahead))
    }

    /// How long to wait for an answer to a question that has been sent `tries` times before.
    pub fn resend_after(&self, now: Time, peer: &PublicKey, tries: u32) -> Duration {
        let busy = self.0.get(peer).filter(|_| self.is_transferring(now, peer));
        let least = busy.map_or(Duration::ZERO, |pipeline| HEARD_FOR.min(pipeline.page_time * 2));
        back_off(FIRST_RESEND, tries, LAST_RESEND).max(least)
    }

    pub fn forget_old(&mut self, now: Time) {
        self.0.retain(|_, pipeline| {
            pipeline.questions.retain(|_, asked_at| now - *asked_at < MEMORY);
            now - pipeline.used_at < MEMORY
        });
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const PEER: PublicKey = PublicKey([1; 32]);
    const ROUND_TRIP: Duration = Duration::from_millis(80);
    const CHUNKS: u32 = 5000;

    struct Copied {
        took: Duration,
        slowest_answer: Duration,
        most_asked: usize,
    }

    /// Asks as far ahead as it may, of a neighbour whose link takes `each` to carry a chunk.
    fn copy(pipelines: &mut Pipelines, each: Duration) -> Copied {
        let (mut now, mut link_free_at, mut asked) = (Time(0), Time(0), VecDeque::new());
        let (mut ids, mut slowest_answer, mut most_asked) = (0..CHUNKS.into(), Duration::ZERO, 0);
        loop {
            for id in ids.by_ref().take(pipelines.pages(&PEER).saturating_sub(asked.len())) {
                pipelines.asked(now, PEER, id);
                link_free_at = link_free_at.max(now + ROUND_TRIP / 2) + each;
                asked.push_back((id, now, link_free_at + ROUND_TRIP / 2));
            }
            most_asked = most_asked.max(asked.len());
            let Some((id, asked_at, answered_at)) = asked.pop_front() else {
                return Copied { took: now - Time(0), slowest_answer, most_asked };
            };
            now = answered_at;
            slowest_answer = slowest_answer.max(now - asked_at);
            pipelines.answered(now, &PEER, id, true);
        }
    }

    #[test]
    fn it_fills_a_long_path_and_leaves_little_waiting_on_a_narrow_one() {
        let wide = copy(&mut Pipelines::default(), Duration::from_micros(400));
        assert_eq!(wide.most_asked, MOST_PAGES);
        // It doubles in each round trip until then.
        let round_trips = CHUNKS.div_ceil(MOST_PAGES as u32) + MOST_PAGES.ilog2() + 1;
        assert!(wide.took <= ROUND_TRIP * round_trips, "{:?}", wide.took);

        for each in [4, 40, 400].map(Duration::from_millis) {
            let Copied { took, slowest_answer, .. } = copy(&mut Pipelines::default(), each);
            assert!(took <= (each * CHUNKS).mul_f64(1.1), "the link of {each:?} idles: {took:?}");
            assert!(slowest_answer <= 3 * AHEAD, "{slowest_answer:?} on the link of {each:?}");
        }
    }

    #[test]
    fn it_doubles_also_if_all_answers_come_in_one_turn() {
        let mut pipelines = Pipelines::default();
        let round_trip = |number: u32| {
            let (now, ids) = (Time(0) + ROUND_TRIP * number, 0..pipelines.pages(&PEER) as u64);
            ids.clone().for_each(|id| pipelines.asked(now, PEER, id));
            ids.for_each(|id| pipelines.answered(now + ROUND_TRIP, &PEER, id, true));
            pipelines.pages(&PEER)
        };
        assert_eq!(Vec::from_iter((0..6).map(round_trip)), [2, 4, 8, 16, 32, MOST_PAGES]);
    }

    #[test]
    fn each_slow_page_halves_it_down_to_one_and_for_that_neighbour_alone() {
        let (mut pipelines, other) = (Pipelines::default(), PublicKey([2; 32]));
        for peer in [PEER, other] {
            (0..100).for_each(|id| pipelines.asked(Time(0), peer, id));
            (0..20).for_each(|id| pipelines.answered(Time(0) + ROUND_TRIP, &peer, id, true));
        }
        let sizes = (20..).zip([false, true, true, true, true, true, true]).map(|(id, is_page)| {
            pipelines.answered(Time(0) + 2 * AHEAD, &PEER, id, is_page);
            pipelines.pages(&PEER)
        });
        assert_eq!(Vec::from_iter(sizes), [21, 11, 6, 3, 2, 1, 1]);
        assert_eq!(pipelines.pages(&other), 21);
    }
}
