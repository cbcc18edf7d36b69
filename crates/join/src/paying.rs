//! Pays the price to the node key, once, whichever wallets a join is run with.
//!
//! An idempotency key binds only one wallet, and a payment that it has left half done can be seen
//! by no other. So a slot of the node key's names the paying wallet before any money moves.

use std::time::Duration;

use futures_util::{StreamExt, stream::FuturesUnordered};
use thistle_client::{Client, Decision, Peeked};
use thistle_crypto::{PublicKey, SecretKey};
use thistle_money::{Address, OneTimeKey};
use thistle_protocol::{Reply, Request};
use thistle_wallet::{Payee, Payment, Recipient, SendError, Wallet};

use crate::stalls::{avoids_stalls, while_clear};
use crate::{JoinError, error::unless_final, orders::Orders, progress::Funds};

/// How long a cancel's verdict is awaited. It may need the very cell that has stalled.
const CANCEL_PATIENCE: Duration = Duration::from_secs(10);

/// The owner of the slot that names the payer.
pub(crate) fn owner(client: &Client, secret: &SecretKey) -> SecretKey {
    SecretKey::from_seed(&secret.derive("thistle/ticket-payer", &client.network().id()).0)
}

/// The payment's idempotency key.
pub(crate) fn id(secret: &SecretKey) -> String {
    format!("ticket:{}", secret.public())
}

pub(crate) async fn pay(
    client: &Client,
    wallet: &Wallet,
    secret: &SecretKey,
    is_marked: bool,
) -> Result<Funds, JoinError> {
    if has_seat(client, secret.public()).await? {
        return Err(JoinError::Seated);
    }
    let owner = owner(client, secret);
    if !is_marked && !has_payer(client, wallet, secret).await? {
        return Err(JoinError::UnknownWallet);
    }
    // Keyed, so that the slot's group cannot tell whose wallet it is.
    let name = secret.derive("thistle/ticket-payer-name", &wallet.address().to_string());
    let generation = appoint(client, &owner, &name.0).await?;

    match send(client, wallet, secret).await {
        Err(error @ (SendError::Insufficient { .. } | SendError::Withdrawn | SendError::Desk)) => {
            // This wallet has not paid and will not, so it makes way for another.
            while unless_final(client.prepare(&owner, generation + 1).await)?.is_none() {}
            Err(error.into())
        }
        result => Ok(result?),
    }
}

/// Whether the node key `secret` is known to have no seat, and no wallet that has paid for one or may
/// yet. Only a wallet that release 0.1.0 paid with knows of that payment.
pub async fn is_unpaid(
    client: &Client,
    wallet: &Wallet,
    secret: &SecretKey,
) -> Result<bool, JoinError> {
    let work = async {
        if has_payer(client, wallet, secret).await? || has_seat(client, secret.public()).await? {
            return Ok(false);
        }
        let (mut orders, mut backoff) = (Orders::new(client, secret), client.backoff());
        while !orders.catch_up().await? {
            backoff.wait().await;
        }
        Ok(orders.latest().is_none())
    };
    match while_clear(client, || avoids_stalls(client, wallet, secret), work).await {
        // The same stall keeps a join that follows at once from paying.
        Err(JoinError::Stalled) => Ok(false),
        result => result,
    }
}

/// Whether the slot names a wallet, or this one has begun to pay.
async fn has_payer(
    client: &Client,
    wallet: &Wallet,
    secret: &SecretKey,
) -> Result<bool, JoinError> {
    loop {
        match unless_final(client.peek(owner(client, secret).public()).await)? {
            None => {}
            Some(Peeked::Value { .. } | Peeked::Spent(_)) => return Ok(true),
            Some(Peeked::Empty { .. }) => {
                let look = wallet.look_at_id(&id(secret)).await.map_err(SendError::from)?;
                return Ok(look.may_have_paid());
            }
        }
    }
}

/// Only for the wallet that the slot names, or one that has paid.
pub(crate) async fn send(
    client: &Client,
    wallet: &Wallet,
    secret: &SecretKey,
) -> Result<Funds, SendError> {
    let payee = Payee::Key(OneTimeKey(secret.public()));
    let amount = client.network().rules().ticket_price;
    let recipients = vec![Recipient { payee, amount, memo: "node ticket".into() }];
    let mut receipt = wallet.send(Payment { id: Some(id(secret)), recipients }).await?;
    Ok(Funds { coin: receipt.outputs.remove(0), origin: receipt.origins.remove(0) })
}

/// Withdraws the payment, which would otherwise go on without the join. Returns whether it is known
/// to have been made. A cancel that has no verdict yet stays on the wallet's disk.
pub(crate) async fn withdraw(
    client: &Client,
    wallet: &Wallet,
    secret: &SecretKey,
) -> Result<bool, SendError> {
    let verdict = client.timeout(CANCEL_PATIENCE, wallet.cancel(id(secret))).await;
    Ok(verdict.transpose()? == Some(true))
}

/// A founder has a seat and no ticket, and no jury would give it another.
async fn has_seat(client: &Client, key: PublicKey) -> Result<bool, JoinError> {
    let (quorum, mut backoff) = (client.network().quorum(), client.backoff());
    loop {
        // The read brings the routes to the group up to date.
        if unless_final(client.read(OneTimeKey(key)).await)?.is_some()
            && let Ok(group) = client.locate(Address::of(&key)).await
        {
            let ask = |peer| client.call(peer, Request::HasSeat(key));
            let mut replies = FuturesUnordered::from_iter(group.peers.into_iter().map(ask));
            let mut counts = [0; 2];
            while let Some(reply) = replies.next().await {
                let Ok(Reply::HasSeat(answer)) = reply else { continue };
                counts[usize::from(answer)] += 1;
                if counts[usize::from(answer)] >= quorum.witnesses() {
                    return Ok(answer);
                }
            }
        }
        backoff.wait().await;
    }
}

/// The generation of the slot in which `name` is the payer.
async fn appoint(client: &Client, owner: &SecretKey, name: &[u8]) -> Result<u32, JoinError> {
    loop {
        let generation = match unless_final(client.peek(owner.public()).await)? {
            None => continue,
            Some(Peeked::Empty { generation, .. } | Peeked::Value { generation, .. }) => generation,
            Some(Peeked::Spent(_)) => return Err(JoinError::KeyUsed),
        };
        match unless_final(client.decide(owner, generation, None, name).await)? {
            Some(Decision::Decided(payer)) if payer == name => return Ok(generation),
            Some(Decision::Decided(_)) => return Err(JoinError::OtherWallet),
            _ => {}
        }
    }
}
