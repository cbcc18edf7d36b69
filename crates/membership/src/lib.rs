//! Who is a member. Every node holds the whole roster, and this crate keeps it up to date.
//!
//! A *fact* is one seat's newest state. It is made by the seat's *jury*, the members nearest to it.
//! A node adopts a fact only when `f+1` members of one group that its own roster has yielded have
//! signed it, or say that they hold it. So `f` liars can plant nothing. Nor can they make a group of true
//! facts in a false order: a fact waits until the members around it are known to have been together.
//!
//! There is no I/O here. Time, messages and a store come in, and [`Action`]s come out. The host
//! must make the store durable before it carries out a [`Action::Send`].

mod addresses;
mod adopting;
mod budget;
mod causes;
mod commons;
mod context;
mod debt;
mod fetching;
mod interface;
mod levels;
mod liveness;
mod membership;
mod message;
mod own_seat;
mod roster;
mod spreading;
mod tables;
#[cfg(test)]
mod tests;
mod voting;

pub use addresses::providers::{FEWEST_MEMBERS, Hosting, Provider, Providers, Room};
pub use commons::Commons;
pub use interface::{Action, Config, Listing, Reach, Setup, Standing, Wait, Whereabouts};
pub use levels::{Count, LevelStatus};
pub use membership::{Membership, found};
pub use own_seat::provenance::{has_run, is_own_life, lacks_seat};
pub use roster::departed::Departed;

/// What is inside the bytes that [`Membership`] sends and takes. A node has no need of it.
pub mod wire {
    pub use crate::adopting::polls::{Agreement, Question};
    pub use crate::adopting::surroundings::Surroundings;
    pub use crate::fetching::pages::page_digest;
    pub use crate::levels::{Announcement, Proof};
    pub use crate::message::{Extent, Message, Need, Span, Sums};
    pub use crate::own_seat::stamps::Stamp;
    pub use crate::roster::fact::{Certificate, Fact, Vouch};
    pub use crate::roster::retention::Retention;
    pub use crate::spreading::batches::{Change, Word};
    pub use crate::spreading::tree::relays;
    pub use crate::tables::{FACTS, LEVEL};
}
