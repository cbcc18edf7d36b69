//! The README's first steps, on real node processes. The other commands are among the long tests.

mod demo;
mod devnet;
#[expect(dead_code, reason = "the long tests use the rest")]
#[path = "../commands/support.rs"]
mod support;
