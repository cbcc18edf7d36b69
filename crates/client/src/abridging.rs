//! Leaving out the start of a slot's value where both ends hold it, and sending all to a member that does not.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use thistle_crypto::PublicKey;
use thistle_protocol::slot::Known;
use thistle_protocol::{Refusal, Reply, Request};

use crate::Client;
use crate::exchange::{Answer, Exchange};

/// After a group has refused an abridged request for its level, none is sent for this long.
const REFUSAL_MEMORY: Duration = Duration::from_secs(600);

impl Client {
    /// False if the network has lately shown itself to be at a level without abridged requests.
    pub fn abridges(&self) -> bool {
        self.shared.abridging_refused_at.get().is_none_or(|it| self.now() - it >= REFUSAL_MEMORY)
    }
}

/// What one exchange leaves out.
pub(crate) struct Abridging<'a> {
    start: &'a [u8],
    known: Option<Known>,
    /// The members that are at the level before.
    refusers: RefCell<Vec<PublicKey>>,
}

impl<'a> Abridging<'a> {
    pub fn new(client: &Client, start: &'a [u8]) -> Self {
        let known = Known::of(start).filter(|_| client.abridges());
        Self { start, known, refusers: RefCell::default() }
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
                Reply::Slot { slot, spent: None }
            }
            Reply::Refused(Refusal::Unsupported(_))
                if self.fall_back(exchange, &from.key, whole) =>
            {
                let (client, mut refusers) = (exchange.client(), self.refusers.borrow_mut());
                if !refusers.contains(&from.key) {
                    refusers.push(from.key);
                }
                if refusers.len() >= client.quorum().witnesses() {
                    client.shared.abridging_refused_at.set(Some(client.now()));
                }
                return None;
            }
            other => other,
        };
        Some(Answer { from, group, reply })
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
