//! Single scenarios against real node processes, written with bare spends.

mod cuts;
mod late_burn;
mod refusals;
mod replacement;
mod rig;
