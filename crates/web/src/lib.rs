//! The wallet in a browser: WebAssembly that runs in a Worker, and answers the same page as a served wallet.
//!
//! Only `bindings` speaks to JavaScript, which owns the files, the WebSockets and the timer. That script and
//! the screens are in `crates/serve/page`, and `bundle`, beside this crate's manifest, puts them together.

mod bindings;
mod clock;
mod device;
mod history;
mod link;
mod routes;
mod running;
mod scan;
mod storage;
mod unanswered;
