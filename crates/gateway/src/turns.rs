//! Subnets take turns, and so do the connections of each.

use std::collections::{HashMap, HashSet, VecDeque};

use thistle_protocol::Subnet;

use crate::connection::Id;

#[derive(Default)]
pub(crate) struct Turns {
    order: VecDeque<Subnet>,
    /// Subnets that sit out, and keep the order of their connections meanwhile.
    resting: Vec<Subnet>,
    waiting: HashMap<Subnet, VecDeque<Id>>,
    ids: HashSet<Id>,
}

impl Turns {
    /// Puts a connection in line, unless it is.
    pub fn push(&mut self, subnet: Subnet, id: Id) {
        if self.ids.insert(id) {
            let waiting = self.waiting.entry(subnet).or_default();
            self.order.extend(waiting.is_empty().then_some(subnet));
            waiting.push_back(id);
        }
    }

    pub fn next_subnet(&self) -> Option<Subnet> {
        self.order.front().copied()
    }

    pub fn pop(&mut self) -> Option<Id> {
        let subnet = self.order.pop_front()?;
        let waiting = self.waiting.get_mut(&subnet)?;
        let id = waiting.pop_front()?;
        if waiting.is_empty() {
            self.waiting.remove(&subnet);
        } else {
            self.order.push_back(subnet);
        }
        self.ids.take(&id)
    }

    /// Has the next subnet sit out until [`Self::wake`].
    pub fn rest(&mut self) {
        self.resting.extend(self.order.pop_front());
    }

    pub fn wake(&mut self) {
        self.order.extend(self.resting.drain(..));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_subnet_with_many_connections_gets_no_more_turns_than_one_with_few() {
        let (mut turns, subnet) = (Turns::default(), |n| Subnet::around([192, 0, 2, n].into()));
        for (number, id) in [(1, 1), (1, 2), (1, 2), (1, 3), (1, 4), (2, 8), (2, 9)] {
            turns.push(subnet(number), Id(id));
        }
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| turns.pop())), [1, 8, 2, 9, 3, 4].map(Id));
    }
}
