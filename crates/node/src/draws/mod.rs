//! Which draws of tickets a member may hold and mark.

mod beside;
mod fitness;
mod orphans;
mod ticket;

pub(crate) use self::beside::read_beside;
pub(crate) use self::fitness::{is_unfit, was_fair};
pub(crate) use self::orphans::is_live;
pub(crate) use self::ticket::{is_draw, is_malformed, paid_ticket, ticket_in, with_witness};
