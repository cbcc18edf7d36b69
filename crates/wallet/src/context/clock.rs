//! Where a wallet's dates come from. Its timers run on the host's time, which no step or sleep moves.

/// What dates the history and unpaid notes. No money depends on it.
#[derive(Clone, Copy, Debug)]
pub enum Clock {
    /// Asked for each date, in milliseconds since 1970, since a machine sleeps and its clock gets set.
    Wall(fn() -> u64),
    /// Follows the host's time, so that a simulation repeats.
    Simulated {
        /// The date at which the wallet is opened.
        unix_ms_at_open: u64,
    },
}

impl Default for Clock {
    fn default() -> Self {
        Self::Simulated { unix_ms_at_open: 0 }
    }
}
