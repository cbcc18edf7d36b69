//! Who is a member. Every node holds the whole roster, and this crate keeps it up to date.
//!
//! A *fact* is one seat's newest state. It is made by the seat's *jury*, the members nearest to it.
//! A node adopts a fact only when `f+1` members of one group that its own roster has yielded have
//! signed it, or say that they hold it. So `f` liars can plant nothing. Nor can they make a group of true
//! facts in a false order: a fact waits until the members around it are known to have been together.
//!
//! There is no I/O here. Time, messages and a store come in, and [`Action`]s come out. The host
//! must make the store durable before it carries out a [`Action::Send`].

mod absences;
mod backfill;
mod book;
mod bootstrap;
mod budget;
mod bulletin;
mod census;
mod changes;
mod chronicle;
mod commons;
mod context;
mod dates;
mod debt;
mod departed;
mod equivocation;
mod fact;
mod gossip;
mod inquiry;
mod interface;
mod jury;
mod knocks;
mod levels;
mod life;
mod lookout;
mod lost_machine;
mod membership;
mod message;
mod pages;
mod patrol;
mod pending;
mod petitions;
mod polls;
mod proof;
mod provenance;
mod providers;
mod references;
mod retention;
mod seams;
mod seeking;
mod sightings;
mod solitude;
mod spread;
mod stagger;
mod stamp_schedule;
mod stamps;
mod surroundings;
mod tables;
#[cfg(test)]
mod tests;
mod trials;
mod votes;
mod warnings;
mod watch;
mod whereabouts;

pub use commons::Commons;
pub use departed::Departed;
pub use interface::{Action, Config, Listing, Reach, Setup, Standing, Wait, Whereabouts};
pub use levels::{Count, LevelStatus, Muster, Vigil};
pub use membership::{Membership, found};
pub use provenance::{has_run, is_own_life, lacks_seat};
pub use providers::{FEWEST_MEMBERS, Hosting, Provider, Providers, Room};

/// What is inside the bytes that [`Membership`] sends and takes. A node has no need of it.
pub mod wire {
    pub use crate::fact::{Certificate, Fact, Vouch};
    pub use crate::levels::Announcement;
    pub use crate::message::{Extent, Message, Need, Span, Sums};
    pub use crate::pages::page_digest;
    pub use crate::polls::{Agreement, Question};
    pub use crate::retention::Retention;
    pub use crate::spread::relays;
    pub use crate::stamps::Stamp;
    pub use crate::surroundings::Surroundings;
    pub use crate::tables::{FACTS, LEVEL};
}
