//! [Scripts](crate::scripts) in which much time passes.

use thistle_membership::wire::Fact;
use thistle_overlay::Stage;
use thistle_store::MemoryStore;
use thistle_world::Id;

use crate::failure::{Checked, require};
use crate::recovery::REPAIR_LIMIT;
use crate::scripts::SCENE;
use crate::trial::Trial;

/// With the extras, enough for one half of the fleet to be far from the other.
pub const CROWD: usize = 60;

/// Members are down while others pass through their stalled groups and vanish. Then they come back.
pub fn long_stall(trial: &mut Trial) -> Checked {
    let [first, second, third, one, other, another, _, _liar] = trial.cast();
    let passers = [first, second, third];
    let arrivals = trial.newcomers(&passers)?;
    trial.silence_liars();
    let absent = [one, other, another];
    absent.into_iter().for_each(|id| trial.world.crash(id));
    for arrival in arrivals {
        trial.announce(&[arrival], &[])?;
    }
    for passer in [second, third] {
        trial.vanish(passer);
    }
    for passer in [second, third] {
        let left = trial.eviction(passer);
        trial.announce(&[left], &[])?;
    }
    absent.into_iter().for_each(|id| trial.restart(id));
    Ok(())
}

/// One member is down and another is lost, so their cell stalls. The first one's stand-in is lost too,
/// and a survivor restarts. The cell must reopen without either of the lost.
pub fn lost_stand_in(trial: &mut Trial) -> Checked {
    let [away, lost, survivor, _, stand_in, _, _, _liar] = trial.cast();
    trial.silence_liars();
    let left = [away, lost, stand_in].map(|id| trial.eviction(id));
    [away, lost].into_iter().for_each(|id| trial.world.crash(id));
    trial.announce(&left[..1], &[])?;
    trial.world.crash(stand_in);
    trial.restart(survivor);
    trial.announce(&left, &[])?;
    let is_shut = move |trial: &Trial| {
        trial.world.node(survivor).is_none_or(|it| it.sealed_group(left[0].seat.position).is_none())
    };
    require!("script", is_shut(trial), "the cell has not stalled");
    trial.restart(away);
    trial.announce(&left, &[])?;
    trial.wait_until("stuck", REPAIR_LIMIT, |trial| {
        is_shut(trial).then(|| "the cell stays shut with a majority of its disks back".to_owned())
    })
}

/// A node retires, and the far half forgets it. Then all are shown that it is a member, by today's jury.
pub fn old_certificates(trial: &mut Trial) -> Checked {
    let cast: [Id; CROWD] = trial.cast();
    let (leaver, keeper, wiped, sleeper, far) = (cast[0], cast[1], cast[44], cast[50], cast[56]);
    let key = trial.world.peer(leaver).key;
    let member = Fact { seat: *trial.world.roster().get(&key).expect("it is a founder"), moves: 0 };
    let stage_at = move |trial: &Trial, id: Id| {
        let seat = trial.world.node(id).and_then(|node| node.roster().get(&key));
        seat.map_or(Stage::ABSENT, |seat| seat.stage)
    };
    trial.raise_siege()?;
    trial.world.crash(sleeper);
    for id in [cast[10], cast[16], cast[22], cast[28]] {
        let left = trial.eviction(id);
        trial.announce(&[left], &[])?;
    }
    trial.retire_node(leaver);
    trial.await_exit(leaver)?;
    trial.run_for(SCENE * 4)?;
    require!("script", stage_at(trial, far) == Stage::ABSENT, "{far:?} has not forgotten");
    require!("view_went_back", stage_at(trial, keeper).has_left(), "{keeper:?} has forgotten");

    // Nobody can then tell the sleeper just what has changed since it stopped.
    for id in trial.world.nodes().into_iter().filter(|id| ![leaver, sleeper].contains(id)) {
        trial.restart(id);
    }
    trial.run_for(SCENE)?;
    trial.restart(sleeper);
    trial.wait_until("stuck", REPAIR_LIMIT, |trial| {
        stage_at(trial, sleeper).is_live().then(|| format!("{sleeper:?} has not caught up"))
    })?;
    trial.replace_disk(wiped, MemoryStore::new());
    trial.wait_until("stuck", REPAIR_LIMIT, |trial| {
        let has_roster = trial.world.node(wiped).is_some_and(|it| !it.roster().live().is_empty());
        (!has_roster).then(|| format!("{wiped:?} has no roster"))
    })?;
    trial.world.nodes().into_iter().for_each(|id| trial.tell_if(id, &[member], |_, _| true));
    for _ in 0..50 {
        trial.run_for(SCENE / 50)?;
        let believer = trial.world.nodes().into_iter().find(|id| stage_at(trial, *id).is_live());
        require!("revived", believer.is_none(), "{believer:?} takes the leaver for a member");
    }
    Ok(())
}
