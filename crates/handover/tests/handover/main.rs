//! Real handovers between toy nodes. Facts arrive in any order and as late as a test likes, which
//! real gossip would hide.

mod cases;
mod excuses;
mod far;
mod node;
mod search;
mod stalls;
mod world;
