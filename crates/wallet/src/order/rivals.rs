//! When another copy has been asked for the same orders, as after an outage.
//!
//! A queued order has found its id free, and would learn otherwise only from an intent that dies.
//! That costs a coin's turn for every 16 orders. So once one id is found paid elsewhere, the whole
//! queue peeks at its ids, which outbids nobody.
//!
//! Two copies that work on one backlog also kill each other's intents, over ids and over coins. So
//! the one that has paid less of it gives way, for as long as the other is seen to go on.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::join_all;

use crate::Wallet;

/// A copy gives way once it is this many orders behind: one full transaction.
const GIVE_WAY_BEHIND: i64 = 16;
/// A shorter queue is through sooner than a pause.
const MIN_BACKLOG: usize = 64;
/// The other copy pays more within this time, unless it has stopped.
const PAUSE: Duration = Duration::from_secs(1);
/// Orders that only this copy has are held up for no more pauses than this.
const MAX_PAUSES: u32 = 5;

#[derive(Default)]
pub(crate) struct Rivals {
    /// Orders that another copy paid, less those that we paid, since we last had none.
    behind: Cell<i64>,
    is_checking: Cell<bool>,
    is_check_due: Cell<bool>,
    is_giving_way: Cell<bool>,
}

impl Rivals {
    /// Whether to leave the coins and the queue alone.
    pub fn is_giving_way(&self) -> bool {
        self.is_giving_way.get()
    }

    pub(super) fn count_own_payment(&self) {
        self.behind.update(|behind| behind - 1);
    }

    pub(super) fn forget(&self) {
        self.behind.set(0);
    }
}

/// Another copy has paid an id that this one was asked for.
pub(super) fn found(wallet: &Wallet) {
    let rivals = &wallet.0.orders.rivals;
    rivals.behind.update(|behind| behind + 1);
    if rivals.is_giving_way() {
        return;
    }
    if rivals.behind.get() >= GIVE_WAY_BEHIND && wallet.queue_length() >= MIN_BACKLOG {
        rivals.is_giving_way.set(true);
        wallet.spawn(async |wallet| {
            give_way(&wallet).await;
            Ok(())
        });
        return;
    }
    rivals.is_check_due.set(true);
    if !rivals.is_checking.replace(true) {
        wallet.spawn(async |wallet| {
            let rivals = &wallet.0.orders.rivals;
            while rivals.is_check_due.take() && !rivals.is_giving_way() {
                check_queue(&wallet).await;
            }
            rivals.is_checking.set(false);
            Ok(())
        });
    }
}

/// Sends back the queued orders whose ids are used, and returns whether there were any.
async fn check_queue(wallet: &Wallet) -> bool {
    let peeks = (wallet.queued_ids().into_iter())
        .map(async |id| (wallet.may_be_paid(&id).await == Ok(true)).then_some(id));
    let used: BTreeSet<_> = join_all(peeks).await.into_iter().flatten().collect();
    wallet.unqueue(|order| order.id.as_ref().is_some_and(|id| used.contains(id)));
    !used.is_empty()
}

async fn give_way(wallet: &Wallet) {
    let rivals = &wallet.0.orders.rivals;
    for _ in 0..MAX_PAUSES {
        wallet.client().sleep(PAUSE).await;
        // A stalled id must not keep the pause from ending.
        let is_going_on =
            wallet.client().timeout(PAUSE * 2, check_queue(wallet)).await == Some(true);
        if !is_going_on || wallet.queue_length() < MIN_BACKLOG {
            break;
        }
    }
    rivals.is_giving_way.set(false);
    rivals.forget();
    wallet.coins_changed();
}
