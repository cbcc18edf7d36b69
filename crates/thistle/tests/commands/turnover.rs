//! Finding a network whose every node has been replaced.

use std::collections::BTreeSet;
use std::fs;
use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::ops::Range;
use std::process::Stdio;
use std::thread;
use std::time::Duration;

use thistle_daemon::NodeDirectory;
use thistle_program::files::read_network;
use thistle_protocol::Network;

use crate::operator::{NETWORK, start, start_all};
use crate::support::{Folder, Process, TOKEN, wait_until};

const ADVICE: &str = "get a current network.toml";

/// A port of `localhost` that no other test is given, below those of devnets, of `free_address` and of
/// clients. Nodes bind it late, and free it when they stop, so its TCP twin claims it until this process ends.
fn free_port() -> u16 {
    const PORTS: Range<u16> = 2000..5000;
    let claim = |port: &u16| {
        let address = (Ipv4Addr::LOCALHOST, *port);
        TcpListener::bind(address)
            .map(std::mem::forget)
            .and_then(|()| UdpSocket::bind(address))
            .is_ok()
    };
    let skipped = std::process::id() as usize % PORTS.len();
    PORTS.cycle().skip(skipped).take(PORTS.len()).find(claim).expect("some port is free")
}

fn found_on_localhost(folder: &Folder) {
    let init =
        |index| folder.run(&format!("node init --dir n{index} --listen 127.0.0.1:{}", free_port()));
    folder.write("all.toml", &(0..7).map(init).collect::<String>());
    folder.run("genesis --founders all.toml --supply 5000 --ticket-price 100 --expect-nodes 7 --dir launch");
    for index in 0..7 {
        folder.run(&format!("node found --dir n{index} --network {NETWORK}"));
    }
}

fn file(folder: &Folder, name: &str) -> Network {
    read_network(&folder.path(name)).unwrap()
}

fn join(folder: &Folder, node: &str, wallet: &str) {
    let port = free_port();
    folder.run(&format!("node join --dir {node} --wallet {wallet} --listen 127.0.0.1:{port}"));
}

fn start_member(folder: &Folder, node: &str) -> Process {
    let mut process = start(folder, node);
    wait_until(&format!("{node} is a sealed member"), || {
        assert!(!process.has_ended(), "{node} has exited:\n{}", process.log());
        folder.is_sealed(node)
    });
    process
}

/// Makes a wallet that holds `tokens` and knows the network. Gives its address and its seed words.
fn funded(folder: &Folder, name: &str, network: &str, tokens: u64) -> (String, String) {
    let made = folder.json(&format!("wallet --dir {name} create --network {network}"));
    let [address, words] = ["address", "seed_words"].map(|key| made[key].as_str().unwrap().into());
    folder.run(&format!("wallet --dir launch/treasury send {address} {tokens}"));
    assert_eq!(folder.synced_balance(name), tokens * TOKEN);
    (address, words)
}

fn restore(folder: &Folder, name: &str, network: &str, words: &str) -> u64 {
    folder.write("words.txt", words);
    let mut command = folder.command(&format!("wallet --dir {name} restore --network {network}"));
    let output = command.stdin(fs::File::open(folder.path("words.txt")).unwrap()).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    folder.synced_balance(name)
}

#[test]
fn sleepers_restores_and_new_nodes_get_in_after_every_node_has_left() {
    let folder = Folder::new();
    found_on_localhost(&folder);
    let name = |index| folder.run(&format!("node seed --dir n{index} localhost:{}", free_port()));
    folder.write("names.toml", &(0..3).map(name).collect::<String>());
    let mut founders = start_all(&folder, 7);
    let published = folder.json("network --from n0 --names names.toml --out published.toml");
    assert_eq!(published["silent_named_seeds"], serde_json::json!([]));

    let (sleeper, words) = funded(&folder, "sleeper", "published.toml", 300);
    // These have the file of genesis, which is of the kind that every release has written.
    funded(&folder, "unnamed", NETWORK, 7);
    funded(&folder, "stranded-shop", NETWORK, 8);
    let (shop, _) = funded(&folder, "shop", NETWORK, 1);
    let mut server = folder.start("wallet --dir shop serve --listen 127.0.0.1:0", "shop.log");
    server.wait_for_line("http://");
    join(&folder, "named-node", "sleeper");
    join(&folder, "unnamed-node", "launch/treasury");
    funded(&folder, "payer", NETWORK, 50);

    let (mut heirs, mut paid) = (Vec::new(), 0);
    thread::scope(|scope| {
        let churn = scope.spawn(|| {
            for (index, founder) in founders.iter_mut().enumerate() {
                let heir = format!("heir{index}");
                join(&folder, &heir, "launch/treasury");
                heirs.push(start_member(&folder, &heir));
                folder.run(&format!("node retire --yes --dir n{index}"));
                assert!(founder.end().success());
            }
        });
        while !churn.is_finished() {
            folder.run(&format!("wallet --dir payer send {shop} 0.01"));
            paid += TOKEN / 100;
        }
    });
    // The names move to nodes whose keys no sleeper has seen.
    for (index, heir) in heirs.iter_mut().enumerate().take(3) {
        let [from, to] = ["n", "heir"].map(|kind| folder.path(format!("{kind}{index}/seed.key")));
        fs::rename(from, to).unwrap();
        heir.kill();
        *heir = start_member(&folder, &format!("heir{index}"));
    }
    folder.run(&format!("wallet --dir payer send {sleeper} 5"));

    let key = |index| NodeDirectory::open(folder.path(format!("heir{index}"))).unwrap().peer();
    let members: BTreeSet<_> = (0..7).map(key).collect();
    let is_fresh = |owner: &str| {
        let seeds = file(&folder, &format!("{owner}/network.toml")).seeds;
        seeds.iter().filter(|seed| members.contains(seed)).count() >= 5
    };
    assert!(is_fresh("payer"));
    for owner in ["shop", "heir0", "heir1", "heir2", "heir3", "heir4", "heir5", "heir6"] {
        wait_until(&format!("{owner} has a fresh file"), || is_fresh(owner));
    }

    let [_named_node, mut unnamed_node] =
        ["named-node", "unnamed-node"].map(|it| start(&folder, it));

    // With the names, nobody needs anything new.
    assert!(file(&folder, "published.toml").seeds.iter().all(|seed| !members.contains(seed)));
    assert_eq!(folder.synced_balance("sleeper"), 205 * TOKEN);
    assert!(is_fresh("sleeper"));
    assert_eq!(file(&folder, "sleeper/network.toml").named_seeds().len(), 3);
    assert_eq!(restore(&folder, "restored", "published.toml", &words), 205 * TOKEN);

    // Without them, the message says what to do, and that works.
    folder.refuses("wallet --dir unnamed sync --timeout 8", ADVICE);
    folder.run("network --from payer --out unnamed/network.toml");
    assert_eq!(folder.synced_balance("unnamed"), 7 * TOKEN);
    assert_eq!(restore(&folder, "from-a-node", "heir3/network.toml", &words), 205 * TOKEN);

    // What is running needs no restart for that.
    let mut stranded =
        folder.start("wallet --dir stranded-shop serve --listen 127.0.0.1:0", "s.log");
    stranded.wait_for_line(ADVICE);
    unnamed_node.wait_for_line(ADVICE);
    assert!(folder.status("unnamed-node").contains("network.toml"));
    let routes = fs::read(folder.path("stranded-shop/routes")).unwrap();
    folder.run("network --from heir4 --out stranded-shop/network.toml");
    folder.run("network --from heir4 --out unnamed-node/network.toml");
    folder.wait_until_sealed("unnamed-node");
    stranded.signal(rustix::process::Signal::TERM);
    stranded.end();
    assert_ne!(fs::read(folder.path("stranded-shop/routes")).unwrap(), routes);

    folder.wait_until_sealed("named-node");
    fs::copy(folder.path("published.toml"), folder.path("restored/network.toml")).unwrap();
    fs::remove_file(folder.path("restored/routes")).unwrap();
    join(&folder, "new-node", "restored");
    let _new_node = start_member(&folder, "new-node");

    server.signal(rustix::process::Signal::TERM);
    server.end();
    assert_eq!(folder.synced_balance("shop"), TOKEN + paid);
    let audit = "audit --network published.toml --genesis launch/genesis.bin";
    assert_eq!(folder.json(audit)["destroyed"], 10 * 100 * TOKEN);

    // An audit that stalls looks its zones up again, and the file's own addresses are of no use for that.
    let paused = &heirs[3..];
    paused.iter().for_each(|heir| heir.signal(rustix::process::Signal::STOP));
    let waiting = folder.command(audit).stdout(Stdio::piped()).spawn().unwrap();
    thread::sleep(Duration::from_secs(4));
    paused.iter().for_each(|heir| heir.signal(rustix::process::Signal::CONT));
    let output = waiting.wait_with_output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));
}

#[test]
fn a_file_with_names_alone_lets_in_and_gains_addresses() {
    let folder = Folder::new();
    found_on_localhost(&folder);
    folder.write("named.toml", &folder.read(NETWORK).replace("127.0.0.1", "localhost"));
    folder.write("n6/network.toml", &folder.read("named.toml"));
    fs::remove_dir_all(folder.path("n6/store")).unwrap();
    let _nodes = start_all(&folder, 7);
    funded(&folder, "alice", "named.toml", 3);
    for owner in ["alice", "n6"] {
        let own = || file(&folder, &format!("{owner}/network.toml"));
        wait_until(&format!("{owner} has addresses"), || own().seeds.len() == 7);
        assert_eq!(own().named_seeds(), file(&folder, "named.toml").named_seeds());
    }
}

#[test]
fn a_fresh_file_replaces_nothing_of_another_network() {
    let (folder, other) = (Folder::new(), Folder::new());
    found_on_localhost(&folder);
    found_on_localhost(&other);
    let _nodes = start_all(&folder, 7);
    folder.write("other.toml", &other.read(NETWORK));
    folder.create_wallet("foreign", "other.toml");
    for (out, cause) in [
        ("other.toml", "left alone"),
        ("foreign/keys.json", "left alone"),
        ("foreign/network.toml", "another network"),
    ] {
        let before = folder.read(out);
        folder.refuses(&format!("network --from {NETWORK} --out {out}"), cause);
        assert_eq!(folder.read(out), before);
    }
    folder.refuses("network --from n0 --names n0/node.key --out new.toml", "not what");
    folder.refuses("network --from other.toml --out new.toml", ADVICE);
    assert!(!folder.path("new.toml").exists());
    folder.refuses("node seed --dir n0 192.0.2.1:7401", "no host name");
}

#[test]
fn a_port_is_claimed_although_no_node_has_bound_it() {
    let port = free_port();
    assert!(TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_err(), "another process may take it");
    assert_ne!(free_port(), port);
}
