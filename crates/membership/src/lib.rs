//! Who is a member. Every node holds the whole roster, and this crate keeps it up to date.
//!
//! A *fact* is one seat's newest state. It is made by the seat's *jury*, the `3f+1` live members
//! nearest to it, itself aside. A node adopts a fact in one of two ways only: on a certificate
//! from a jury that its own roster yields, or when `f+1` members of one such group say that they
//! hold it. So `f` liars can plant nothing.
//!
//! There is no I/O here. Time, messages and a store come in, and [`Action`]s come out. The host
//! must make the store durable before it carries out a [`Action::Send`].

mod book;
mod bootstrap;
mod budget;
mod commons;
mod context;
mod equivocation;
mod fact;
mod gossip;
mod inquiry;
mod interface;
mod life;
mod membership;
mod message;
mod petitions;
mod sightings;
mod spread;
mod stamps;
mod tables;
#[cfg(test)]
mod tests;
mod votes;
mod watch;

pub use commons::Commons;
pub use interface::{Action, Config, Setup, Standing, Wait};
pub use membership::{Membership, found};

/// What is inside the bytes that [`Membership`] sends and takes. A node has no need of it.
pub mod wire {
    pub use crate::bootstrap::page_digest;
    pub use crate::fact::{Certificate, Fact};
    pub use crate::message::{Message, Need, Span, Sums};
    pub use crate::spread::relays;
    pub use crate::stamps::Stamp;
    pub use crate::tables::FACTS;
}
