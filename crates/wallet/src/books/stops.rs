//! The order in which a copy has heard of refusals and cancels.
//!
//! A command may ask past those that its copy knew of when it began, and must heed all later ones. A clock
//! can be set back, so they are counted.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_store::{StoreError, StoreExt};

use super::{Books, HEAD};
use crate::{Wallet, WalletError};

const STOPS_HEARD: &[u8] = b"stops-heard";

/// A moment in one copy's life, as a count that rises with each refusal and cancel that it hears of.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize
)]
pub struct StopsHeard(pub u64);

impl StopsHeard {
    /// Stands for when release 0.5.0 folded another copy's refusal, which it did not count.
    pub(crate) const UNCOUNTED: Self = Self(1);
}

pub(super) type Observer = Box<dyn Fn(StopsHeard)>;

impl Books {
    pub fn stops_heard(&self) -> Result<StopsHeard, StoreError> {
        Ok(self.store.load(HEAD, STOPS_HEARD)?.unwrap_or_default())
    }

    pub fn hear_stop(&mut self) -> Result<StopsHeard, StoreError> {
        let heard = StopsHeard(self.stops_heard()?.0.saturating_add(1));
        self.store.save(HEAD, STOPS_HEARD, &heard);
        self.stop_observer.iter().for_each(|observer| observer(heard));
        Ok(heard)
    }
}

impl Wallet {
    /// Makes this run later than [`StopsHeard::UNCOUNTED`], if an earlier one has folded anything.
    pub(crate) fn hear_uncounted_stops(&self) -> Result<(), WalletError> {
        let has_folded = self.read(|books| Ok(books.cursor.entries() > 0))?;
        if has_folded && self.stops_heard()? < StopsHeard::UNCOUNTED {
            // It needs no sync of its own, since the next run would count it anew.
            let heard = self.0.books.borrow_mut().hear_stop();
            self.stop_on_error(heard)?;
        }
        Ok(())
    }

    /// The present moment, for a run that begins now.
    pub fn stops_heard(&self) -> Result<StopsHeard, WalletError> {
        self.read(Books::stops_heard)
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
            self.change(|books| books.store.save(HEAD, STOPS_HEARD, &shown))?;
        }
        self.0.books.borrow_mut().stop_observer = Some(Box::new(observer));
        Ok(())
    }
}
