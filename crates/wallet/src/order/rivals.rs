//! When another copy has been asked for the same orders, as after an outage.
//!
//! A queued order has found its id free, and would learn otherwise only from an intent that dies.
//! That costs a coin's turn for every 16 orders. So once one id is found paid elsewhere, the whole
//! queue peeks at its ids, which outbids nobody.

use std::cell::Cell;
use std::collections::BTreeSet;

use futures_util::future::join_all;

use crate::Wallet;

#[derive(Default)]
pub(super) struct Rivals {
    is_checking: Cell<bool>,
    is_check_due: Cell<bool>,
}

/// Another copy has paid an id that this one was asked for.
pub(super) fn found(wallet: &Wallet) {
    let rivals = &wallet.0.orders.rivals;
    rivals.is_check_due.set(true);
    if !rivals.is_checking.replace(true) {
        wallet.spawn(async |wallet| {
            let rivals = &wallet.0.orders.rivals;
            while rivals.is_check_due.take() {
                check_queue(&wallet).await;
            }
            rivals.is_checking.set(false);
            Ok(())
        });
    }
}

async fn check_queue(wallet: &Wallet) {
    let peeks = wallet
        .queued_ids()
        .into_iter()
        .map(async |id| (wallet.may_be_paid(&id).await == Ok(true)).then_some(id));
    let used: BTreeSet<_> = join_all(peeks).await.into_iter().flatten().collect();
    wallet.unqueue(|order| order.id.as_ref().is_some_and(|id| used.contains(id)));
}
