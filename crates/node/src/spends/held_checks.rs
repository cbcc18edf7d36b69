//! Checks and tips for a parent that is not marked yet. They are answered the moment it is, which
//! lets a settle be written alongside the payment that it spends.

use std::collections::{BTreeMap, VecDeque};

use thistle_crypto::{Hash, PublicKey};
use thistle_money::Address;
use thistle_overlay::GroupId;
use thistle_protocol::limits::HOLD;
use thistle_protocol::{Message, Reply, SpendState, Time, Tip, Vouch, position_of};

use crate::Result;
use crate::outbox::Asker;
use crate::shared::Shared;

/// Beyond this many, a check is answered at once and a tip is dropped. The child's group asks again.
const MAX_HELD: usize = 32 * 1024;

pub(super) enum Waiter {
    Check { asker: Asker, is_unanswered: bool },
    Tip(Tip),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Who {
    Check(PublicKey, u64),
    Tip(Address, Hash),
}

type Name = (Address, Who);

#[derive(Default)]
pub(super) struct HeldChecks {
    held: BTreeMap<Name, Waiter>,
    expiries: VecDeque<(Time, Name)>,
}

impl HeldChecks {
    /// Returns whether there was room.
    pub fn hold(&mut self, now: Time, address: Address, waiter: Waiter) -> bool {
        let name = match &waiter {
            Waiter::Check { asker, .. } => (address, Who::Check(asker.peer.key, asker.id)),
            Waiter::Tip(tip) => (address, Who::Tip(tip.child, tip.token)),
        };
        if let Some(earlier) = self.held.get_mut(&name) {
            if matches!(waiter, Waiter::Check { is_unanswered: false, .. }) {
                *earlier = waiter;
            }
        } else if self.expiries.len() < MAX_HELD {
            self.held.insert(name, waiter);
            self.expiries.push_back((now + HOLD, name));
        } else {
            return false;
        }
        true
    }

    /// Answers those that wait on `address`. While it is unsealed, they go on waiting.
    pub fn answer_all(&mut self, shared: &mut Shared, address: &Address) -> Result {
        let (first, last) = (PublicKey([0; 32]), Hash([u8::MAX; 32]));
        let names = (*address, Who::Check(first, 0))..=(*address, Who::Tip(Address(last), last));
        if shared.sealed_group(address).is_some() {
            for (_, waiter) in self.held.extract_if(names, |_, _| true) {
                waiter.answer(shared, address)?;
            }
        }
        Ok(())
    }

    /// Answers those whose parent was settled while its cell was unsealed.
    pub fn answer_settled(&mut self, shared: &mut Shared) -> Result {
        let mut addresses: Vec<Address> = self.held.keys().map(|name| name.0).collect();
        addresses.dedup();
        for address in addresses {
            let version = shared.records.spend_version(&address)?;
            if version.is_some_and(|version| version.is_marked() || version.is_burnt) {
                self.answer_all(shared, &address)?;
            }
        }
        Ok(())
    }

    pub fn expire(&mut self, shared: &mut Shared) -> Result {
        let now = shared.now;
        while let Some(&(expires, name)) = self.expiries.front() {
            if expires > now && self.held.contains_key(&name) {
                break;
            }
            self.expiries.pop_front();
            if let Some(check @ Waiter::Check { is_unanswered: true, .. }) = self.held.remove(&name)
            {
                check.answer(shared, &name.0)?;
            }
        }
        Ok(())
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.expiries.front().map(|(expires, _)| *expires)
    }
}

impl Waiter {
    fn answer(self, shared: &mut Shared, address: &Address) -> Result {
        let Some(group) = shared.sealed_group(address) else { return Ok(()) };
        let state = shared.records.spend_state(address)?;
        match self {
            Self::Check { mut asker, .. } => {
                shared.correct(&mut asker, address, group.id());
                shared.answer(&asker, address, group.id(), Reply::State(state));
            }
            Self::Tip(tip) => vouch(shared, tip, group.id(), state),
        }
        Ok(())
    }
}

/// Tells the child's group how the parent stands.
pub(super) fn vouch(shared: &mut Shared, tip: Tip, group: GroupId, state: SpendState) {
    let vouch = Vouch { parent: tip.parent, token: tip.token, group, state };
    for seat in shared.roster().group(position_of(&tip.child)).members() {
        shared.tell_of(&tip.parent, seat.peer(), Message::Vouch(vouch.clone()));
    }
}
