//! Leaving out the start of a slot's value where both ends hold it, and sending all to a member that does not.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use thistle_crypto::PublicKey;
use thistle_protocol::slot::Known;
use thistle_protocol::{Refusal, Reply, Request, Time};

use crate::Client;
use crate::exchange::{Answer, Exchange};

/// After a group has refused an abridged request for its level, none is sent for this long.
const REFUSAL_MEMORY: Duration = Duration::from_secs(600);

/// What witnesses of one group last did with an abridged request.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum Verdict {
    #[default]
    Untried,
    Served,
    Refused(Time),
}

impl Client {
    /// False if the network has lately shown itself to be at a level without abridged requests.
    pub fn abridges(&self) -> bool {
        let verdict = self.shared.abridging.get();
        !matches!(verdict, Verdict::Refused(time) if self.now() - time < REFUSAL_MEMORY)
    }

    /// Whether it has shown itself to be at a level with them.
    pub fn has_abridged(&self) -> bool {
        self.shared.abridging.get() == Verdict::Served
    }
}

/// What one exchange leaves out.
pub(crate) struct Abridging<'a> {
    start: &'a [u8],
    known: Option<Known>,
    /// The members that have refused the request, and those that have served it.
    members: RefCell<[Vec<PublicKey>; 2]>,
}

impl<'a> Abridging<'a> {
    pub fn new(client: &Client, start: Option<&'a [u8]>) -> Self {
        let known = start.and_then(Known::of).filter(|_| client.abridges());
        Self { start: start.unwrap_or_default(), known, members: RefCell::default() }
    }

    /// The short form of `request`. An `Accept`'s value must have the start.
    pub fn shorten(&self, mut request: Request) -> Request {
        let Some(known) = self.known else { return request };
        if let Request::Accept { proposal, .. } = &mut request {
            proposal.value.drain(..self.start.len());
        }
        Request::Abridged(known, Box::new(request))
    }

    /// Gives the answer that the `whole` request would have had, or else sends that to its member.
    pub fn restore(
        &self,
        exchange: &mut Exchange,
        answer: Option<Answer>,
        whole: impl FnOnce() -> Request,
    ) -> Option<Answer> {
        let Answer { from, group, reply } = answer?;
        let reply = match reply {
            Reply::Abridged { mut slot, is_cut, .. } => {
                if let Some(proposal) = slot.accepted.as_mut().filter(|_| is_cut) {
                    proposal.value = [self.start, &proposal.value].concat();
                }
                self.count(exchange.client(), from.key, Verdict::Served);
                Reply::Slot { slot, spent: None }
            }
            Reply::Refused(Refusal::Unsupported(_))
                if self.fall_back(exchange, &from.key, whole) =>
            {
                self.count(exchange.client(), from.key, Verdict::Refused(exchange.client().now()));
                return None;
            }
            other => other,
        };
        Some(Answer { from, group, reply })
    }

    fn count(&self, client: &Client, member: PublicKey, verdict: Verdict) {
        let alike = &mut self.members.borrow_mut()[usize::from(verdict == Verdict::Served)];
        if !alike.contains(&member) {
            alike.push(member);
        }
        if alike.len() >= client.quorum().witnesses() {
            client.shared.abridging.set(verdict);
        }
    }

    /// Sends a member the `whole` request. False if that is what it was asked.
    pub fn fall_back(
        &self,
        exchange: &mut Exchange,
        member: &PublicKey,
        whole: impl FnOnce() -> Request,
    ) -> bool {
        let was_short = self.known.is_some() && !exchange.is_redirected(member);
        if was_short {
            exchange.redirect(member, &Rc::new(whole()));
        }
        was_short
    }
}
