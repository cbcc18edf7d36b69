//! [Scripts](crate::scripts) about the views that a cell may seal without hearing.

use crate::failure::Checked;
use crate::scripts::SCENE;
use crate::trial::Trial;

pub const NARROW_DETOUR: &str = "narrow-detour";
/// Where its extras and its cast stand, in 256ths of the space from the contested address.
pub const DETOUR_PLACES: [u64; 13] = [0xc0, 0xd0, 0xe0, 0xf0, 0, 1, 2, 3, 8, 12, 0x80, 0x90, 0xa0];

/// `laggard` seals a base that is heavy with the flapper's facts. A cluster then has a narrow view
/// without them. When half of it has left, its wide view is later than that base, and yet lighter.
pub fn narrow_detour(trial: &mut Trial) -> Checked {
    let [one, other, third, fourth, _bridge, flapper, _liar, laggard, helper] = trial.cast();
    let mut facts = trial.newcomers(&[one, other, third, fourth, flapper])?;
    let mut flaps = Vec::from_iter(facts.pop());
    for _ in 0..12 {
        flaps.push(trial.eviction(flapper));
        trial.tell(flapper, &flaps);
        flaps.push(trial.await_petition(flapper)?);
    }
    flaps.push(trial.eviction(flapper));
    [laggard, helper].into_iter().for_each(|id| trial.tell(id, &flaps[flaps.len() - 1..]));
    trial.run_for(SCENE)?;

    trial.announce(&facts, &[laggard])?;
    let left = [trial.eviction(third), trial.eviction(fourth)];
    trial.announce(&left, &[laggard, helper])?;
    trial.save_only_at(&[one, other])?;
    let last = [trial.eviction(one), trial.eviction(other)];
    trial.announce(&[&last[..], &left, &flaps[flaps.len() - 1..]].concat(), &[])
}
