//! How many more trials a juror may hold. The count is on disk, or neighbours that crash in turn
//! would never run out.

use std::time::Duration;

use thistle_store::{Store, StoreError, StoreExt};

use crate::context::Context;
use crate::debt::Debt;
use crate::liveness::watch::GRACE_TICKS;
use crate::tables;

/// A juror holds this many trials in a row, and as many in each further grace period. Beyond that it
/// pings nobody, since many trials mean a wider fault, or full links that pings would only burden.
const TRIALS_PER_GRACE: u32 = 3;

pub struct Trials {
    debt: Debt,
    /// How many were still owed at the last save. Time in which the node is down pays off none.
    saved: u32,
}

fn price(context: &Context) -> Duration {
    context.tick * GRACE_TICKS / TRIALS_PER_GRACE
}

impl Trials {
    pub fn load(context: &Context, store: &dyn Store) -> Result<Self, StoreError> {
        let saved = store.load(tables::TRIALS, &[])?.unwrap_or(0);
        let mut debt = Debt::default();
        debt.add(context.now, price(context) * saved.min(TRIALS_PER_GRACE));
        Ok(Self { debt, saved })
    }

    fn owed(&self, context: &Context) -> u32 {
        self.debt.left(context.now).as_nanos().div_ceil(price(context).as_nanos()) as u32
    }

    pub fn are_spent(&self, context: &Context) -> bool {
        self.owed(context) >= TRIALS_PER_GRACE
    }

    pub fn hold_one(&mut self, context: &Context) {
        self.debt.add(context.now, price(context));
    }

    pub fn save(&mut self, context: &Context, store: &mut dyn Store) {
        let owed = self.owed(context);
        if std::mem::replace(&mut self.saved, owed) != owed {
            store.save(tables::TRIALS, &[], &owed);
        }
    }
}
