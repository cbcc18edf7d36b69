//! Notices members that have gone silent or do no work, and decides when to evict them.

pub mod absences;
pub mod census;
pub mod idlers;
pub mod isolation;
pub mod lost_machine;
pub mod patrol;
pub mod quick_eviction;
pub mod trials;
pub mod warnings;
pub mod watch;
