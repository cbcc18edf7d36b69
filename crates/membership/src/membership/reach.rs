//! Hands each test of an address to the part that it is for.

use thistle_overlay::Peer;
use thistle_protocol::Time;
use thistle_protocol::reach::{Message, Reason};
use thistle_store::{Store, StoreError};

use super::Membership;
use crate::addresses::{knocks, sightings};
use crate::{Whereabouts, message};

impl Membership {
    /// Where the node is, and what is known about that.
    pub fn whereabouts(&self) -> Whereabouts {
        self.locator.whereabouts(&self.context)
    }

    /// Tests the node's address, so that [`Self::whereabouts`] is up to date once
    /// [`Self::is_probing`] ends.
    pub fn probe_address(&mut self, now: Time) {
        self.wake(now);
        self.locator.probe(&mut self.context);
    }

    /// Asks a seat where it is, if it has spoken from another address than the roster's.
    pub fn seek_if_moved(&mut self, now: Time, from: Peer) {
        if self.roster().get_resident(&from.key).is_some_and(|seat| seat.address != from.address) {
            self.wake(now);
            sightings::locate(&mut self.context, from);
        }
    }

    /// Takes a message from another's [`crate::Action::SendAside`]. It is a sign of life only
    /// through [`Self::heard_from`].
    pub fn handle_aside(
        &mut self,
        now: Time,
        from: Peer,
        message: Message,
        store: &mut dyn Store,
    ) -> Result<(), StoreError> {
        self.wake(now);
        let seat = self.roster().get(&from.key).copied();
        let is_live = seat.is_some_and(|seat| seat.stage.is_live());
        if !self.budget.admits_aside(now, from.key, is_live, &message) {
            return Ok(());
        }
        let is_absent = self.is_absent();
        let claimed =
            Vec::from_iter(self.petitions.addresses_of(from.key).filter(|_| seat.is_none()));
        let is_known = seat.is_some() || !claimed.is_empty();
        let (context, locator) = (&mut self.context, &mut self.locator);
        match message {
            Message::Ask { run, address } => {
                if is_known {
                    self.askers.note(from);
                }
                knocks::oblige(context, from, run, address, claimed)
            }
            Message::Seen { run, address } => locator.seen(context, from.key, run, address),
            Message::Knock { address, reason } => {
                if let Reason::Check { nonce, reply_to } = reason
                    && (knocks::may_name(from, reply_to)
                        || seat.is_some_and(|seat| seat.address == reply_to))
                {
                    let knocker = Peer { address: reply_to, ..from };
                    // Without a roster it cannot step out, so it has itself evicted.
                    if self.bootstrap.is_none() {
                        let levels = self.ascent.announcement();
                        context.send(knocker, &message::Message::Pong { nonce, levels });
                    }
                    if is_absent {
                        context.send(knocker, &message::Message::Absent);
                    }
                }
                self.is_unsettled |= locator.knocked(context, from.key, address, reason);
            }
            Message::Occupied { asker, proof } if is_known => {
                let copy = Peer { address: asker, ..from };
                if knocks::may_name(from, asker) || self.askers.contains(&copy) {
                    context.send_aside(copy, Message::Taken { proof });
                }
            }
            Message::Occupied { .. } => {}
            Message::Taken { proof } => self.is_unsettled |= locator.taken(context, proof),
        }
        self.settle(store);
        self.check()
    }
}
