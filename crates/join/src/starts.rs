//! Whether the node that was given a seat has ever run.
//!
//! The roster shows that only of members. Any other node says so in a slot of its key, at the
//! generation that is the number of its tenancy.

use std::net::SocketAddr;

use thistle_client::{Client, Peeked};
use thistle_crypto::SecretKey;
use thistle_money::Address;

use crate::{JoinError, error::unless_final, stalls::while_clear};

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

/// Where the node with the tenancy `number` first ran, if it has said so.
pub async fn first_address(
    client: &Client,
    secret: &SecretKey,
    number: u32,
) -> Result<Option<SocketAddr>, JoinError> {
    let (owner, mut backoff) = (owner(client, secret).public(), client.backoff());
    let work = async {
        loop {
            match unless_final(client.peek(owner).await)? {
                None => backoff.wait().await,
                Some(Peeked::Value { generation, value, .. }) if generation == number => {
                    return Ok(borsh::from_slice(&value).ok());
                }
                Some(_) => return Ok(None),
            }
        }
    };
    while_clear(client, || !client.stalls().contains(&Address::of(&owner)), work).await
}
