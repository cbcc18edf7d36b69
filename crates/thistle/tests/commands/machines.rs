//! Several nodes on one machine. Loopback addresses stand for machines.

use std::fs;
use std::net::{Ipv4Addr, UdpSocket};
use std::process::Output;
use std::time::Duration;

use rustix::process::Signal;
use thistle_daemon::{Config, Founders, NodeDirectory, control};
use thistle_node::Phase;
use thistle_program::files::read_network;

use crate::keyring::states;
use crate::operator::{NETWORK, configure, http, start};
use crate::support::{Folder, Process, TOKEN, wait_until};

/// Founds and starts a node on each of `machines`. The keys, and so the positions, are fixed.
fn launch(folder: &Folder, machines: &[u8]) -> Vec<Process> {
    launch_at(folder, &Vec::from_iter(machines.iter().map(|it| Ipv4Addr::new(127, 0, 13, *it))))
}

fn launch_at(folder: &Folder, machines: &[Ipv4Addr]) -> Vec<Process> {
    let init = |(index, machine): (usize, &Ipv4Addr)| {
        let address = UdpSocket::bind((*machine, 0)).unwrap().local_addr();
        let (path, config) = (folder.path(format!("n{index}")), Config::new(address.unwrap()));
        NodeDirectory::create_with_seed(path, &config, &[index as u8; 32]).unwrap().peer()
    };
    let founders = Founders::new(machines.iter().enumerate().map(init).collect());
    folder.write("all.toml", &founders.to_string());
    folder.run("genesis --founders all.toml --supply 5000 --ticket-price 100 --expect-nodes 7 --dir launch");
    let launch = |index| {
        folder.run(&format!("node found --dir n{index} --network {NETWORK}"));
        configure(folder, &format!("n{index}"), "metrics = \"127.0.0.1:0\"");
        start(folder, &format!("n{index}"))
    };
    (0..machines.len()).map(launch).collect()
}

fn metrics(node: &Process) -> String {
    let mut events =
        node.log().lines().map(|it| it.parse().unwrap()).collect::<Vec<serde_json::Value>>();
    events.retain(|event| event["message"] == "serving metrics");
    http(events[0]["address"].as_str().unwrap(), b"GET /metrics HTTP/1.1\r\nHost: node\r\n\r\n")
}

#[test]
fn the_third_node_of_a_machine_stands_aside_and_says_why_and_payments_outlive_that_machine() {
    let folder = Folder::new();
    let mut nodes = launch(&folder, &[1, 1, 1, 2, 3, 4, 5, 6, 7]);
    let status = |index| control::status(&folder.path(format!("n{index}"))).map(|it| it.node);
    wait_until("eight members serve", || {
        (0..9).all(|index| status(index).is_ok_and(|it| it.members == 8 && it.is_at_rest()))
    });
    let third = (0..3).find(|index| status(*index).unwrap().phase == Phase::Aside).unwrap();
    let text = folder.run(&format!("node status --dir n{third}"));
    assert!(text.contains("stands aside") && text.contains("comes back by itself"), "{text}");
    assert!(metrics(&nodes[third]).contains("\nthistle_standing_aside 1\n"));
    assert!(metrics(&nodes[8]).contains("\nthistle_cells_crowded 0\n"));
    let list = folder.json("node members --dir n8");
    let members = list["members"].as_array().unwrap();
    let aside = members.iter().filter(|it| it["stands_aside"] == true && it["answered"] == true);
    assert_eq!((members.len(), aside.count(), &list["away"]), (9, 1, &serde_json::json!([])));
    assert_eq!(members.iter().filter(|it| it["serves"] == true).count(), 8);
    let serving = folder.json("node members --dir n8 --serving");
    let counts = ["members", "aside", "away"].map(|name| serving[name].as_array().unwrap().len());
    assert_eq!((counts, &serving["aside"][0]["serves"]), ([8, 1, 0], &false.into()));
    let said = String::from_utf8(folder.output("node members --dir n8").stderr).unwrap();
    assert!(said.contains("1 nodes at 127.0.13.1 stand aside; --serving"), "{said}");

    nodes[..3].iter_mut().for_each(Process::kill);
    let alice = folder.create_wallet("alice", NETWORK);
    folder.run(&format!("wallet --dir launch/treasury send {alice} 1"));
    assert_eq!(folder.synced_balance("alice"), TOKEN);
}

#[test]
fn one_word_of_the_operator_reaches_all_nodes_of_a_machine_and_outlasts_a_reboot() {
    let folder = Folder::new();
    let mut nodes = launch(&folder, &[61, 61, 61, 62, 63, 64, 65, 66, 67]);
    let third = await_aside(&folder);
    let (aside, other) = (format!("n{third}"), format!("n{}", (third + 1) % 3));
    let status = |name: &str| folder.json(&format!("node status --dir {name}"));
    assert_eq!(status(&aside)["spread"], "kept");
    assert!(status(&aside)["board"]["error"].is_null());
    let key = &status(&other)["key"];
    let refusal =
        folder.output(&format!("node spread --dir {aside} --forget {}", key.as_str().unwrap()));
    assert!(String::from_utf8_lossy(&refusal.stderr).contains("is not waiting for"), "{refusal:?}");

    assert_eq!(folder.json(&format!("node spread off --dir {other}"))["spread"], "off");
    folder.wait_until_sealed(&aside);
    nodes[..3].iter_mut().for_each(Process::kill);
    for board in fs::read_dir(folder.path("boards")).unwrap().map(|it| it.unwrap().path()) {
        if board.to_string_lossy().ends_with(".61") {
            fs::remove_dir_all(board).unwrap();
        }
    }
    (0..3).for_each(|index| nodes[index] = start(&folder, &format!("n{index}")));
    wait_until("all are in, and say why", || {
        (0..3).map(|index| format!("n{index}")).all(|name| {
            folder.is_sealed(&name) && status(&name)["advice"].to_string().contains("told not to")
        })
    });
    folder.run(&format!("node spread auto --dir {aside}"));
    await_aside(&folder);
}

#[test]
fn a_node_that_stands_aside_renews_its_network_file() {
    let folder = Folder::new();
    let mut nodes = launch(&folder, &[21, 21, 21, 22, 23, 24, 25, 26, 27]);
    let is_aside = |index: &usize| {
        let status = control::status(&folder.path(format!("n{index}")));
        status.is_ok_and(|it| it.node.phase == Phase::Aside)
    };
    wait_until("one stands aside", || (0..3).any(|index| is_aside(&index)));
    let third = (0..3).find(is_aside).unwrap();
    nodes[third].kill();
    let (mut worn, file) =
        (read_network(&folder.path(NETWORK)).unwrap(), format!("n{third}/network.toml"));
    worn.seeds.iter_mut().for_each(|seed| seed.key.0.reverse());
    folder.write(&file, &worn.to_toml());
    nodes[third] = start(&folder, &format!("n{third}"));
    wait_until("the file is renewed", || read_network(&folder.path(&file)).unwrap() != worn);
    assert!(is_aside(&third));
}

#[test]
fn a_network_on_too_few_machines_keeps_its_members_and_names_the_risk() {
    let folder = Folder::new();
    let nodes = launch(&folder, &[11, 11, 11, 11, 11, 11, 11, 12, 13]);
    (0..9).for_each(|index| folder.wait_until_sealed(&format!("n{index}")));
    let status = folder.json("node status --dir n8");
    assert_eq!(status["crowded"][0]["machine"], "127.0.13.11", "{status}");
    assert!(status["advice"].to_string().contains("7 of the network's 9 members"), "{status}");
    assert!(!metrics(&nodes[8]).contains("\nthistle_cells_crowded 0\n"));
}

#[test]
fn the_seat_of_a_node_that_only_ever_stood_aside_is_idle_once_it_has_died_or_left() {
    let (folder, wallet) = (Folder::new(), "launch/treasury");
    let mut nodes = launch(&folder, &[31, 31, 31, 32, 33, 34, 35, 36, 37]);
    let is_aside = |name: &str| {
        control::status(&folder.path(name)).is_ok_and(|it| it.node.phase == Phase::Aside)
    };
    let aside = || (0..3).find(|index| is_aside(&format!("n{index}")));
    wait_until("one stands aside", || aside().is_some());
    let third = aside().unwrap();
    let first = folder.path(format!("n{third}"));
    let address = NodeDirectory::open(&first).unwrap().peer().address;
    folder.run(&format!("node keep --dir n{third} --wallet {wallet}"));
    nodes[third].kill();
    fs::remove_dir_all(first).unwrap();
    let join = format!("node join --dir heir --wallet {wallet} --listen {address}");
    for dies in [true, false] {
        assert_eq!(folder.json(&join)["reused"], true);
        fs::rename(folder.path("heir"), folder.path("far")).unwrap();
        let mut heir = start(&folder, "far");
        wait_until("it has started", || is_aside("far"));
        // Only its own record tells such a node from one that never ran, and a pause shows that.
        wait_until("it has said so", || {
            heir.signal(rustix::process::Signal::STOP);
            let seen = states(&folder, wallet);
            heir.signal(rustix::process::Signal::CONT);
            std::thread::sleep(std::time::Duration::from_secs(1));
            seen == ["idle"]
        });
        assert_eq!(states(&folder, wallet), ["running"]);
        assert!(!heir.log().contains("Member"));
        if dies {
            heir.kill();
        } else {
            control::leave(&folder.path("far")).unwrap();
            assert!(heir.end().success());
            folder.run("node leave --dir far");
        }
        fs::remove_dir_all(folder.path("far")).unwrap();
    }
    assert_eq!(folder.json(&join)["reused"], true);
    let heir = NodeDirectory::open(folder.path("heir")).unwrap();
    assert!(heir.handed_over().unwrap().is_some(), "the repeated leave told nobody");
}

#[test]
fn a_node_that_stands_aside_stays_on_the_payroll_although_it_is_slow_to_answer() {
    let folder = Folder::new();
    let nodes = launch(&folder, &[151, 151, 151, 152, 153, 154, 155, 156, 157]);
    let third = &nodes[await_aside(&folder)];
    let count = || folder.json("node members --dir n8")["members"].as_array().unwrap().len();
    let status = || control::status(&folder.path("n8")).map(|it| it.node);
    wait_until("eight members serve", || {
        status().is_ok_and(|it| it.members == 8 && it.is_at_rest())
    });
    third.signal(Signal::STOP);
    std::thread::scope(|scope| {
        let counting = scope.spawn(count);
        std::thread::sleep(Duration::from_secs(7));
        third.signal(Signal::CONT);
        assert_eq!(counting.join().unwrap(), 9, "it goes unpaid");
    });
}

/// Which of the first three nodes stands aside.
fn await_aside(folder: &Folder) -> usize {
    let mut aside = None;
    wait_until("one stands aside", || {
        aside = (0..3).find(|index| stands_aside(folder, &format!("n{index}")));
        aside.is_some()
    });
    aside.unwrap()
}

fn stands_aside(folder: &Folder, name: &str) -> bool {
    control::status(&folder.path(name)).is_ok_and(|it| it.node.phase == Phase::Aside)
}

#[test]
fn a_seat_that_is_kept_again_while_its_node_stands_aside_is_idle_once_that_is_lost() {
    let (folder, wallet) = (Folder::new(), "launch/treasury");
    let mut nodes = launch(&folder, &[41, 41, 41, 42, 43, 44, 45, 46, 47]);
    let third = await_aside(&folder);
    let first = folder.path(format!("n{third}"));
    let address = NodeDirectory::open(&first).unwrap().peer().address;
    folder.run(&format!("node keep --dir n{third} --wallet {wallet}"));
    nodes[third].kill();
    fs::remove_dir_all(first).unwrap();
    folder.run(&format!("node join --dir heir --wallet {wallet} --listen {address}"));
    fs::rename(folder.path("heir"), folder.path("far")).unwrap();
    let mut heir = start(&folder, "far");
    wait_until("it has started", || stands_aside(&folder, "far"));
    folder.run(&format!("node keep --dir far --wallet {wallet}"));
    heir.kill();
    fs::remove_dir_all(folder.path("far")).unwrap();
    assert_eq!(states(&folder, wallet), ["idle"]);
}

#[test]
fn through_a_gateway_the_seat_of_a_node_that_stands_aside_is_not_idle() {
    if !crate::reach::is_in_own_network() {
        return;
    }
    let (folder, wallet) = (Folder::new(), "launch/treasury");
    let mut nodes = launch(&folder, &[51, 51, 51, 52, 53, 54, 55, 56, 57]);
    nodes[8].kill();
    configure(&folder, "n8", "[gateway]\nlisten = \"127.0.13.57:7480\"");
    nodes[8] = start(&folder, "n8");
    folder.wait_until_sealed("n8");
    let third = format!("n{}", await_aside(&folder));
    let gateway = "--gateway ws://127.0.13.57:7480";
    folder.run(&format!("network --from n8 {gateway} --out {wallet}/network.toml"));
    folder.run(&format!("node keep --dir {third} --wallet {wallet}"));
    fs::rename(folder.path(third), folder.path("far")).unwrap();
    crate::gateways::block_udp("input", "drop");
    let mut state = String::new();
    wait_until("the gateway passes it by", || {
        state = states(&folder, wallet).remove(0);
        state != "running" && state != "silent"
    });
    assert_eq!(state, "unknown", "a running node's seat");
}

/// The wallet has no UDP.
fn sync_walled(folder: &Folder, wallet: &str, timeout: u32) -> Output {
    let mut sync = folder.command(&format!("wallet --dir {wallet} sync --timeout {timeout}"));
    sync.env("LD_PRELOAD", folder.shim(include_str!("no_udp.c"))).output().unwrap()
}

/// Syncs by `named.toml`, which has a gateway and three names. One name's node stands aside.
fn enter_by_names(folder: &Folder, are_names_late: bool) -> Vec<Process> {
    let hosts = [1, 1, 1, 12, 13, 14, 15, 16, 17].map(|host| Ipv4Addr::new(127, 0, 0, host));
    let mut nodes = launch_at(folder, &hosts);
    await_aside(folder);
    let name = |index| folder.run(&format!("node seed --dir n{index} localhost:750{index}"));
    let names: String = (0..3).map(name).collect();
    let give_names = || folder.write("n8/network.toml", &(folder.read("n8/network.toml") + &names));
    if !are_names_late {
        give_names();
    }
    configure(folder, "n8", "[gateway]\nlisten = \"127.0.0.17:7480\"");
    for index in [0, 1, 2, 8] {
        let node = format!("n{index}");
        nodes[index].kill();
        nodes[index] = start(folder, &node);
        wait_until("it is back", || folder.is_sealed(&node) || stands_aside(folder, &node));
    }
    await_aside(folder);
    if are_names_late {
        give_names();
    }
    folder.run("network --from n8 --gateway ws://127.0.0.17:7480 --out published.toml");
    let published = folder.read("published.toml");
    folder.write("named.toml", &(published.split("[[seeds]]").next().unwrap().to_owned() + &names));
    folder.create_wallet("direct", "named.toml");
    assert_eq!(folder.synced_balance("direct"), 0);

    folder.create_wallet("walled", "named.toml");
    let output = sync_walled(folder, "walled", 20);
    let gateway = control::status(&folder.path("n8")).unwrap().gateway.unwrap();
    assert!(output.status.success() || gateway.forbidden_datagrams == 0, "no way in: {output:?}");
    assert!(output.status.success(), "{output:?}");
    nodes
}

#[test]
fn through_a_gateway_a_named_seed_counts_although_its_node_stands_aside() {
    if crate::reach::is_in_own_network() {
        let folder = Folder::new();
        enter_by_names(&folder, false);
    }
}

#[test]
fn so_it_does_if_the_gateway_gets_the_names_while_it_runs() {
    if crate::reach::is_in_own_network() {
        let folder = Folder::new();
        enter_by_names(&folder, true);
    }
}

#[test]
fn a_gateway_stops_forwarding_to_the_node_of_a_named_seed_that_has_fallen_silent() {
    if !crate::reach::is_in_own_network() {
        return;
    }
    let folder = Folder::new();
    let mut nodes = enter_by_names(&folder, false);
    let aside = (0..3).find(|index| stands_aside(&folder, &format!("n{index}"))).unwrap();
    nodes[aside].kill();
    let gone = NodeDirectory::open(folder.path(format!("n{aside}"))).unwrap().peer();
    let seed = format!("\n[[seeds]]\nkey = \"{}\"\naddress = \"{}\"\n", gone.key, gone.address);
    folder.write("stale.toml", &(folder.read("named.toml") + &seed));
    folder.create_wallet("stale", "stale.toml");
    let refused =
        || control::status(&folder.path("n8")).unwrap().gateway.unwrap().forbidden_datagrams;
    let before = refused();
    wait_until("its address is refused", || {
        sync_walled(&folder, "stale", 2);
        refused() > before
    });
}
