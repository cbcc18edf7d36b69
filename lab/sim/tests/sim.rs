//! A few seeds and every script, through the same entry as the command.

use std::num::NonZeroUsize;
use std::ops::Range;

use thistle_sim::{Args, Report, run, scale, script_names};

fn args(seeds: Range<u64>, script: Option<&str>) -> Args {
    let (until, without, script) = (Vec::new(), Vec::new(), script.map(str::to_owned));
    Args {
        seeds,
        threads: None,
        until,
        without,
        script,
        most_founders: None,
        machines: false,
        large: false,
        standbys: None,
        safety_only: false,
        past_blind_successors: false,
        shelves: false,
        aged: false,
        flooded: false,
        junk: 0,
        heirs: false,
        trace: false,
    }
}

fn search(seeds: Range<u64>, script: Option<&str>) -> Report {
    run(args(seeds, script)).unwrap()
}

#[test]
fn the_first_seeds_break_no_promise_and_do_real_work() {
    let report = search(0..120, None);
    assert_eq!(report.violations, 0, "{:#?}", report.failures);
    assert!(report.seeds_safety_only + report.seeds_dropped < report.seeds_run / 2);
    assert!(report.spends_saved > 0 && report.payments_final > 0);
    for event in ["conflicts", "ambush", "roster_changes", "join", "wipe", "unmount", "return_disk"]
    {
        assert!(report.events.0[event] > 0, "{event}");
    }
}

#[test]
fn no_promise_breaks_when_addresses_change_or_are_walled_off_or_nodes_are_copied() {
    let report = search(40..80, None);
    assert_eq!(report.violations, 0, "{:#?}", report.failures);
    for event in ["renumber", "wall", "copy_node"] {
        assert!(report.events.0[event] > 0, "{event}");
    }
}

#[test]
fn no_promise_breaks_when_left_facts_go_straight_to_disk() {
    let report = run(Args { shelves: true, ..args(0..20, None) }).unwrap();
    assert_eq!(report.violations, 0, "{:#?}", report.failures);
    assert!(report.events.0["roster_changes"] > 0);
}

#[test]
fn no_promise_breaks_when_seats_pass_to_empty_disks() {
    let report = run(Args { heirs: true, ..args(0..20, None) }).unwrap();
    assert_eq!(report.violations, 0, "{:#?}", report.failures);
    assert!(report.events.0["heirs"] > 0);
}

#[test]
fn no_promise_breaks_when_left_facts_grow_old() {
    let report = run(Args { aged: true, ..args(0..20, None) }).unwrap();
    assert_eq!(report.violations, 0, "{:#?}", report.failures);
    assert!(report.events.0["roster_changes"] > 0);
}

#[test]
fn nothing_saved_is_hidden_when_nodes_put_off_every_lone_item() {
    let report = run(Args { flooded: true, safety_only: true, ..args(0..20, None) }).unwrap();
    assert_eq!(report.violations, 0, "{:#?}", report.failures);
    assert!(report.events.0["roster_changes"] > 0);
}

#[test]
fn no_promise_breaks_when_whole_machines_are_lost() {
    let report = run(Args { machines: true, ..args(0..160, None) }).unwrap();
    assert_eq!(report.violations, 0, "{:#?}", report.failures);
    for event in ["crash_machine", "destroy_machine", "last_machine", "nodes_aside"] {
        assert!(report.events.0[event] > 0, "{event}");
    }
}

#[test]
fn no_promise_breaks_in_fleets_that_act_large_while_liars_forge_bulletins() {
    let report = run(Args { large: true, ..args(0..96, None) }).unwrap();
    assert_eq!(report.violations, 0, "{:#?}", report.failures);
    for event in ["forged_bulletins", "crash_crowd"] {
        assert!(report.events.0[event] > 0, "{event}");
    }
    // Nine storms may have no burst. Each seed of the script fails without honest and forged bulletins.
    let report = search(0..9, Some("bulletins"));
    assert_eq!(report.violations, 0, "{:#?}", report.failures);
    assert!(report.events.0["bulletins"] > 0);
}

#[test]
fn a_seed_replays_exactly() {
    let [first, second] = [(); 2].map(|()| search(0..8, None));
    assert_eq!((first.fingerprint, first.events), (second.fingerprint, second.events));
}

#[test]
fn every_script_breaks_no_promise() {
    for script in script_names() {
        let report = search(0..2, Some(script));
        assert_eq!(report.violations, 0, "{script}: {:#?}", report.failures);
        assert_eq!(report.seeds_safety_only + report.seeds_dropped, 0, "{script}");
    }
}

#[test]
fn a_group_whose_members_crash_in_turn_is_not_all_evicted_quickly() {
    let report = search(0..20, Some("crashed-out"));
    assert_eq!(report.violations, 0, "{:#?}", report.failures);
}

#[test]
fn a_recent_rollback_is_seen_whoever_its_victim_is() {
    for script in ["recent-rollback", "recent-rollback-of-third", "recent-rollback-of-fourth"] {
        let report = search(0..20, Some(script));
        assert_eq!(report.violations, 0, "{script}: {:#?}", report.failures);
    }
}

#[test]
fn a_measured_fleet_keeps_its_promises_and_replays_on_any_number_of_threads() {
    let [one, other] = [1, 2].map(|threads| {
        let (burst, payments, threads) = (Some(30), Some(30), NonZeroUsize::new(threads));
        scale::run(scale::Args {
            nodes: 200,
            burst,
            seconds: 20,
            payments,
            blinks: 0,
            seed: 0,
            threads,
        })
        .unwrap()
    });
    assert_eq!((one.violations, one.payments_final), (0, 60), "{:#?}", one.examples);
    for event in ["leave", "join", "kill", "double_spend"] {
        assert!(one.events.contains_key(event), "{event}");
    }
    assert_eq!(
        (one.fingerprint, one.per_payment.sent),
        (other.fingerprint, other.per_payment.sent)
    );
}

fn outage(nodes: u32, machines: u32, choke_s: u32, after_s: u32) -> scale::outage::Report {
    let threads = NonZeroUsize::new(4);
    let (absent_s, datagrams, seed) = (70, 95, 0);
    let args = scale::outage::Args {
        nodes,
        machines,
        absent_s,
        after_s,
        datagrams,
        choke_s,
        seed,
        threads,
    };
    let report = scale::outage::run(args).unwrap();
    assert_eq!(report.violations, 0, "{:#?}", report.examples);
    report
}

#[test]
fn payments_stay_quick_on_narrow_links_while_a_machine_is_lost_and_returns() {
    let report = outage(640, 20, 0, 30);
    assert!(report.final_ms.p99 < Some(1000), "{report:?}");
}

#[test]
fn a_fleet_whose_links_were_choked_works_off_its_backlog() {
    let report = outage(320, 20, 30, 80);
    assert!(report.p99_ms_by_10_s.iter().rev().take(2).all(|p99| *p99 < Some(1000)), "{report:?}");
}

/// It is long enough for cells all over the fleet to be listed as stalled.
#[test]
fn so_does_one_that_was_choked_for_longer() {
    let report = outage(320, 20, 45, 130);
    assert!(report.p99_ms_by_10_s.iter().rev().take(2).all(|p99| *p99 < Some(1000)), "{report:?}");
}

/// In this storm a node on a full link asks two members that it had given up, just before they return.
#[test]
fn a_node_on_a_full_link_drops_a_cell_whose_members_return_while_it_awaits_them() {
    let report = search(9_710_710..9_710_711, None);
    assert_eq!(report.violations, 0, "{:#?}", report.failures);
}
