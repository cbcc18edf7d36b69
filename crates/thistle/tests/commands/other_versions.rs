//! Commands whose nodes speak another wire version.

use thistle_daemon::NodeDirectory;
use thistle_program::files::read_network;
use thistle_runtime::WIRE_VERSION;

use crate::foreigner::Foreigner;
use crate::untold::outage;

#[test]
fn a_send_that_meets_older_nodes_says_that_it_may_still_be_paid() {
    let (folder, _, bob) = outage();
    let network = read_network(&folder.path("net/network.toml")).unwrap().id();
    for entry in std::fs::read_dir(folder.path("net/nodes")).unwrap() {
        let node = NodeDirectory::open(entry.unwrap().path()).unwrap();
        let older = Foreigner::new(node.secret().clone(), node.peer().address);
        assert_eq!(older.peer(), node.peer());
        // The command need not ask every node.
        std::thread::spawn(move || older.answer(WIRE_VERSION, 3, network));
    }
    let told = folder.output(&format!("wallet --dir alice send {bob} 1 --id rent")).stderr;
    let told = String::from_utf8(told).unwrap();
    assert!(told.contains("wire version 3"), "{told}");
    assert!(folder.run("wallet --dir alice history").contains("waiting"));
    assert!(told.contains("may or may not go through"), "{told}");
}
