//! Replies on their way from the links to an operation.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

use thistle_overlay::GroupId;
use thistle_protocol::Reply;

use crate::Rank;

/// What one call may have unread. Only a flood comes near it, and that leaves the other members their room.
const UNREAD_BYTES: usize = 4 << 20;

pub(crate) struct Delivery {
    pub call: u64,
    pub group: GroupId,
    pub reply: Reply,
}

#[derive(Default)]
struct Unread {
    replies: VecDeque<(Delivery, usize)>,
    bytes_by_call: BTreeMap<u64, usize>,
    waker: Option<Waker>,
    rank: Rank,
}

/// Where the replies to one operation's calls wait for it.
#[derive(Clone, Default)]
pub(crate) struct Mailbox(Rc<RefCell<Unread>>);

impl Mailbox {
    /// That of the operation.
    pub fn rank(&self) -> Rank {
        self.0.borrow().rank
    }

    pub fn set_rank(&self, rank: Rank) {
        self.0.borrow_mut().rank = rank;
    }

    pub fn deliver(&self, delivery: Delivery) {
        let Unread { replies, bytes_by_call, waker, .. } = &mut *self.0.borrow_mut();
        let bytes = size_of::<Delivery>() + borsh::object_length(&delivery.reply).unwrap_or(0);
        let held = bytes_by_call.entry(delivery.call).or_default();
        if *held + bytes <= UNREAD_BYTES {
            *held += bytes;
            replies.push_back((delivery, bytes));
        }
        if let Some(waker) = waker.take() {
            waker.wake();
        }
    }

    pub fn poll(&self, context: &Context<'_>) -> Poll<Delivery> {
        let Unread { replies, bytes_by_call, waker, .. } = &mut *self.0.borrow_mut();
        let Some((delivery, bytes)) = replies.pop_front() else {
            bytes_by_call.clear();
            *waker = Some(context.waker().clone());
            return Poll::Pending;
        };
        bytes_by_call.entry(delivery.call).and_modify(|held| *held -= bytes);
        Poll::Ready(delivery)
    }
}

#[cfg(test)]
mod tests {
    use thistle_money::{NOTE_BYTES, Note};

    use super::*;

    #[test]
    fn a_flood_of_replies_to_one_call_is_weighed_and_crowds_out_no_other() {
        let (mailbox, context) = (Mailbox::default(), Context::from_waker(Waker::noop()));
        for notes in [200, 1] {
            let reply = Reply::Notes(vec![Note([1; NOTE_BYTES]); notes]);
            for call in std::iter::repeat_n(1, 5000 / notes).chain([2]) {
                mailbox.deliver(Delivery { call, group: GroupId::NONE, reply: reply.clone() });
            }
            let mut calls = Vec::new();
            while let Poll::Ready(delivery) = mailbox.poll(&context) {
                calls.push(delivery.call);
            }
            assert_eq!(calls.pop(), Some(2));
            assert!((3 << 20..=4 << 20).contains(&(calls.len() * notes * NOTE_BYTES)));
        }
    }
}
