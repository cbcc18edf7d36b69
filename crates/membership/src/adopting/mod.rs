//! When a fact that this node has heard of may enter its roster.

pub mod pending;
pub mod polls;
pub mod proof;
pub mod references;
pub mod rumours;
pub mod surroundings;
pub mod upstream;
