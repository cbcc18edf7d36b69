//! Where nodes can be reached, and which of them share a provider.

pub mod knocks;
pub mod own;
pub mod providers;
pub mod relocation;
pub mod sightings;
