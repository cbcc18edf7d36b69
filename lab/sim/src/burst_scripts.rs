//! A [script](crate::scripts) in which roster changes come fast enough for bulletins. Few storms have that.

use thistle_liar::Tactic;
use thistle_world::Id;

use crate::failure::{Checked, require};
use crate::trial::Trial;

/// Its nodes act as in a large fleet.
pub const BULLETINS: &str = "bulletins";
/// With the extras, eight full leaves.
pub const LEAVES_CAST: usize = 28;

/// Twelve nodes are evicted at once, and return. Honest relays send bulletins, and the liar forges some.
pub fn bulletins(trial: &mut Trial) -> Checked {
    let cast: [Id; LEAVES_CAST] = trial.cast();
    trial.raise_siege()?;
    trial.set_tactic(Tactic::Misreport);
    let facts = Vec::from_iter(cast.iter().step_by(2).take(12).map(|id| trial.eviction(*id)));
    trial.announce(&facts, &[])?;
    require!("script", trial.oracle.bulletins > 0, "no honest node sent a bulletin");
    require!("script", trial.oracle.forged_bulletins > 0, "the liar forged no bulletin");
    Ok(())
}
