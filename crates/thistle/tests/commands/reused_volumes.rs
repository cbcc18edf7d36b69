//! Another node's store does not pass for a seat of a node that never joined.

use std::fs;

use crate::operator::{NETWORK, found};
use crate::support::{Folder, free_address};

#[test]
#[should_panic(expected = "it is told that it has a seat")] // Known bug: reused-volume-told-it-has-a-seat
fn join_tells_a_new_node_that_the_store_on_its_volume_is_anothers() {
    let folder = Folder::new();
    found(&folder, 7);
    let listen = free_address();
    folder.run(&format!("node init --dir new --listen {listen}"));
    fs::rename(folder.path("n0/store"), folder.path("new/store")).unwrap();
    let join = format!(
        "node join --dir new --network {NETWORK} --wallet launch/treasury --listen {listen}"
    );
    let complaint = String::from_utf8(folder.output(&join).stderr).unwrap();
    assert!(!complaint.contains("has a seat"), "it is told that it has a seat: {complaint}");
    assert!(complaint.contains("another node or network"), "{complaint}");
}
