//! A say in each payment that a handle orders.

use std::any::Any;
use std::sync::Arc;

use futures_util::future::LocalBoxFuture;
use thistle_money::Amount;
use thistle_wallet::{Fingerprint, Wallet};

use crate::{Error, Handle};

/// It is dropped on the wallet's thread, once the call that got it can order nothing more.
pub type Pass = Box<dyn Any>;

/// A payment that a call may order.
pub struct Due {
    /// It pays once.
    pub id: String,
    /// The sum for all its recipients.
    pub amount: Amount,
    /// `None` for a payout's batch, which is ordered only once the log has its booking.
    pub request: Option<Fingerprint>,
}

/// Decides which payments a [handle](Handle::behind) may order.
pub trait Gate: Send + Sync {
    /// Agrees to each of these ids paying up to its amount, or to none. It runs on the wallet's thread.
    fn admit<'a>(
        &'a self,
        wallet: &'a Wallet,
        dues: Vec<Due>,
    ) -> LocalBoxFuture<'a, Result<Pass, Error>>;
}

impl Handle {
    /// A clone whose payments and payouts must each pass `gate`. [`Handle::run`] need not.
    #[must_use]
    pub fn behind(&self, gate: Arc<dyn Gate>) -> Handle {
        let mut handle = self.clone();
        handle.gate = gate;
        handle
    }
}

pub(crate) struct Open;

impl Gate for Open {
    fn admit<'a>(&'a self, _: &'a Wallet, _: Vec<Due>) -> LocalBoxFuture<'a, Result<Pass, Error>> {
        Box::pin(async { Ok(Box::new(()) as Pass) })
    }
}
