//! The rules by which a mark passes between nodes, or is ruled out. Copying only carries what they judge.

pub(crate) mod doubts;
mod leaver_accounts;
mod open_case;
pub(crate) mod recollection;
pub(crate) mod rulings;
mod shortlists;
pub(crate) mod testimony;
