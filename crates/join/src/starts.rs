//! Whether the node that was given a seat has ever run.
//!
//! The roster shows that only of members. Any other node says so in a slot of its key, at the
//! generation that is the number of its tenancy.

use std::net::SocketAddr;

use thistle_client::{Client, Peeked};
use thistle_crypto::SecretKey;

use crate::{JoinError, error::unless_final};

fn owner(client: &Client, secret: &SecretKey) -> SecretKey {
    SecretKey::from_seed(&secret.derive("thistle/seat-start", &client.network().id()).0)
}

/// Records that the node with the tenancy `number` runs at `address`, so that its seat is idle once it is gone.
pub async fn note_start(
    client: &Client,
    secret: &SecretKey,
    number: u32,
    address: SocketAddr,
) -> Result<(), JoinError> {
    let (owner, mut backoff) = (owner(client, secret), client.backoff());
    let value = borsh::to_vec(&address).expect("encoding into memory cannot fail");
    while unless_final(client.decide(&owner, number, None, &value).await)?.is_none() {
        backoff.wait().await;
    }
    Ok(())
}

/// Where the node with the tenancy `number` first ran, if the network shows that.
pub(crate) async fn read(client: &Client, secret: &SecretKey, number: u32) -> Option<SocketAddr> {
    match client.peek(owner(client, secret).public()).await {
        Ok(Peeked::Value { generation, value, .. }) if generation == number => {
            borsh::from_slice(&value).ok()
        }
        _ => None,
    }
}
