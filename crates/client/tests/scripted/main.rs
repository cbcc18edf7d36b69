//! The client against scripted members, on a virtual clock.

mod denials;
mod deputies;
mod inboxes;
mod large;
mod load;
mod member;
mod ranks;
mod routing;
mod slots;
mod spends;
mod stage;
mod tasks;
