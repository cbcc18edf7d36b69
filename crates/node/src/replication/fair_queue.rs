//! The bulk questions that wait for an answer. Each asker gets a like share of the work, however much it asks.

use std::collections::{BTreeMap, VecDeque};

use thistle_crypto::PublicKey;

const MAX_QUEUED_PER_PEER: usize = 160;
const MAX_QUEUED: usize = 512;

// One peer leaves room for others.
const _: () = assert!(MAX_QUEUED_PER_PEER < MAX_QUEUED);

pub(super) struct FairQueue<T> {
    /// Each asker's questions, and the work after which its next is due.
    lines: BTreeMap<PublicKey, (u64, VecDeque<T>)>,
    /// When the last answer was due. A new line starts here.
    work: u64,
    len: usize,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self { lines: BTreeMap::new(), work: 0, len: 0 }
    }
}

impl<T: PartialEq> FairQueue<T> {
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Takes `question`, unless it is there already or there is no room.
    pub fn push(&mut self, asker: PublicKey, question: T) {
        if self.len < MAX_QUEUED {
            let (_, line) = self.lines.entry(asker).or_insert((self.work, VecDeque::new()));
            if line.len() < MAX_QUEUED_PER_PEER && !line.contains(&question) {
                line.push_back(question);
                self.len += 1;
            }
        }
    }

    /// The oldest question of the asker that has had least. [`Self::charge`] must follow.
    pub fn pop(&mut self) -> Option<T> {
        let waiting = self.lines.values_mut().filter(|(_, line)| !line.is_empty());
        let (due, line) = waiting.min_by_key(|(due, _)| *due)?;
        (self.work, self.len) = (*due, self.len - 1);
        line.pop_front()
    }

    pub fn charge(&mut self, asker: &PublicKey, work: usize) {
        if let Some((due, _)) = self.lines.get_mut(asker) {
            *due += work as u64 + 1;
        }
        let is_idle = self.is_empty();
        self.lines.retain(|_, (due, line)| !line.is_empty() || *due > self.work && !is_idle);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_of_dear_questions_takes_half_of_the_work_from_one_who_asks_one_at_a_time() {
        let (mut queue, [flooder, modest]) =
            (FairQueue::default(), [1, 2].map(|it| PublicKey([it; 32])));
        let mut answered = BTreeMap::<_, usize>::new();
        for number in 0..1100 {
            queue.push(flooder, (flooder, number, 999));
            queue.push(modest, (modest, 0, 99));
            let (asker, _, work) = queue.pop().unwrap();
            queue.charge(&asker, work);
            *answered.entry(asker).or_default() += 1;
        }
        assert_eq!([answered[&flooder], answered[&modest]], [100, 1000]);
        assert!(queue.len <= MAX_QUEUED_PER_PEER + 1);
    }
}
