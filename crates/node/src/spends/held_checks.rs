//! Checks of a parent that is not marked yet. They are answered the moment it is, which
//! lets a settle be written alongside the payment that it spends.

use std::collections::{BTreeMap, VecDeque};

use thistle_crypto::PublicKey;
use thistle_money::Address;
use thistle_protocol::limits::HOLD;
use thistle_protocol::{Reply, SpendState, Time};

use crate::Result;
use crate::outbox::Asker;
use crate::shared::Shared;

/// Beyond this many, a check is answered at once. The child's group asks again.
const MAX_HELD: usize = 32 * 1024;

struct Waiter {
    asker: Asker,
    is_unanswered: bool,
}

/// The parent, the asker and its request.
type Name = (Address, PublicKey, u64);

#[derive(Default)]
pub(super) struct HeldChecks {
    held: BTreeMap<Name, Waiter>,
    expiries: VecDeque<(Time, Name)>,
}

impl HeldChecks {
    /// Returns whether there was room.
    pub fn hold(&mut self, now: Time, address: Address, asker: Asker, is_unanswered: bool) -> bool {
        let (name, waiter) = ((address, asker.peer.key, asker.id), Waiter { asker, is_unanswered });
        if let Some(earlier) = self.held.get_mut(&name) {
            if !is_unanswered {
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
        let (first, last) = (PublicKey([0; 32]), PublicKey([u8::MAX; 32]));
        let names = (*address, first, 0)..=(*address, last, u64::MAX);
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
            if let Some(check @ Waiter { is_unanswered: true, .. }) = self.held.remove(&name) {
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
    fn answer(mut self, shared: &mut Shared, address: &Address) -> Result {
        let Some(group) = shared.sealed_group(address) else { return Ok(()) };
        let state = shared.records.spend_state(address)?;
        if state == SpendState::Pending && shared.abstains(address)? {
            return Ok(());
        }
        shared.correct(&mut self.asker, address, group.id());
        shared.answer(&self.asker, address, group.id(), Reply::State(state));
        Ok(())
    }
}
