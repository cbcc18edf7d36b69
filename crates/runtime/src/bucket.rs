//! The waiting datagrams of a few subnets, whose source ports take turns.

use std::collections::VecDeque;

/// Ports are hashed into this many queues.
const QUEUES: usize = u64::BITS as usize;
/// The room that an empty queue keeps.
const KEPT_ITEMS: usize = 4;

pub(crate) struct Bucket<T> {
    /// Made at first use, since most processes use few buckets.
    queues: Vec<VecDeque<T>>,
    /// A bit for each queue that is not empty.
    busy: u64,
    next: u32,
    len: usize,
}

impl<T> Bucket<T> {
    pub fn new() -> Self {
        Self { queues: Vec::new(), busy: 0, next: 0, len: 0 }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn push(&mut self, port_hash: u64, item: T) {
        let index = port_hash as usize % QUEUES;
        self.queues.resize_with(QUEUES, VecDeque::new);
        self.queues[index].push_back(item);
        self.busy |= 1 << index;
        self.len += 1;
    }

    /// The oldest of the port whose turn it is.
    pub fn pop_in_turn(&mut self) -> Option<T> {
        let index = (self.next + self.busy.rotate_right(self.next).trailing_zeros()) % u64::BITS;
        self.next = (index + 1) % u64::BITS;
        self.pop(index as usize)
    }

    /// The oldest of the port that has most.
    pub fn pop_excess(&mut self) -> Option<T> {
        self.pop((0..self.queues.len()).max_by_key(|&index| self.queues[index].len())?)
    }

    fn pop(&mut self, index: usize) -> Option<T> {
        let queue = self.queues.get_mut(index)?;
        let item = queue.pop_front()?;
        self.len -= 1;
        if queue.is_empty() {
            queue.shrink_to(KEPT_ITEMS);
            self.busy &= !(1 << index);
        }
        Some(item)
    }
}
