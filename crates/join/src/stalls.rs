//! Keeps a join out of stalled cells. Every address that it needs follows from the node key.

use std::pin::pin;

use futures_util::future::{Either, select};
use thistle_client::Client;
use thistle_crypto::SecretKey;
use thistle_money::Address;
use thistle_ticket::draw_secret;
use thistle_wallet::Wallet;

use crate::{JoinError, orders, paying, tenancy};

/// Whether a new join of the node key `secret` would need no cell that `client` knows to be stalled.
pub fn avoids_stalls(client: &Client, wallet: &Wallet, secret: &SecretKey) -> bool {
    // A draw that goes stale takes one more slot.
    let slots = [paying::owner(client, secret), orders::owner(client, secret, 2)];
    can_draw(client, secret)
        && are_clear(client, &slots)
        && tenancy::is_clear(client, secret)
        && !wallet.is_id_stalled(&paying::id(secret))
}

/// The same, for what is left once the price is paid. The slot after the last order is always read.
pub(crate) fn can_draw(client: &Client, secret: &SecretKey) -> bool {
    let [first, next] = [0, 1].map(|number| orders::owner(client, secret, number));
    are_clear(client, &[secret.clone(), draw_secret(secret), first, next])
}

fn are_clear(client: &Client, keys: &[SecretKey]) -> bool {
    keys.iter().all(|key| !client.stalls().contains(&Address::of(&key.public())))
}

/// The result of `work`, which takes no further step once the client's list fails `is_clear`.
pub(crate) async fn while_clear<T>(
    client: &Client,
    is_clear: impl Fn() -> bool,
    work: impl Future<Output = Result<T, JoinError>>,
) -> Result<T, JoinError> {
    let stalled = async {
        while is_clear() {
            client.stalls_changed().await;
        }
    };
    match select(pin!(stalled), pin!(work)).await {
        Either::Left(_) => Err(JoinError::Stalled),
        Either::Right((result, _)) => result,
    }
}
