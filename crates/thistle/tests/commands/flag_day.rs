//! Nodes on the stores of release 0.4.0 wait for each other.

use std::ops::ControlFlow;
use std::path::Path;

use thistle_daemon::control;
use thistle_store::{DiskStore, Store, Table};

use crate::old_files::copy;
use crate::support::{Folder, TOKEN, wait_until};
use crate::upgrade::take_turn;

fn rows(folder: &Folder, node: &str) -> Vec<(u8, Vec<u8>, Vec<u8>)> {
    let (store, mut rows) = (DiskStore::open(folder.path(node).join("store")).unwrap(), Vec::new());
    for table in 0..=u8::MAX {
        let mut keep = |key: &[u8], value: &[u8]| {
            rows.push((table, key.to_vec(), value.to_vec()));
            ControlFlow::Continue(())
        };
        store.scan(Table(table), &[], &mut keep).unwrap();
    }
    rows
}

#[test]
fn a_node_on_an_earlier_store_changes_nothing_until_two_thirds_have_come() {
    let (_turn, folder) = (take_turn("0.4.0"), Folder::new());
    copy(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/released/0.4.0"), &folder.path(""));
    let before = rows(&folder, "n1");
    let start = |n| folder.start(&format!("node run --dir n{n}"), &format!("n{n}.log"));
    let mut nodes = Vec::from_iter((1..=4).map(start));
    wait_until("four have met", || {
        let status = control::status(&folder.path("n1"));
        status.is_ok_and(|status| status.node.flag_day.unwrap().upgraded == 4)
    });
    let status = folder.run("node status --dir n1");
    assert!(status.contains("4 of 7 members asked are upgraded, 5 must be"), "{status}");
    assert!(status.contains("go back"), "{status}");
    folder.refuses("wallet --dir alice sync --timeout 1", "did not finish");
    control::retire(&folder.path("n1")).unwrap();
    nodes[0].signal(rustix::process::Signal::TERM);
    assert!(nodes[0].end().success());
    assert!(!before.is_empty() && rows(&folder, "n1") == before, "it wrote while it waited");
    assert!(!folder.path("n1/store/origin").exists());

    nodes.extend([1, 5].map(start));
    (1..=5).for_each(|n| folder.wait_until_sealed(&format!("n{n}")));
    nodes.push(start(6));
    folder.wait_until_sealed("n6");
    assert_eq!(folder.json("node status --dir n6")["level"]["active"], 1);
    assert_eq!(folder.synced_balance("bob"), 30 * TOKEN);
}
