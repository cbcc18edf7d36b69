//! The walks, against scripted members that can hold any record and tell any lie.

mod currency;
mod following;
mod full_size;
mod script;
mod settles;
mod walks;
