//! Schedules that random search finds too seldom. Each is harmless while every rule holds.
//!
//! They are sieges with groups of 4. The cast stands in a row, the closest to the contested
//! address first, and one of it is a liar.

use std::time::Duration;

use thistle_liar::Tactic;
use thistle_membership::wire::Fact;
use thistle_money::Output;
use thistle_overlay::Position;
use thistle_protocol::replication::{Message as Copying, Query};
use thistle_protocol::{Message, position_of};
use thistle_world::{Filter, Id, Verdict};

use crate::age_scripts::{CROWD, long_stall, lost_stand_in, old_certificates};
use crate::bridge_scripts::{
    bridged_denial, reported_rival, returned_group, seated_liar, unbound_returner, unheard_seal,
};
use crate::burst_scripts::{BULLETINS, LEAVES_CAST, bulletins};
use crate::denial_scripts::{
    distant_denial, dropped_denial, due_denial, early_denial, inherited_denial, relayed_denial,
    returners_denial, sleepers_denial, unnamed_denial, untold_denial, wiped_denial,
};
use crate::disk_scripts::{
    crowded_exit, displaced_empty_start, empty_starts, late_empty_start, listed_stall,
    recent_rollback, retired_backup,
};
use crate::excuse_scripts::{DETOUR_PLACES, NARROW_DETOUR, narrow_detour};
use crate::failure::{Checked, require};
use crate::half_scripts::{crowded_half, orphaned_half, unfounded_half};
use crate::loss_scripts::{
    busy_and_deaf, crashed_out, flapper, forced_out, late_starter, lone_loss, long_copy, no_roster,
    short_outage,
};
use crate::order_scripts::chosen_facts;
use crate::owners::scripts::{half_paid, lost_collector, lost_teller, rival_copies, slow_payer};
use crate::recovery::REPAIR_LIMIT;
use crate::settle_scripts::{
    burn_after_settle, inherited_settle, late_settle, parked_settle, refused_settle, stale_roster,
    stolen_keys,
};
use crate::stall_scripts::{stalled_mark, stalled_parent, stalled_settle};
use crate::ticket_scripts::{
    burnt_draw, forgotten_dealers, late_escrow, own_dealers, rival_draws, second_pick, stale_draw,
    unaware_holder, unpaid_draw,
};
use crate::trial::Trial;
use crate::vouch_scripts::{
    denied_spend, false_copies, half_vouched, repeated_vouch, split_vouches, strangers_vouch,
    unsynced_vouch,
};
use crate::waiver_scripts::{
    forgotten_mark, inherited_pardon, inherited_waiver, late_pardon, late_waiver, pardoned_draw,
    passed_over, unfair_pardon, waived_draw,
};

/// Far nodes that keep every roster and jury full. They come before the cast, as the seeds.
pub const EXTRAS: usize = 4;
/// Time enough for all that can happen to happen, resends included.
pub const SCENE: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub struct Script {
    pub name: &'static str,
    pub cast: usize,
    pub liar: usize,
    pub play: fn(&mut Trial) -> Checked,
}

pub const SCRIPTS: &[Script] = &[
    Script { name: "missed-group", cast: 6, liar: 3, play: |trial| missed_group(trial, false) },
    Script {
        name: "missed-group-and-farewell",
        cast: 6,
        liar: 3,
        play: |trial| missed_group(trial, true),
    },
    Script { name: "unsealed-reporters", cast: 6, liar: 3, play: unsealed_reporters },
    Script { name: "empty-hands", cast: 7, liar: 3, play: |trial| empty_hands(trial, false) },
    Script { name: "evicted-hands", cast: 7, liar: 3, play: |trial| empty_hands(trial, true) },
    Script { name: "lone-speaker", cast: 5, liar: 1, play: |trial| lone_speaker(trial, false) },
    Script { name: "last-speaker", cast: 5, liar: 1, play: |trial| lone_speaker(trial, true) },
    Script { name: "vanished-group", cast: 6, liar: 3, play: vanished_group },
    Script { name: "crossing-views", cast: 6, liar: 3, play: crossing_views },
    Script { name: "seated-liar", cast: 5, liar: 4, play: seated_liar },
    Script { name: "unheard-seal", cast: 7, liar: 3, play: unheard_seal },
    Script { name: "reported-rival", cast: 5, liar: 1, play: reported_rival },
    Script { name: "returned-group", cast: 5, liar: 1, play: returned_group },
    Script { name: "unbound-returner", cast: 5, liar: 3, play: unbound_returner },
    Script { name: "bridged-denial", cast: 6, liar: 3, play: bridged_denial },
    Script { name: "short-fleet", cast: 4, liar: 3, play: short_fleet },
    Script { name: "stray-half", cast: 6, liar: 1, play: stray_half },
    Script { name: "orphaned-half", cast: 4, liar: 3, play: orphaned_half },
    Script { name: "unfounded-half", cast: 4, liar: 3, play: unfounded_half },
    Script { name: "crowded-half", cast: 4, liar: 3, play: crowded_half },
    Script { name: "recent-rollback", cast: 4, liar: 1, play: |trial| recent_rollback(trial, 0) },
    Script {
        name: "recent-rollback-of-third",
        cast: 4,
        liar: 1,
        play: |trial| recent_rollback(trial, 2),
    },
    Script {
        name: "recent-rollback-of-fourth",
        cast: 4,
        liar: 1,
        play: |trial| recent_rollback(trial, 3),
    },
    Script { name: "empty-starts", cast: 6, liar: 3, play: empty_starts },
    Script { name: "late-empty-start", cast: 4, liar: 3, play: late_empty_start },
    Script { name: "displaced-empty-start", cast: 8, liar: 2, play: displaced_empty_start },
    Script { name: "crowded-exit", cast: 4, liar: 3, play: crowded_exit },
    Script { name: "listed-stall", cast: 6, liar: 3, play: listed_stall },
    Script { name: "retired-backup", cast: 5, liar: 3, play: retired_backup },
    Script { name: "lone-loss", cast: 6, liar: 3, play: lone_loss },
    Script { name: "short-outage", cast: 6, liar: 3, play: short_outage },
    Script { name: "busy-and-deaf", cast: 6, liar: 3, play: busy_and_deaf },
    Script { name: "flapper", cast: 6, liar: 3, play: flapper },
    Script { name: "forced-out", cast: 6, liar: 3, play: forced_out },
    Script { name: "crashed-out", cast: 6, liar: 3, play: crashed_out },
    Script { name: "late-starter", cast: 6, liar: 3, play: late_starter },
    Script { name: "long-copy", cast: 6, liar: 3, play: long_copy },
    Script { name: "no-roster", cast: 6, liar: 3, play: no_roster },
    Script { name: "strangers-vouch", cast: 5, liar: 4, play: strangers_vouch },
    Script { name: "repeated-vouch", cast: 4, liar: 3, play: repeated_vouch },
    Script { name: "split-vouches", cast: 5, liar: 2, play: split_vouches },
    Script { name: "late-settle", cast: 4, liar: 3, play: late_settle },
    Script { name: "parked-settle", cast: 4, liar: 3, play: parked_settle },
    Script { name: "burn-after-settle", cast: 4, liar: 3, play: burn_after_settle },
    Script { name: "inherited-settle", cast: 5, liar: 3, play: inherited_settle },
    Script { name: "refused-settle", cast: 4, liar: 3, play: refused_settle },
    Script { name: "stolen-keys", cast: 6, liar: 3, play: stolen_keys },
    Script { name: "stale-roster", cast: 6, liar: 3, play: stale_roster },
    Script { name: "wallet-slow-payer", cast: 4, liar: 3, play: slow_payer },
    Script { name: "wallet-half-paid", cast: 4, liar: 3, play: half_paid },
    Script { name: "denied-spend", cast: 4, liar: 3, play: denied_spend },
    Script { name: "inherited-denial", cast: 5, liar: 3, play: inherited_denial },
    Script { name: "relayed-denial", cast: 7, liar: 3, play: relayed_denial },
    Script { name: "wiped-denial", cast: 5, liar: 3, play: wiped_denial },
    Script { name: "dropped-denial", cast: 5, liar: 3, play: dropped_denial },
    Script { name: "returners-denial", cast: 5, liar: 3, play: returners_denial },
    Script { name: "unnamed-denial", cast: 5, liar: 3, play: unnamed_denial },
    Script { name: "early-denial", cast: 5, liar: 3, play: early_denial },
    Script { name: "sleepers-denial", cast: 6, liar: 3, play: sleepers_denial },
    Script { name: "untold-denial", cast: 6, liar: 3, play: untold_denial },
    Script { name: "distant-denial", cast: 8, liar: 3, play: distant_denial },
    Script { name: "due-denial", cast: 6, liar: 5, play: due_denial },
    Script { name: "half-vouched", cast: 4, liar: 3, play: half_vouched },
    Script { name: "false-copies", cast: 4, liar: 3, play: false_copies },
    Script { name: "unsynced-vouch", cast: 4, liar: 3, play: unsynced_vouch },
    Script { name: "burnt-draw", cast: 4, liar: 1, play: burnt_draw },
    Script { name: "own-dealers", cast: 4, liar: 1, play: own_dealers },
    Script { name: "second-pick", cast: 7, liar: 1, play: second_pick },
    Script { name: "rival-draws", cast: 4, liar: 1, play: rival_draws },
    Script { name: "stale-draw", cast: 6, liar: 1, play: stale_draw },
    Script { name: "unaware-holder", cast: 6, liar: 1, play: unaware_holder },
    Script { name: "unpaid-draw", cast: 4, liar: 1, play: unpaid_draw },
    Script { name: "forgotten-dealers", cast: 7, liar: 1, play: forgotten_dealers },
    Script { name: "wallet-rivals", cast: 4, liar: 3, play: rival_copies },
    Script { name: "wallet-lost-teller", cast: 4, liar: 3, play: lost_teller },
    Script { name: "wallet-lost-collector", cast: 4, liar: 3, play: lost_collector },
    Script { name: "late-escrow", cast: 4, liar: 1, play: late_escrow },
    Script { name: "waived-draw", cast: 4, liar: 1, play: waived_draw },
    Script { name: "late-waiver", cast: 4, liar: 1, play: late_waiver },
    Script { name: "inherited-waiver", cast: 5, liar: 3, play: inherited_waiver },
    Script { name: "pardoned-draw", cast: 4, liar: 1, play: pardoned_draw },
    Script { name: "unfair-pardon", cast: 4, liar: 1, play: unfair_pardon },
    Script { name: "late-pardon", cast: 4, liar: 1, play: late_pardon },
    Script { name: "inherited-pardon", cast: 5, liar: 3, play: inherited_pardon },
    Script { name: "forgotten-mark", cast: 4, liar: 3, play: forgotten_mark },
    Script { name: "passed-over", cast: 5, liar: 3, play: passed_over },
    Script { name: "long-stall", cast: 8, liar: 7, play: long_stall },
    Script { name: "stalled-parent", cast: 8, liar: 3, play: stalled_parent },
    Script { name: "stalled-settle", cast: 6, liar: 3, play: stalled_settle },
    Script { name: "stalled-mark", cast: 6, liar: 3, play: stalled_mark },
    Script { name: "lost-stand-in", cast: 8, liar: 7, play: lost_stand_in },
    Script { name: NARROW_DETOUR, cast: 9, liar: 6, play: narrow_detour },
    Script { name: "chosen-facts", cast: 6, liar: 4, play: chosen_facts },
    Script { name: "old-certificates", cast: CROWD, liar: 3, play: old_certificates },
    Script { name: BULLETINS, cast: LEAVES_CAST, liar: 3, play: bulletins },
];

/// The founders' positions: the extras far from `coin`'s address, and then the cast in its row.
pub fn line_up(script: &Script, coin: &Output) -> Vec<Position> {
    if script.name == NARROW_DETOUR {
        let address = position_of(&coin.key.address());
        return Vec::from(DETOUR_PLACES.map(|place| Position(address.0 ^ place << 56)));
    }
    let first_extra = script.cast.max(8);
    let (ranks, bits) = (
        (first_extra..first_extra + EXTRAS).chain(0..script.cast),
        (first_extra + EXTRAS - 1).leading_zeros(),
    );
    ranks.map(|rank| Position(position_of(&coin.key.address()).0 ^ (rank as u64) << bits)).collect()
}

/// Two nodes come, save a spend and go, while `sleeper` hears nothing. Then it learns it all at
/// once, and finds its group as it was.
fn missed_group(trial: &mut Trial, has_farewell: bool) -> Checked {
    let [first, second, stayer, _liar, displaced, sleeper] = trial.cast();
    let mut facts = trial.newcomers(&[first, second])?;
    if has_farewell {
        facts.push(trial.retirement(displaced)?);
    }
    trial.announce(&facts, &[sleeper])?;
    if has_farewell {
        trial.await_exit(displaced)?;
    }
    trial.save_only_at(&[first, second])?;
    let left = [trial.eviction(first), trial.eviction(second)];
    trial.tell(sleeper, &left);
    trial.tell(stayer, &left);
    trial.announce(&[&left[..], &facts].concat(), &[])
}

/// The same, but the old members only report in the view between, and neither seal nor are released in it.
fn unsealed_reporters(trial: &mut Trial) -> Checked {
    let [first, second, stayer, _liar, displaced, sleeper] = trial.cast();
    let facts = trial.newcomers(&[first, second])?;
    let deafness = trial.add_filter(move |envelope| match &envelope.message {
        Message::Handover(thistle_protocol::handover::Message::Report(report))
            if [stayer, displaced].contains(&envelope.to) =>
        {
            // They learn only that the new group is present.
            let is_heard = [first, second, stayer].contains(&envelope.from)
                && report.claims.iter().all(|claim| !claim.owed.is_empty());
            if is_heard { Verdict::Pass } else { Verdict::Drop }
        }
        _ => Verdict::Pass,
    });
    trial.announce(&facts, &[sleeper])?;
    trial.save_only_at(&[first, second])?;
    let left = [trial.eviction(first), trial.eviction(second)];
    [stayer, displaced, sleeper].into_iter().for_each(|id| trial.tell(id, &left));
    trial.lift(deafness);
    trial.announce(&left, &[])
}

/// `late` hears a successor before that has the spend, and a speaker after that is released.
/// That one drops the spend only if its old group ends, here by its own eviction.
fn empty_hands(trial: &mut Trial, ends_group: bool) -> Checked {
    let [one, other, late, _liar, speaker, second_speaker, bystander] = trial.cast();
    let mut facts = trial.newcomers(&[one, other, late])?;
    let gag = trial.save_only_at(&[speaker, second_speaker])?;
    if ends_group {
        facts.push(trial.eviction(speaker));
    }
    trial.announce(&facts, &[])?;

    trial.deafen(&[late, bystander], &[one, other, second_speaker]);
    trial.deafen(&[bystander], &[speaker]);
    let pause = trial.deafen(&[late], &[speaker]);
    trial.lift(gag);
    trial.run_for(SCENE)?;
    trial.lift(pause);
    trial.run_for(SCENE)
}

/// A node that alone has marked a spend is displaced before anyone has copied it, and comes back.
/// If its old group ends, here by a new incarnation of `member`, a release would let it drop the spend.
fn lone_speaker(trial: &mut Trial, ends_group: bool) -> Checked {
    let [newcomer, _liar, member, _, speaker] = trial.cast();
    let mut facts = trial.newcomers(&[newcomer])?;
    trial.save_only_at(&[speaker])?;
    if ends_group {
        let left = trial.eviction(member);
        trial.tell(member, &[left]);
        facts.push(trial.await_petition(member)?);
    }
    trial.announce(&facts, &[])?;
    let left = trial.eviction(newcomer);
    trial.announce(&[left], &[])
}

/// `sleeper` still owes a view whose members have handed over and vanished. Its successors
/// restart, and need its voice.
fn vanished_group(trial: &mut Trial) -> Checked {
    let [one, other, sleeper, _liar, gone, also_gone] = trial.cast();
    let mut facts = trial.newcomers(&[one, other])?;
    facts.extend([trial.eviction(gone), trial.eviction(also_gone)]);
    trial.announce(&facts, &[sleeper])?;
    trial.silence_liars();
    for id in [gone, also_gone] {
        trial.vanish(id);
    }
    for id in [one, other] {
        trial.restart(id);
    }
    Ok(())
}

/// A node retires, while `sleeper` learns of a newcomer instead. So `sleeper` owes a view that
/// names the leaver, and that no sealed view is later than.
fn crossing_views(trial: &mut Trial) -> Checked {
    let [newcomer, leaver, sleeper, _liar, _, _] = trial.cast();
    let (joined, left) = (trial.newcomers(&[newcomer])?, trial.retirement(leaver)?);
    trial.announce(&[left], &[sleeper, newcomer])?;
    trial.await_exit(leaver)?;
    trial.silence_liars();
    trial.tell(sleeper, &joined);
    trial.run_for(SCENE)
}

/// So many are evicted that no group is left. They must not wait for bases that cannot come.
fn short_fleet(trial: &mut Trial) -> Checked {
    let evicted = trial.world.nodes()[EXTRAS - 2..EXTRAS + 3].to_vec();
    let left: Vec<Fact> = evicted.iter().map(|id| trial.eviction(*id)).collect();
    trial.announce(&left, &[])?;
    let asking = trial.open_petitions().len();
    require!("script", asking == evicted.len(), "only {asking} have asked to return");
    Ok(())
}

/// The liar shows half of a conflict only to a node that copies ahead, and alone says that it has
/// taken it back. That node is displaced before it ever was a member, and drops the cell.
fn stray_half(trial: &mut Trial) -> Checked {
    let [newcomer, liar, member, _, outsider, _] = trial.cast();
    trial.set_tactic(Tactic::Honest);
    let left = [trial.eviction(newcomer), trial.eviction(outsider)];
    trial.announce(&left, &[])?;
    trial.add_filter(move |envelope| {
        let is_stopped = match &envelope.message {
            Message::Replication(Copying::Query(_, Query::Keep(_))) => envelope.to != liar,
            Message::Replication(Copying::Answer { .. }) => {
                [liar, outsider].contains(&envelope.from) && envelope.to != outsider
            }
            _ => false,
        };
        if is_stopped { Verdict::Drop } else { Verdict::Pass }
    });
    let [shown, rival] = trial.sign_scripted_halves();
    trial.offer(liar, &shown);
    trial.run_for(3 * SCENE)?;
    require!("script", trial.knowers() == [outsider], "{:?} hold the spend", trial.knowers());
    trial.set_tactic(Tactic::Deny);
    let joined = trial.await_petition(newcomer)?;
    trial.announce(&[joined], &[])?;
    trial.run_for(5 * SCENE)?;
    trial.offer(member, &rival);
    trial.run_for(SCENE)
}

impl Trial {
    pub fn cast<const COUNT: usize>(&self) -> [Id; COUNT] {
        self.world.nodes()[EXTRAS..].try_into().expect("the script names its whole cast")
    }

    /// Evicts `nodes`, and returns the facts that will bring them back. Only liars know those yet.
    pub fn newcomers(&mut self, nodes: &[Id]) -> Checked<Vec<Fact>> {
        let left: Vec<Fact> = nodes.iter().map(|id| self.eviction(*id)).collect();
        self.announce(&left, &[])?;
        nodes.iter().map(|id| self.await_petition(*id)).collect()
    }

    pub fn retirement(&mut self, id: Id) -> Checked<Fact> {
        self.retire_node(id);
        self.await_petition(id)
    }

    pub fn await_petition(&mut self, id: Id) -> Checked<Fact> {
        let key = self.world.peer(id).key;
        let find =
            |trial: &Self| trial.open_petitions().into_iter().find(|fact| fact.seat.key == key);
        self.wait_until("script", REPAIR_LIMIT, |trial| {
            find(trial).is_none().then(|| format!("{id:?} asks for nothing"))
        })?;
        let fact = find(self).expect("the wait is over");
        self.issue(fact);
        Ok(fact)
    }

    pub fn await_exit(&mut self, id: Id) -> Checked {
        self.wait_until("script", REPAIR_LIMIT, |trial| {
            trial.world.is_running(id).then(|| format!("{id:?} has not retired"))
        })
    }

    /// Tells all nodes but `uninformed`, and lets them act on it.
    pub fn announce(&mut self, facts: &[Fact], uninformed: &[Id]) -> Checked {
        for id in self.world.nodes().into_iter().filter(|id| !uninformed.contains(id)) {
            self.tell(id, facts);
        }
        self.run_for(SCENE)
    }

    /// Has `speakers` acknowledge a spend of the contested key, which the returned filter keeps
    /// from all others.
    pub fn save_only_at(&mut self, speakers: &[Id]) -> Checked<Filter> {
        let spend = self.sign_scripted_duel();
        speakers.iter().for_each(|id| self.offer(*id, &spend));
        let gag = self.silence(speakers.to_vec());
        self.run_for(SCENE)?;
        require!("script", self.knowers() == speakers, "{:?} hold the spend", self.knowers());
        Ok(gag)
    }

    fn deafen(&mut self, listeners: &[Id], speakers: &[Id]) -> Filter {
        let (listeners, speakers) = (listeners.to_vec(), speakers.to_vec());
        self.add_filter(move |envelope| {
            if listeners.contains(&envelope.to) && speakers.contains(&envelope.from) {
                Verdict::Drop
            } else {
                Verdict::Pass
            }
        })
    }
}
