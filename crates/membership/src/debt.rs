//! A rate, measured as a debt that events add to and time pays off.

use std::time::Duration;

use thistle_protocol::Time;

#[derive(Default)]
pub struct Debt {
    paid_at: Time,
}

impl Debt {
    pub fn add(&mut self, now: Time, amount: Duration) {
        self.paid_at = self.paid_at.max(now) + amount;
    }

    /// Like [`Self::add`], but forgives what is over `most`.
    pub fn add_up_to(&mut self, now: Time, amount: Duration, most: Duration) {
        self.add(now, amount);
        self.paid_at = self.paid_at.min(now + most);
    }

    pub fn left(&self, now: Time) -> Duration {
        self.paid_at - now
    }
}
