//! The count of the refusals and cancels that a copy has heard of.

use thistle_books::{Books, StopsHeard, WalletError};

use super::Wallet;
use crate::context::Result;

impl Wallet {
    /// Makes this run later than [`StopsHeard::UNCOUNTED`], if an earlier one has folded anything.
    pub(super) fn hear_uncounted_stops(&self) -> Result<(), WalletError> {
        let has_folded = self.0.read(|books| Ok(books.cursor().entries() > 0))?;
        if has_folded && self.stops_heard()? < StopsHeard::UNCOUNTED {
            // It needs no sync of its own, since the next run would count it anew.
            let heard = self.0.books.borrow_mut().hear_stop();
            self.0.stop_on_error(heard)?;
            self.0.deliver()?;
        }
        Ok(())
    }

    /// The present moment, for a run that begins now.
    pub fn stops_heard(&self) -> Result<StopsHeard, WalletError> {
        self.0.read(Books::stops_heard)
    }

    /// Has `observer` show the count to commands that cannot open the store yet. It must not call the wallet.
    /// The count goes on from what they were last `shown`, which a store that has crashed or was rebuilt may lack.
    pub fn observe_stops(
        &self,
        shown: StopsHeard,
        observer: impl Fn(StopsHeard) + 'static,
    ) -> Result<(), WalletError> {
        let own = self.stops_heard()?;
        if own > shown {
            observer(own);
        } else if own < shown {
            self.0.change(|books| books.set_stops_heard(shown))?;
        }
        self.0.stop_observer.replace(Some(Box::new(observer)));
        Ok(())
    }
}
