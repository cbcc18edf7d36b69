//! Which draws of tickets a member may hold and mark.

mod fitness;
mod orphans;
mod ticket;

pub(crate) use self::fitness::is_unfit;
pub(crate) use self::orphans::is_live;
pub(crate) use self::ticket::{is_draw, is_malformed, ticket_in, with_witness};
