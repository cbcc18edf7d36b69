//! Replies on their way from the links to an operation.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

use thistle_overlay::GroupId;
use thistle_protocol::Reply;

/// Replies that one operation may have unread. Only a flood of them comes near it.
const MAILBOX_REPLIES: usize = 4096;

pub(crate) struct Delivery {
    pub call: u64,
    pub group: GroupId,
    pub reply: Reply,
}

/// Where the replies to one operation's calls wait for it.
#[derive(Clone, Default)]
pub(crate) struct Mailbox(Rc<RefCell<(VecDeque<Delivery>, Option<Waker>)>>);

impl Mailbox {
    pub fn deliver(&self, delivery: Delivery) {
        let (replies, waker) = &mut *self.0.borrow_mut();
        if replies.len() < MAILBOX_REPLIES {
            replies.push_back(delivery);
        }
        if let Some(waker) = waker.take() {
            waker.wake();
        }
    }

    pub fn poll(&self, context: &Context<'_>) -> Poll<Delivery> {
        let (replies, waker) = &mut *self.0.borrow_mut();
        replies.pop_front().map_or_else(
            || {
                *waker = Some(context.waker().clone());
                Poll::Pending
            },
            Poll::Ready,
        )
    }
}
