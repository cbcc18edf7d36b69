//! The rules, over books that are kept in memory.

mod amendments;
mod books;
mod earlier_releases;
mod months;
mod payrolls;
mod repeats;
mod requests;
mod size;
mod slips;
