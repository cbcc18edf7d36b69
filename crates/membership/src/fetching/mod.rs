//! How a node gets a first roster, and the old facts that it lacks.

pub mod backfill;
pub mod bootstrap;
pub mod pages;
pub mod seams;
