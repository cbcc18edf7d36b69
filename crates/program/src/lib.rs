//! What the commands share: small files, and printing.

pub mod files;
pub mod output;
