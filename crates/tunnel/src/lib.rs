//! A wallet's side of gateways: what a WebSocket carries, and which one to use.
//!
//! Nothing here has a socket, a thread or a clock. Whoever has them drives a [`Piloted`] host, does
//! the [`Pilot`]'s [`Action`]s, and sends each datagram as a [`Frame`] on the [`Pilot::line`].
//! `docs/gateways.md` has the rules.

mod dialer;
mod frame;
mod pilot;
mod piloted;

pub use dialer::{Action, DIAL_PATIENCE, Line};
pub use frame::{Frame, FrameError, MAX_DATAGRAM_FRAME_BYTES, MAX_FRAME_BYTES, Welcome};
pub use pilot::Pilot;
pub use piloted::Piloted;
pub use thistle_transport::limits::DATAGRAM_BYTES;
