//! The walks, against scripted members that can hold any record and tell any lie.

mod currency;
mod script;
mod settles;
mod walks;
