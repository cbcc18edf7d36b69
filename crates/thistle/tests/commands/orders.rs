//! Commands that are repeated after a time-out, and requests that are sent twice.

use crate::support::{Folder, TOKEN};

const NETWORK: &str = "net/network.toml";

#[test]
fn sends_that_timed_out_are_listed_and_pay_once_unless_they_are_cancelled() {
    let folder = Folder::new();
    let devnet = folder.devnet("net");
    let [alice, bob] = ["alice", "bob"].map(|name| folder.create_wallet(name, NETWORK));
    folder.run(&format!("wallet --dir net/treasury send {alice} 100"));
    folder.run("wallet --dir alice sync");
    drop(devnet);
    let send = |tokens| format!("wallet --dir alice send {bob} {tokens}");
    for tokens in ["1", "2", "4 --id unwanted"] {
        folder.leaves_open(&format!("{} --timeout 1", send(tokens)), "may or may not go through");
    }
    folder
        .leaves_open("wallet --dir alice cancel unwanted --timeout 1", "may or may not go through");
    let history = folder.json("wallet --dir alice history");
    let waiting = history.as_array().unwrap().iter().filter(|row| row["kind"] == "waiting");
    let amounts: Vec<_> = waiting.map(|row| row["amount"].as_u64().unwrap() / TOKEN).collect();
    assert_eq!(amounts, [1, 2, 4]);

    let _devnet = folder.devnet("net");
    for retyped in ["1 --id rent", "1 --memo rent", "4"] {
        folder.leaves_open(&send(retyped), "still under way");
    }
    folder.run("wallet --dir alice cancel unwanted");
    folder.run("wallet --dir alice sync");
    assert_eq!(folder.synced_balance("bob"), 3 * TOKEN);
    // Its caller has yet to hear that it was paid. After that, the same command is a new payment.
    folder.refuses(&send("2"), "has already been paid");
    folder.refuses(&send("1 --id rent"), "has already been paid");
    assert_eq!(folder.synced_balance("bob"), 3 * TOKEN);
    folder.run(&send("2"));
    folder.run(&send("2"));
    folder.refuses(&send("4 --id unwanted"), "use a new id");
    folder.run(&send("4 --id wanted"));
    folder.refuses("wallet --dir alice cancel wanted", "too late");
    assert_eq!(folder.synced_balance("bob"), 11 * TOKEN);
}

#[test]
fn a_send_that_corrects_a_waiting_one_is_told_in_time_to_cancel_it() {
    let folder = Folder::new();
    let devnet = folder.devnet("net");
    let [alice, wrong, right] =
        ["alice", "wrong", "right"].map(|name| folder.create_wallet(name, NETWORK));
    folder.run(&format!("wallet --dir net/treasury send {alice} 100"));
    folder.run("wallet --dir alice sync");
    drop(devnet);
    let send = |terms: &str| format!("wallet --dir alice send {terms} --id rent");
    let slip = send(&format!("{wrong} 40 --timeout 1"));
    folder.leaves_open(&slip, "also goes on with it");
    folder
        .leaves_open(&send(&format!("{right} 40 --timeout 1")), "another address, amount or memo");
    folder.leaves_open(&slip, "also goes on with it");

    let _devnet = folder.devnet("net");
    for terms in [format!("{right} 40"), format!("{right} all"), format!("{wrong} 4")] {
        folder.leaves_open(&send(&terms), "another address, amount or memo");
    }
    folder.run("wallet --dir alice cancel rent");
    folder.run(&format!("wallet --dir alice send {right} 40 --id rent-2"));
    assert_eq!(["wrong", "right"].map(|name| folder.synced_balance(name)), [0, 40 * TOKEN]);
}

#[test]
fn a_request_with_an_amount_is_paid_once_from_any_copy_and_one_without_any_number_of_times() {
    let folder = Folder::new();
    let _devnet = folder.devnet("net");
    let [alice, _] = ["alice", "bob"].map(|name| folder.create_wallet(name, NETWORK));
    folder.run(&format!("wallet --dir net/treasury send {alice} 100"));
    folder.write("words", &folder.run("wallet --dir alice seed-words"));
    let mut restore = folder.command(&format!("wallet --dir copy restore --network {NETWORK}"));
    restore.stdin(std::fs::File::open(folder.path("words")).unwrap());
    assert!(restore.output().unwrap().status.success());
    let [bill, deposit] = ["--amount 5 --memo bill", "--memo account-7"]
        .map(|terms| folder.run(&format!("wallet --dir bob address {terms}")).trim().to_owned());
    folder.run(&format!("wallet --dir alice send {bill}"));
    for wallet in ["alice", "copy"] {
        folder.refuses(&format!("wallet --dir {wallet} send {bill}"), "has already been paid");
        folder.run(&format!("wallet --dir {wallet} send {deposit} 1"));
    }
    // What a shell leaves of a request that is not in quotes.
    let (cut, _) = bill.split_once('&').unwrap();
    folder.refuses(&format!("wallet --dir alice send {cut} 5"), "cut short");
    assert_eq!(folder.synced_balance("bob"), 7 * TOKEN);
    folder.run(&format!("wallet --dir alice send {bill} --id again"));
    assert_eq!(folder.synced_balance("bob"), 12 * TOKEN);
}
