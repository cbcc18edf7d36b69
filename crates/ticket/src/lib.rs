//! The draw that gives a paying node a position which it can neither predict nor pick.
//!
//! It is run by the group at the address of the joiner's [`draw_secret`]:
//!
//! 1. **Deal.** Each member shares a secret among the group, so that any `f+1` can recover it.
//! 2. **Approve.** Each member says which [`Dealing`]s gave it a good share. The joiner keeps those
//!    that `2f+1` approve, as its [`Draw`]: `f` faulty members cannot stop them from opening.
//! 3. **Pay.** The node key signs the [`payment`], which destroys the price and names the draw's key.
//! 4. **Fix.** That key signs the draw, as a spend that holds no money: see [`Ticket`]. Members mark
//!    it only if it is paid for and fair. It reaches them through an [`escrow`].
//! 5. **Reveal.** A member that knows the draw is saved gives up its shares. Each member collects
//!    them in an [`Opening`], and keeps the [`Admission`]. The position is a hash of the secrets.
//!
//! A key has at most one saved spend, and a [second key](second_secret) draws only if the first can have none.
//! So a payment has at most one position. Members keep no state for a draw that is not paid for: see [`answer`].

mod admission;
mod dealing;
mod draw;
pub mod escrow;
mod member;
mod sharing;
mod ticket;
mod waiver;

pub use admission::{Admission, AdmissionError, Admitted, check_coin};
pub use dealing::Dealing;
pub use draw::{Draw, Opening};
pub use member::{DrawRefusal, DrawReply, DrawRequest, Member, answer};
pub use sharing::Share;
pub use ticket::{Form, Ticket, draw_secret, payment};
pub use waiver::{Plea, Waived, is_waiver, second_secret};
