//! What this node holds: the facts, their sums and their history, in memory and on disk.

pub mod book;
pub mod changes;
pub mod dates;
pub mod departed;
pub mod fact;
pub mod history;
pub mod retention;
