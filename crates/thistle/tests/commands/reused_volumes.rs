//! Another node's store does not pass for a seat of a node that never joined.

use std::fs;
use std::path::Path;

use crate::foreign_stores::RELEASED;
use crate::old_files::copy;
use crate::operator::{NETWORK, found};
use crate::support::{Folder, free_address};

#[test]
fn join_tells_a_new_node_that_the_store_on_its_volume_is_anothers() {
    let folder = Folder::new();
    found(&folder, 7);
    let listen = free_address();
    folder.run(&format!("node init --dir new --listen {listen}"));
    let join = format!(
        "node join --dir new --network {NETWORK} --wallet launch/treasury --listen {listen}"
    );
    let released = ["0.1.0", "0.2.0", "0.3.0"].map(|it| Path::new(RELEASED).join(it).join("n1"));
    for other in released.into_iter().chain([folder.path("n0")]) {
        copy(&other.join("store"), &folder.path("new/store"));
        folder.refuses(&join, "another node or network");
        folder.refuses("node run --dir new", "another node or network");
        fs::remove_dir_all(folder.path("new/store")).unwrap();
    }
}

#[test]
fn a_node_of_an_earlier_release_that_has_lost_its_network_file_still_has_its_seat() {
    for release in ["0.1.0", "0.2.0", "0.3.0"] {
        let folder = Folder::new();
        copy(&Path::new(RELEASED).join(release).join("n1"), &folder.path("n1"));
        fs::remove_file(folder.path("n1/network.toml")).unwrap();
        folder.refuses("node run --dir n1", "copy the network's file");
    }
}
