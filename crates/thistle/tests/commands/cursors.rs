//! `history --after`.

use crate::support::Folder;

#[test]
fn history_goes_on_only_from_a_cursor_with_its_own_payments_behind_it() {
    let folder = Folder::new();
    let _devnet = folder.devnet("net");
    let alice = folder.create_wallet("alice", "net/network.toml");
    for amount in [1, 2] {
        folder.run(&format!("wallet --dir net/treasury send {alice} {amount}"));
    }
    folder.synced_balance("alice");
    let rows = folder.json("wallet --dir alice history --after 0");
    let after_first = format!("history --after {}", rows[0]["cursor"]);
    let rest = folder.json(&format!("wallet --dir alice {after_first}"));
    assert_eq!(rest.as_array().unwrap()[..], [rows[1].clone()]);
    folder.refuses(&format!("wallet --dir net/treasury {after_first}"), "from the start");
    folder.refuses("wallet --dir alice history --after 3", "from the start");
}
