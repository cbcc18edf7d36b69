//! Gives up the first draw key, whose signature an earlier release may have left with liars.

use thistle_client::{Client, Error};
use thistle_crypto::SecretKey;
use thistle_money::{Input, Spend, TxId};
use thistle_protocol::Refusal;
use thistle_ticket::{DrawRequest, Plea, second_secret};

use crate::{JoinError, error::unless_final, progress::Order, rounds};

/// Returns whether the key of `waiver` can now save nothing more.
pub(crate) async fn close(client: &Client, waiver: &Spend) -> Result<bool, JoinError> {
    match client.write(waiver).await {
        // No member marks a waiver, so one that holds it refuses it.
        Err(Error::Refused(Refusal::UnfitDraw) | Error::Burnt(_)) => Ok(true),
        Err(Error::Refused(Refusal::ParentUnsaved)) => Ok(false),
        result => unless_final(result).map(|_| false),
    }
}

/// Returns whether the second key's group has found that the `first` saved no draw `but` this one.
pub(crate) async fn plead(
    client: &Client,
    coin: Input,
    first: &SecretKey,
    but: Option<TxId>,
) -> bool {
    let plea = Plea::new(client.network().id(), coin, first, but);
    rounds::tell_group(client, second_secret(first).public(), DrawRequest::Plead(plea)).await
}

/// The pardon of the latest of `orders` that can have one, and that it would open.
pub(crate) async fn find_pardon(
    client: &Client,
    first: &SecretKey,
    orders: &[Order],
) -> Option<Order> {
    for order in orders.iter().rev() {
        if let Some(ticket) = order.ticket.pardon(client.network().id())
            && rounds::can_open(client, order).await
            && plead(client, ticket.coin, first, ticket.form.pardoned()).await
        {
            return Some(Order { ticket, origin: order.origin.clone(), holders: Vec::new() });
        }
    }
    None
}
