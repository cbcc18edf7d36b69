//! Joins that are killed, and run again.

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::UdpSocket;
use std::process::Stdio;
use std::thread;

use thistle_daemon::NodeDirectory;
use thistle_program::files::read_network;

use crate::operator::{NETWORK, found, start, start_all};
use crate::support::{Folder, Process, TOKEN, free_address};

const STEPS: [&str; 5] = ["paying", "agreeing", "writing", "opening", "presenting"];

fn kill_at(folder: &Folder, join: &str, step: &str) {
    let mut command = folder.command(join);
    let mut child = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stderr.take().unwrap()).lines();
    lines.find(|line| line.as_ref().unwrap().starts_with(step));
    child.kill().unwrap();
    child.wait().unwrap();
}

#[test]
fn a_join_that_is_refused_or_killed_at_each_step_pays_once() {
    let folder = Folder::new();
    found(&folder, 7);
    let _nodes = start_all(&folder, 7);
    let alice = folder.create_wallet("alice", NETWORK);
    let address = free_address();
    let join = format!("node join --dir new --wallet alice --listen {address}");
    folder.refuses(&join, "100");
    folder.run(&format!("wallet --dir launch/treasury send {alice} 250"));
    let squatter = UdpSocket::bind(address).unwrap();
    folder.refuses(&join, "cannot listen");
    drop(squatter);
    assert_eq!(folder.synced_balance("alice"), 250 * TOKEN);

    // A run that was killed late leaves the next one fewer steps.
    STEPS.into_iter().for_each(|step| kill_at(&folder, &join, step));
    folder.run(&join);
    let _newcomer = start(&folder, "new");
    folder.wait_until_sealed("new");
    assert_eq!(folder.synced_balance("alice"), 150 * TOKEN);
}

#[test]
fn a_folder_with_a_network_file_or_a_store_is_refused_before_the_price_is_paid() {
    let folder = Folder::new();
    found(&folder, 7);
    let _nodes = start_all(&folder, 7);
    let before = folder.synced_balance("launch/treasury");
    fs::create_dir(folder.path("copied")).unwrap();
    folder.write("copied/network.toml", &folder.read(NETWORK));
    drop(thistle_store::DiskStore::open(folder.path("keyless/store")).unwrap());
    for name in ["copied", "keyless", "launch/treasury"] {
        let address = free_address();
        let join = format!("node join --dir {name} --wallet launch/treasury --listen {address}");
        folder.refuses(&join, "choose an empty directory");
    }
    assert_eq!(folder.synced_balance("launch/treasury"), before);

    folder.run(&format!("node init --dir unseated --listen {}", free_address()));
    folder.refuses(&format!("wallet --dir unseated create --network {NETWORK}"), "holds a node");
}

#[test]
fn a_paid_join_resumes_although_a_network_file_was_put_in_its_directory() {
    let folder = Folder::new();
    found(&folder, 7);
    let _nodes = start_all(&folder, 7);
    let join = format!("node join --dir new --wallet launch/treasury --listen {}", free_address());
    folder.run(&join);
    // What a kill before the last step leaves, and then a file with newer seeds.
    fs::remove_dir_all(folder.path("new/store")).unwrap();
    fs::remove_file(folder.path("new/admission")).unwrap();
    folder.run("network --from launch/treasury --out new/network.toml");
    folder.run(&join);
    assert!(folder.path("new/admission").exists(), "it has no seat yet");
    assert_eq!(folder.synced_balance("launch/treasury"), 4900 * TOKEN);
}

#[test]
fn a_paid_join_resumes_although_its_progress_is_damaged() {
    let folder = Folder::new();
    found(&folder, 7);
    let _nodes = start_all(&folder, 7);
    let join = format!("node join --dir new --wallet launch/treasury --listen {}", free_address());
    folder.run(&join);
    // What a kill before the last step leaves, and then one bad bit.
    fs::remove_dir_all(folder.path("new/store")).unwrap();
    fs::remove_file(folder.path("new/admission")).unwrap();
    fs::remove_file(folder.path("new/network.toml")).unwrap();
    let list = folder.path("new/ticket/tree/v0");
    let mut bytes = fs::read(&list).unwrap();
    bytes[0] ^= 1;
    fs::write(list, bytes).unwrap();
    folder.run(&join);
    assert_eq!(folder.synced_balance("launch/treasury"), 4900 * TOKEN);
}

#[test]
fn a_paid_join_resumes_although_its_admission_is_damaged() {
    let folder = Folder::new();
    found(&folder, 7);
    let _nodes = start_all(&folder, 7);
    let address = free_address();
    let join = format!("node join --dir new --wallet launch/treasury --listen {address}");
    // A file in the place of the control folder stops the join just before it presents its ticket.
    folder.run(&format!("node init --dir new --listen {address}"));
    folder.write("new/control", "");
    folder.refuses(&join, "presenting the ticket");
    fs::remove_file(folder.path("new/control")).unwrap();
    let path = folder.path("new/admission");
    let intact = fs::read(&path).unwrap();
    // The first decodes and proves nothing, and the second does not decode.
    for place in [intact.len() - 1, 0] {
        fs::remove_dir_all(folder.path("new/store")).unwrap();
        let mut bytes = intact.clone();
        bytes[place] ^= 1;
        fs::write(&path, bytes).unwrap();
        folder.run(&join);
        assert!(fs::read(&path).unwrap() == intact, "byte {place} is still damaged");
    }
    assert_eq!(folder.synced_balance("launch/treasury"), 4900 * TOKEN);
}

#[test]
fn a_wallet_whose_routes_are_three_departures_old_buys_a_seat() {
    let folder = Folder::new();
    found(&folder, 7);
    let mut nodes = start_all(&folder, 7);
    let alice = folder.create_wallet("alice", NETWORK);
    folder.run(&format!("wallet --dir launch/treasury send {alice} 250"));
    assert_eq!(folder.synced_balance("alice"), 250 * TOKEN);
    let join = |node: &str, wallet| {
        folder.run(&format!("node join --dir {node} --wallet {wallet} --listen {}", free_address()))
    };
    for heir in ["heir0", "heir1", "heir2"] {
        join(heir, "launch/treasury");
        nodes.push(start(&folder, heir));
        folder.wait_until_sealed(heir);
    }
    for index in 0..3 {
        folder.run(&format!("node retire --yes --dir n{index}"));
    }
    join("new", "alice");
    assert_eq!(folder.synced_balance("alice"), 150 * TOKEN);
}

#[test]
fn a_genesis_that_stops_before_its_treasury_leaves_no_network_file() {
    let folder = Folder::new();
    let init = |index| folder.run(&format!("node init --dir n{index} --listen {}", free_address()));
    folder.write("all.toml", &(0..7).map(init).collect::<String>());
    fs::create_dir(folder.path("launch")).unwrap();
    std::os::unix::fs::symlink("unmounted/treasury", folder.path("launch/treasury")).unwrap();
    let genesis = "genesis --founders all.toml --dir launch";
    assert!(!folder.output(genesis).status.success());
    assert!(!folder.path(NETWORK).exists(), "there is a network without money");
    fs::remove_file(folder.path("launch/treasury")).unwrap();
    folder.run(genesis);
}

/// Seven newcomers take over from the founders. Gives them, and writes them to `fresh.toml` as seeds.
fn replace_founders(folder: &Folder) -> Vec<Process> {
    let (mut network, mut heirs) = (read_network(&folder.path(NETWORK)).unwrap(), Vec::new());
    for (index, seed) in network.seeds.iter_mut().enumerate() {
        let (heir, address) = (format!("heir{index}"), free_address());
        folder.run(&format!("node join --dir {heir} --wallet launch/treasury --listen {address}"));
        heirs.push(start(folder, &heir));
        folder.wait_until_sealed(&heir);
        *seed = NodeDirectory::open(folder.path(heir)).unwrap().peer();
    }
    for index in 0..7 {
        assert_eq!(folder.json(&format!("node retire --yes --dir n{index}"))["retired"], true);
    }
    // A restart makes them forget the groups that there have been.
    for (index, heir) in heirs.iter_mut().enumerate() {
        heir.kill();
        *heir = start(folder, &format!("heir{index}"));
    }
    (0..7).for_each(|index| folder.wait_until_sealed(&format!("heir{index}")));
    folder.write("fresh.toml", &network.to_toml());
    heirs
}

#[test]
#[ignore = "takes half a minute or more; the same runs in virtual time in thistle-join"]
fn joins_killed_at_each_step_outlive_every_node_while_payments_go_on() {
    let folder = Folder::new();
    found(&folder, 7);
    let _founders = start_all(&folder, 7);
    let [payer, payee] = ["payer", "payee"].map(|name| folder.create_wallet(name, NETWORK));
    folder.run(&format!("wallet --dir launch/treasury send {payer} 1000"));
    let joins = STEPS.map(|step| {
        let address = folder.create_wallet(&format!("for-{step}"), NETWORK);
        folder.run(&format!("wallet --dir launch/treasury send {address} 250"));
        let join =
            format!("node join --dir {step} --wallet for-{step} --listen {}", free_address());
        kill_at(&folder, &join, step);
        join
    });

    let mut sent = 0;
    let _nodes = thread::scope(|scope| {
        let churn = scope.spawn(|| {
            let mut nodes = replace_founders(&folder);
            for (step, join) in STEPS.iter().zip(&joins) {
                folder.run(&format!("{join} --network fresh.toml"));
                nodes.push(start(&folder, step));
                folder.wait_until_sealed(step);
            }
            nodes
        });
        while !churn.is_finished() {
            folder.run(&format!("wallet --dir payer send {payee} 0.01"));
            sent += TOKEN / 100;
            assert_eq!(folder.synced_balance("payee"), sent);
        }
        churn.join().unwrap()
    });
    for step in STEPS {
        // A wallet that was idle meanwhile knows no node that is left.
        folder.write(&format!("for-{step}/network.toml"), &folder.read("fresh.toml"));
        assert_eq!(folder.synced_balance(&format!("for-{step}")), 150 * TOKEN, "{step}");
    }
    assert_eq!(
        folder.json("audit --network fresh.toml --genesis launch/genesis.bin")["destroyed"],
        (7 + 5) * 100 * TOKEN
    );
    eprintln!("{} payments went on meanwhile", sent / (TOKEN / 100));
}
