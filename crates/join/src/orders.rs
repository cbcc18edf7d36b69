//! The draws that a joiner may sign, kept in the overlay so that the node key alone finds them.
//!
//! Each lies in a slot of its own, and is decided before it is signed. There is a second only if
//! the first went stale before any member had it, or is an earlier release's and unsaved.

use thistle_client::{Client, Decision, Peeked};
use thistle_crypto::SecretKey;
use thistle_money::TxId;

use crate::{JoinError, error::unless_final, progress::Order};

/// The owner of the slot of the order with this `number`.
pub(crate) fn owner(client: &Client, secret: &SecretKey, number: u64) -> SecretKey {
    let network = client.network().id();
    let seed = match number {
        0 => secret.derive("thistle/ticket-order", &network),
        number => secret.derive("thistle/ticket-order", &(network, number)),
    };
    SecretKey::from_seed(&seed.0)
}

pub(crate) struct Orders<'a> {
    client: &'a Client,
    secret: &'a SecretKey,
    decided: Vec<Order>,
}

impl<'a> Orders<'a> {
    pub fn new(client: &'a Client, secret: &'a SecretKey) -> Self {
        Self { client, secret, decided: Vec::new() }
    }

    pub fn latest(&self) -> Option<&Order> {
        self.decided.last()
    }

    pub fn all(&self) -> &[Order] {
        &self.decided
    }

    /// The order whose draw `tx` fixes.
    pub fn with_ticket(&self, tx: TxId) -> Option<&Order> {
        let network = self.client.network().id();
        self.decided.iter().find(|order| order.ticket.transaction(network).id(network) == Ok(tx))
    }

    /// The owner of the first slot that is not known to be decided. The coin's own slot would not
    /// do, as it is dropped once the ticket is saved.
    fn next_owner(&self) -> SecretKey {
        owner(self.client, self.secret, self.decided.len() as u64)
    }

    /// Learns what other runs have proposed. Returns whether every slot gave a quorum.
    pub async fn catch_up(&mut self) -> Result<bool, JoinError> {
        loop {
            match unless_final(self.client.peek(self.next_owner().public()).await)? {
                Some(Peeked::Value { value, .. }) if self.propose(&value).await? => {}
                None | Some(Peeked::Value { .. }) => return Ok(false),
                Some(Peeked::Empty { .. } | Peeked::Spent(_)) => return Ok(true),
            }
        }
    }

    /// Has the next order decided, which may be a rival's. Returns whether its slot gave a quorum.
    pub async fn propose(&mut self, order: &[u8]) -> Result<bool, JoinError> {
        match unless_final(self.client.decide(&self.next_owner(), 0, None, order).await)? {
            None => Ok(false),
            Some(Decision::Decided(value)) => {
                self.decided.push(Order::decode(&value).ok_or(JoinError::NewerFormat)?);
                Ok(true)
            }
            Some(Decision::Moved { .. } | Decision::Spent(_)) => Err(JoinError::KeyUsed),
        }
    }
}
