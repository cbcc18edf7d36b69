//! `rescue`, on a network in which three lost nodes freeze two of a wallet's homes.

use std::fs::File;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use thistle_client::spare_inbox;
use thistle_crypto::hash;
use thistle_daemon::control;
use thistle_embed::Handle;
use thistle_embed::local::seed_words;
use thistle_money::{Address, WalletKeys};
use thistle_program::files::read_network;
use thistle_runtime::Driver;
use thistle_wallet::{Seed, Wallet, address_of};

use crate::support::{Folder, TOKEN, wait_until};

const NODES: usize = 16;
const NETWORK: &str = "net/network.toml";

fn restore(folder: &Folder, copy: &str, seed: &Seed, options: &str) -> bool {
    folder.write("words", &seed_words(seed));
    let line = format!("wallet --dir {copy} restore --network {NETWORK}{options}");
    let words = File::open(folder.path("words")).unwrap();
    folder.command(&line).stdin(words).output().unwrap().status.success()
}

#[test]
fn a_wallet_with_two_frozen_homes_is_rescued_from_its_folder_its_words_and_a_program() {
    let folder = Folder::new();
    let mut devnet = folder.start(&format!("devnet --nodes {NODES} --dir net --json"), "log");
    devnet.wait_for_line("}");
    folder.keep_ports("net");
    let network = read_network(&folder.path(NETWORK)).unwrap();
    let (mut driver, mut host) = Driver::host(&network).unwrap();
    let mut group = |address: Address| {
        let client = host.client();
        let found = driver.block_on(&mut host, client.locate(address)).unwrap().unwrap();
        Vec::from_iter(found.peers.iter().map(|peer| peer.key))
    };
    // The groups of a wallet's homes, and of its inboxes.
    let mut places = |seed: &Seed| {
        let view = WalletKeys::from_seed(&seed.0).view().clone();
        let (secret, owner) = (view.derive("thistle/log", &network.id()), view.public().spend);
        let inbox = address_of(seed, network.id()).inbox_key();
        let inboxes = [inbox, spare_inbox(&inbox).1].map(|key| group(Address::of(&key)));
        (thistle_log::Keys { secret, owner, signer: None }.homes().map(&mut group), inboxes)
    };
    let mut seeds = (0..100_000u32).map(|number| Seed::generate(hash("owner", &number).0));
    let takes = |group: &Vec<_>, lost: &[_]| lost.iter().all(|node| group.contains(node));
    let doom = |seed: Seed| {
        let ([first, second, third], inboxes) = places(&seed);
        let lost = Vec::from_iter(first.into_iter().filter(|it| second.contains(it)).take(3));
        let is_spared = |group| !takes(group, &lost);
        (lost.len() == 3 && is_spared(&third) && inboxes.iter().all(is_spared))
            .then_some((seed, lost))
    };
    let (seed, lost) = seeds.find_map(doom).unwrap();
    let is_spared = |seed: &Seed| {
        let (homes, inboxes) = places(seed);
        homes.iter().filter(|it| takes(it, &lost)).count() < 2
            && !inboxes.iter().any(|it| takes(it, &lost))
    };
    let heir = seeds.find(is_spared).unwrap();
    let [old, new] = [&seed, &heir].map(|it| address_of(it, network.id()));
    // Each coin has about one chance in four that the stall spares both it and its parent.
    let coins = 50;
    let treasury = Handle::open(folder.path("net/treasury"), "test").wait().unwrap();
    for number in 0..coins {
        let pay = thistle_embed::Pay::new(number.to_string(), old, thistle_money::Amount(TOKEN));
        treasury.pay(pay).wait().unwrap();
    }
    assert!(restore(&folder, "old", &seed, "") && restore(&folder, "new", &heir, ""));
    let rescue = |copy: &str| format!("wallet --dir {copy} rescue {new} --yes --json");
    folder.refuses(&rescue("old"), "needs no rescue");
    let program = Handle::open(folder.path("old"), "test").wait().unwrap();
    let held = program.ask(Wallet::coins).wait().unwrap().unwrap();
    program.close().wait().unwrap();
    assert_eq!(held.iter().map(|it| it.amount.0).sum::<u64>(), coins * TOKEN);
    let outside = held.iter().filter(|coin| !takes(&group(coin.key.address()), &lost));
    let free: u64 = outside.map(|coin| coin.amount.0).sum();

    let ready: Value = serde_json::from_str(&devnet.log()).unwrap();
    for (index, id) in ready["process_ids"].as_array().unwrap().iter().enumerate() {
        if lost.contains(&control::status(&folder.path(format!("net/nodes/{index}"))).unwrap().key)
        {
            kill_process(Pid::from_raw(id.as_i64().unwrap() as i32).unwrap(), Signal::KILL)
                .unwrap();
        }
    }
    wait_until("the wallet says that it is stopped", || {
        let output = folder.output("wallet --dir old balance --timeout 2");
        String::from_utf8_lossy(&output.stderr).contains("STOPPED")
    });
    let report = |copy: &str| {
        let attempt = |_| {
            std::thread::sleep(Duration::from_secs(1));
            let output = folder.output(&rescue(copy));
            let report: Value = serde_json::from_slice(&output.stdout).unwrap();
            report.get("moved")?;
            let is_whole = report["moved"] == coins * TOKEN && copy == "old";
            assert_eq!(output.status.success(), is_whole, "{report}");
            assert_eq!(output.status.code() == Some(3), report["unfinished"] != 0, "{report}");
            assert_eq!(report["lacks_records"], copy == "again", "{report}");
            let [moved, frozen, unknown] =
                ["moved", "frozen", "unknown"].map(|it| report[it].as_u64().unwrap());
            assert!(unknown == 0 || copy == "again", "{report}");
            (moved + frozen + unknown == coins * TOKEN).then_some(moved)
        };
        (0..60).find_map(attempt).expect("some coins are neither moved nor frozen")
    };
    let moved = report("old");
    assert!(moved > 0);
    assert_eq!(folder.synced_balance("new"), moved);
    folder.refuses(&format!("wallet --dir old rescue {new}"), "Add --yes");
    folder.refuses(&format!("wallet --dir old rescue {old} --yes"), "this wallet's own");
    folder.leaves_open(&format!("wallet --dir old send {new} 1"), "Use the new wallet");

    assert!(!restore(&folder, "again", &seed, " --timeout 2"));
    // Evictions go on meanwhile, and each can free coins that a stalled cell has paid.
    let moved_again = report("again");
    assert!(moved_again >= moved);
    assert_eq!(folder.synced_balance("new"), moved_again);
    let program = Handle::open(folder.path("old"), "test").wait().unwrap();
    let moved_last = program.rescue(new).wait().unwrap().moved.0;
    assert!(moved_last >= moved_again);
    assert_eq!(folder.synced_balance("new"), moved_last);
    drop(program);
    wait_until("every coin outside the stalled cells has moved", || report("old") >= free);
    assert_eq!([report("old"), report("again"), folder.synced_balance("new")], [free; 3]);
}
