//! Keeps the members of a group working on the same requests.
//!
//! With a long backlog and only a window for each node, the fastest members run seconds ahead of
//! the fifth. They then hold thousands of spends that cannot be saved yet, and spend their time on
//! reminders and on copying those spends to the others. So a request queues for its group, and goes
//! to all members at once when a majority of them have room.

use std::collections::HashMap;
use std::future::poll_fn;
use std::pin::pin;
use std::rc::{Rc, Weak};

use futures_util::future::{Either, select};
use thistle_money::Address;
use thistle_overlay::{Group, GroupId};

use crate::lane::Lane;
use crate::pace::LONGEST_TIMEOUT;
use crate::sync::Semaphore;
use crate::{Client, Error};

/// The queues in which some request waits. Its first holds the one permit.
#[derive(Default)]
pub(crate) struct Gates {
    queues: HashMap<(GroupId, Lane), Weak<Semaphore>>,
    /// Cloned by each step of a payment that has lately begun to wait for a group that works.
    held_up: Rc<()>,
}

impl Gates {
    pub fn steps_held_up(&self) -> usize {
        Rc::strong_count(&self.held_up) - 1
    }

    fn find(&self, name: (GroupId, Lane)) -> Option<Rc<Semaphore>> {
        self.queues.get(&name).and_then(Weak::upgrade)
    }

    fn open(&mut self, name: (GroupId, Lane)) -> Rc<Semaphore> {
        if self.queues.len() == self.queues.capacity() {
            self.queues.retain(|_, gate| gate.strong_count() > 0);
            self.queues.reserve(self.queues.len());
        }
        let gate = Rc::new(Semaphore::new(1));
        self.queues.insert(name, Rc::downgrade(&gate));
        gate
    }
}

impl Client {
    /// Waits for a turn in `group`, for as long as a majority keeps answering others. Gives the
    /// group that `address` has by then.
    pub(crate) async fn await_turn(
        &self,
        address: Address,
        group: Group,
        lane: Lane,
    ) -> Result<Group, Error> {
        let (name, majority) = ((group.id(), lane), self.quorum().majority());
        let gate = self.shared.gates.borrow().find(name);
        if gate.is_none() && self.links().count_with_room(&group, lane) >= majority {
            return Ok(group);
        }
        let gate = gate.unwrap_or_else(|| self.shared.gates.borrow_mut().open(name));
        let start = self.now();
        let mut turn = pin!(async {
            let _first = gate.acquire().await;
            poll_fn(|context| self.links().poll_room(&group, lane, majority, context)).await;
        });
        let heard_at = || self.links().heard_at(&group, lane, majority);
        let deadline = || heard_at().max(start) + self.patience;
        // A stalled or very slow group must not keep back the payments that go elsewhere.
        let counts =
            matches!(lane, Lane::Store | Lane::Write) && start - heard_at() < LONGEST_TIMEOUT;
        let mut held_up = counts.then(|| Rc::clone(&self.shared.gates.borrow().held_up));
        let mut alarm = deadline().min(start + LONGEST_TIMEOUT);
        while let Either::Right(_) = select(&mut turn, self.sleep_until(alarm)).await {
            drop(held_up.take());
            alarm = deadline();
            if self.now() >= deadline() {
                return Err(Error::Unavailable);
            }
        }
        self.find_group(address).await
    }
}
