//! Finishing the payouts of releases up to 0.6.0.
//!
//! ```text
//! unadopted  how the guard sees that
//! runs       how a run books it, and what else it asks of earlier releases
//! cancel     what a cancel finds
//! ```

mod cancel;
mod runs;
mod unadopted;

pub(crate) use runs::Looks;
pub(crate) use unadopted::Unadopted;
