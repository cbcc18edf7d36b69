//! Pays the price to the node key, once, whichever wallets a join is run with.
//!
//! An idempotency key binds only one wallet, and a payment that it has left half done can be seen
//! by no other. So a slot of the node key's names the paying wallet before any money moves.

use thistle_client::{Client, Decision, Peeked};
use thistle_crypto::SecretKey;
use thistle_money::OneTimeKey;
use thistle_wallet::{Payee, Payment, Recipient, SendError, Wallet};

use crate::{JoinError, error::unless_final, progress::Funds};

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
) -> Result<Funds, JoinError> {
    let (network, node) = (client.network(), secret.public());
    let owner = owner(client, secret);
    // Keyed, so that the slot's group cannot tell whose wallet it is.
    let name = secret.derive("thistle/ticket-payer-name", &wallet.address().to_string());
    let generation = appoint(client, &owner, &name.0).await?;

    let (payee, amount) = (Payee::Key(OneTimeKey(node)), network.rules().ticket_price);
    let recipients = vec![Recipient { payee, amount, memo: "node ticket".into() }];
    match wallet.send(Payment { id: Some(id(secret)), recipients }).await {
        Ok(mut receipt) => {
            Ok(Funds { coin: receipt.outputs.remove(0), origin: receipt.origins.remove(0) })
        }
        Err(error @ (SendError::Insufficient { .. } | SendError::Withdrawn)) => {
            // This wallet has not paid and will not, so it makes way for another.
            while unless_final(client.prepare(&owner, generation + 1).await)?.is_none() {}
            Err(error.into())
        }
        Err(error) => Err(error.into()),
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
