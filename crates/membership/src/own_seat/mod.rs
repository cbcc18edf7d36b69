//! This node's own seat: its incarnations, and whether its disk is the newest that it has had.

mod circle;
pub mod life;
pub mod provenance;
pub mod stagger;
pub mod stamp_schedule;
pub mod stamps;
