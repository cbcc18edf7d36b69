//! The order in which a copy has heard of refusals and cancels.
//!
//! A command may ask past those that its copy knew of when it began, and must heed all later ones. A clock
//! can be set back, so they are counted.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_store::{StoreError, StoreExt};

use super::Books;
use crate::event::Event;
use crate::fold::tables::HEAD;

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
    pub const UNCOUNTED: Self = Self(1);
}

impl Books {
    pub fn stops_heard(&self) -> Result<StopsHeard, StoreError> {
        Ok(self.store.load(HEAD, STOPS_HEARD)?.unwrap_or_default())
    }

    pub fn hear_stop(&mut self) -> Result<StopsHeard, StoreError> {
        let heard = StopsHeard(self.stops_heard()?.0.saturating_add(1));
        self.set_stops_heard(heard);
        self.events.push(Event::Stopped(heard));
        Ok(heard)
    }

    pub fn set_stops_heard(&mut self, heard: StopsHeard) {
        self.store.save(HEAD, STOPS_HEARD, &heard);
    }
}
