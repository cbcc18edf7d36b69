//! Getting up to date, and staying so.
//!
//! ```text
//! freshness  the one test of "up to date"
//! closing    the one test of "complete" for a period
//! looks      which the callers of a running wallet share
//! search     finds what happened while this copy was not looking
//! moments    adds up income and spending of one moment
//! passes     ask after many coins in the background
//! sync       a search, and then the housekeeping
//! online     running continuously
//! ```

mod closing;
mod freshness;
mod looks;
mod moments;
mod online;
mod passes;
mod search;
mod sync;

pub use closing::Incomplete;
pub(crate) use search::Search;
pub use sync::SyncReport;

use crate::context::part;
use crate::dispatcher::Dispatcher;
use crate::old::Old;
use crate::orders::Orders;
use crate::receiving::Receiving;
use crate::transfers::Transfers;
use freshness::Freshness;
use looks::Looks;
use moments::Moments;
use online::Online;
use passes::Passes;

part! {
    pub(crate) struct Watching(
        context, transfers: Transfers, old: Old, receiving: Receiving, dispatcher: Dispatcher, orders: Orders
    ) {
        freshness: Freshness = Freshness::new(&context.books.borrow()),
        looks: Looks,
        moments: Moments,
        passes: Passes,
        online: Online = Online::new(context.now()),
    }
}

impl Watching {
    pub fn freshness(&self) -> &Freshness {
        &self.freshness
    }

    pub fn moments(&self) -> &Moments {
        &self.moments
    }
}
