//! Questions about a spend that is not marked yet. They are answered the moment it is.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use thistle_crypto::PublicKey;
use thistle_money::Address;
use thistle_protocol::limits::HOLD;
use thistle_protocol::{Reply, Sender, Time};
use thistle_rules::Pledge;

use crate::outbox::Asker;
use crate::shared::Shared;
use crate::{Result, places};

/// Subnets [share](places) so many. An asker that loses its place asks again.
const MAX_HELD: usize = 32 * 1024;

/// Who waits, and for what.
pub(super) enum Waiter {
    /// A check, which has had a first answer.
    State(Asker),
    /// A recipient that expects a settle.
    Acknowledgement(Asker),
}

/// The parent, the asker and its request.
type Name = (Address, PublicKey, u64);

#[derive(Default)]
pub(super) struct HeldChecks {
    held: BTreeMap<Name, Waiter>,
    expiries: VecDeque<(Time, Name)>,
}

impl HeldChecks {
    pub fn hold(&mut self, now: Time, address: Address, waiter: Waiter) {
        let asker = waiter.asker();
        let name = (address, asker.peer.key, asker.id);
        if self.expiries.len() >= MAX_HELD {
            let holders = self.held.values().map(|it| Sender::of(&it.asker().peer));
            let mut are_kept = places::share_out(holders, MAX_HELD);
            self.held.retain(|_, _| are_kept.next() == Some(true));
            // A check that was answered and asked again has two.
            let mut names = BTreeSet::from_iter(self.held.keys());
            self.expiries.retain(|(_, name)| names.remove(name));
        }
        if self.held.insert(name, waiter).is_none() {
            self.expiries.push_back((now + HOLD, name));
        }
    }

    /// Answers those that wait on `address`. While it has no mandate, they go on waiting.
    pub fn answer_all(&mut self, shared: &mut Shared, address: &Address) -> Result {
        let (first, last) = (PublicKey([0; 32]), PublicKey([u8::MAX; 32]));
        let names = (*address, first, 0)..=(*address, last, u64::MAX);
        if shared.mandate(address).is_some() {
            for (_, waiter) in self.held.extract_if(names, |_, _| true) {
                waiter.answer(shared, address)?;
            }
        }
        Ok(())
    }

    /// Answers those whose spend was marked or burnt while it had no mandate.
    pub fn answer_decided(&mut self, shared: &mut Shared) -> Result {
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

    pub fn is_empty(&self) -> bool {
        self.expiries.is_empty()
    }

    pub fn expire(&mut self, now: Time) {
        while let Some(&(expires, name)) = self.expiries.front() {
            if expires > now && self.held.contains_key(&name) {
                break;
            }
            self.expiries.pop_front();
            self.held.remove(&name);
        }
    }
}

impl Waiter {
    fn asker(&self) -> Asker {
        let (Self::State(asker) | Self::Acknowledgement(asker)) = self;
        *asker
    }

    pub fn answer(self, shared: &mut Shared, address: &Address) -> Result {
        let Some(mandate) = shared.mandate(address) else { return Ok(()) };
        let group = mandate.group();
        match self {
            Self::State(mut asker) => {
                let state = shared.records.spend_state(address)?;
                shared.correct(&mut asker, address, group.id());
                shared.answer(&asker, address, mandate.name(), Reply::State(state));
            }
            Self::Acknowledgement(mut asker) => {
                let own = shared.records.spend_version(address)?;
                if let Some(pledge) =
                    own.and_then(|own| Pledge::new(&shared.key, &mandate, *address, own))
                {
                    shared.correct(&mut asker, address, group.id());
                    shared.outbox.acknowledge(asker, pledge);
                }
            }
        }
        Ok(())
    }
}
