//! What the commands share: small files, and printing.

pub mod destination;
pub mod files;
pub mod home;
pub mod open_files;
pub mod output;
pub mod socket;
