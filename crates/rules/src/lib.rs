//! The rules that guard the money at one member. They use no time, randomness or storage.
//!
//! A member *marks* a spend when it knows that the spend's parents passed. It *speaks* for a marked
//! spend, to a client or to a child's group, only while it knows no other spend of the key. A spend
//! is *saved* once a majority of one group has spoken for it. Two majorities share an honest member,
//! who spoke for only one, so at most one spend of a key is ever saved. `docs/protocol.md` has the
//! whole argument.
//!
//! Each step takes the one before as a value that only this crate can make:
//!
//! ```text
//! Words --majority--> Vouched --every parent--> Passed --no rival--> Grant --merge--> a mark
//! Shown --signatures--> Vouched
//! Shown --signatures--> Vouches --no rival of the parent--> Grant, for a settle
//!                                       f+1 members have the mark --> Grant
//! a mark --a mandate, no rival--> Pledge, which a node signs as its acknowledgement
//! ```

mod grant;
mod merge;
mod pledge;
mod shown;
mod words;

pub use grant::{Grant, Passed, backs};
pub use merge::{Merged, merge};
pub use pledge::Pledge;
pub use shown::{Shown, Vouches};
pub use words::{Finding, Vouched, Word, Words};
