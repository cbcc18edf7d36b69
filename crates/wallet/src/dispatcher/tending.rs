//! Keeping an online wallet ready to pay.

use super::Dispatcher;
use super::pool::Bid;
use crate::context::Result;

impl Dispatcher {
    /// An online wallet's housekeeping, for when no payment is waiting.
    pub fn tend_coins(&self) -> Result<()> {
        if !self.is_online() || self.is_watch_only() {
            return Ok(());
        }
        self.heed_stalls()?;
        self.check_old_coins_soon()?;
        let coins = self.read(|books| Ok(books.usable_coins()))?;
        let may_bid = coins > 0 && self.stays() && self.pool.borrow().bid == Bid::NotYet;
        if may_bid && !self.client().is_behind() {
            self.lead_early();
        }
        self.merge_at_leisure()
    }

    /// Takes the turn at the log, once, for a wallet that has money or is about to.
    pub fn lead_early(&self) {
        let is_first = matches!(self.pool.borrow().bid, Bid::NotYet | Bid::WithReading);
        if is_first && !self.is_watch_only() {
            self.pool.borrow_mut().bid = Bid::Asked;
            self.spawn(async |this| {
                this.await_import().await?;
                this.log.lead_early().await?;
                this.transfers.finish_transfers();
                this.pool.borrow_mut().bid = Bid::Won;
                this.signal.notify_all();
                Ok(())
            });
        }
    }

    /// Has the next reading of a search do that.
    pub fn lead_with_reading(&self) {
        if let bid @ Bid::NotYet = &mut self.pool.borrow_mut().bid {
            *bid = Bid::WithReading;
        }
    }

    /// Such a reading begins.
    pub fn on_reading(&self) {
        if self.pool.borrow().bid == Bid::WithReading {
            self.lead_early();
        }
    }

    pub fn is_bidding(&self) -> bool {
        matches!(self.pool.borrow().bid, Bid::WithReading | Bid::Asked)
    }

    pub fn on_paid(&self) {
        self.pool.borrow_mut().last_payment_at = Some(self.now());
    }
}
