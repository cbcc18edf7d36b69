use std::fs;
use std::path::{Path, PathBuf};

use thistle_money::WalletAddress;
use thistle_protocol::Network;

use crate::support::{Folder, Process};

const NETWORK: &str = "net/network.toml";
const MEMO: &str = "thistledown";

/// A devnet that logs all it can, in which the treasury has paid Alice, and Alice has paid Bob.
fn after_two_payments(folder: &Folder) -> (Process, [String; 2]) {
    let mut command = folder.command("--supervised devnet --nodes 8 --dir net");
    command.env("THISTLE_LOG", "trace");
    let mut devnet = Process::start(command, folder.path("devnet.log"));
    devnet.wait_for_line("ready:");
    folder.keep_ports("net");
    let addresses = ["alice", "bob"].map(|name| folder.create_wallet(name, NETWORK));
    folder.run(&format!("wallet --dir net/treasury send {} 12.5", addresses[0]));
    folder.synced_balance("alice");
    folder.run(&format!("wallet --dir alice send {} 2 --memo {MEMO}", addresses[1]));
    folder.synced_balance("bob");
    (devnet, addresses)
}

#[test]
fn the_audit_and_a_wallet_check_the_graph_once_and_draw_a_payment() {
    let folder = Folder::new();
    let _devnet = after_two_payments(&folder);
    let audit = format!("audit --network {NETWORK}");
    let (first, second) = (folder.json(&audit), folder.json(&audit));
    assert_eq!(
        (&first["unspent"], first["faults"].to_string()),
        (&first["genesis_supply"], "[]".into())
    );
    assert!(first["this_run"]["spends_read"].as_u64() >= Some(2), "{first}");
    assert!(first["settles"].as_u64() >= Some(2), "{first}");
    assert_eq!(
        (&second["spends"], second["this_run"]["spends_read"].as_u64()),
        (&first["spends"], Some(0))
    );

    let [first, second] = [(); 2].map(|()| folder.json("wallet --dir bob verify --to-genesis"));
    assert_eq!(first["coins"][0]["standing"], "sound");
    assert!(first["this_run"]["transactions_checked"].as_u64() >= Some(2), "{first}");
    assert_eq!(second["this_run"]["transactions_checked"], 0);

    let key = first["coins"][0]["key"].as_str().unwrap();
    folder.run(&format!("{audit} --picture payment.svg --around {key}"));
    assert!(folder.read("payment.svg").contains(">12.5 unspent<"));

    let unknown = "0".repeat(64);
    folder.refuses(
        &format!("{audit} --picture no.svg --around {unknown}"),
        "no finished transaction",
    );
    folder.refuses(&format!("{audit} --genesis {NETWORK}"), "not a genesis output file");
    folder.refuses("audit --network missing.toml", "cannot read missing.toml");
    folder.refuses(&format!("{audit} --cache bob/store"), "a wallet's records");
    assert_eq!(folder.synced_balance("bob"), 2_000_000);
}

#[test]
fn a_new_networks_treasury_verifies_without_being_told_where_genesis_is() {
    let folder = Folder::new();
    let _devnet = after_two_payments(&folder);
    let verified = folder.json("wallet --dir net/treasury verify --to-genesis");
    assert_eq!(verified["coins"][0]["standing"], "sound");
}

fn files_under(folder: &Path) -> Vec<Vec<u8>> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let contents = |path: PathBuf| match (path.is_dir(), path.is_file()) {
        (true, _) => files_under(&path),
        (_, true) => vec![fs::read(path).unwrap()],
        _ => Vec::new(),
    };
    paths.flat_map(contents).collect()
}

#[test]
fn no_file_or_log_of_a_node_holds_a_wallets_address_keys_or_memo() {
    let folder = Folder::new();
    let (mut devnet, addresses) = after_two_payments(&folder);
    devnet.signal(rustix::process::Signal::TERM);
    assert!(devnet.end().success());
    let files = files_under(&folder.path("net/nodes"));
    let is_stored = |bytes: &[u8]| {
        files.iter().any(|file| file.windows(bytes.len()).any(|window| window == bytes))
    };
    let network = Network::from_toml(&folder.read(NETWORK)).unwrap().id();
    for text in addresses {
        let address: WalletAddress = text.parse().unwrap();
        assert!(is_stored(&address.clearing_key().0), "the search misses what is there");
        let keys = address.keys_on(network).unwrap();
        for key in [keys.scan, keys.spend] {
            assert!(!is_stored(&key.0) && !is_stored(key.to_string().as_bytes()));
        }
        assert!(!is_stored(text.as_bytes()) && !is_stored(MEMO.as_bytes()));
    }
}
