//! Leaving a seed, and keeping a served wallet's balance down.

use std::time::Duration;

use thistle_embed::{Error, Handle, PayAll};
use thistle_money::Amount;

use crate::holder::Scene;
use crate::interrupted_payouts::leave_waiting;
use crate::support::{Folder, Process, TOKEN, wait_until};

#[test]
fn a_move_takes_all_and_a_repeat_takes_what_came_later() {
    let Scene { folder, bob, .. } = &Scene::new();
    let alice = folder.run("wallet --dir alice address");
    let alice = alice.trim();
    folder.refuses(&format!("wallet --dir alice move-to {alice}"), "this wallet's own");
    let move_to = || folder.json(&format!("wallet --dir alice move-to {bob}"));
    folder.run(&format!("wallet --dir net/treasury send {alice} 5"));
    let first = move_to();
    assert_eq!((&first["moved"], &first["spendable"]), (&(105 * TOKEN).into(), &0.into()));
    assert!(first["stays"].to_string().contains("Seats"));
    assert_eq!(move_to()["moved"], 0);
    folder.run(&format!("wallet --dir net/treasury send {alice} 7"));
    assert_eq!(move_to()["moved"], 7 * TOKEN);
    assert_eq!(["alice", "bob"].map(|it| folder.synced_balance(it)), [0, 112 * TOKEN]);
}

#[test]
fn two_servers_that_sweep_together_leave_the_threshold() {
    let scene = Scene::new();
    let Scene { folder, bob, .. } = &scene;
    scene.rebuild("restore", "again", "wallet --dir alice seed-words");
    scene.rebuild("watch", "watcher", "wallet --dir alice view-key");
    let serve = |copy: &str, to: &str| {
        format!("wallet --dir {copy} serve --listen 127.0.0.1:0 --sweep-to {to} --sweep-above 60")
    };
    folder.refuses(&serve("watcher", bob), "cannot sweep");
    folder.refuses(&serve("alice", folder.run("wallet --dir alice address").trim()), "own address");
    let servers = ["alice", "again"].map(|copy| {
        let command = folder.command(&format!("--supervised {}", serve(copy, bob)));
        Process::start(command, folder.path(format!("{copy}.log")))
    });
    for (copy, mut server) in ["alice", "again"].into_iter().zip(servers).collect::<Vec<_>>() {
        server.wait_for_line("Tokens:");
        wait_until("the server has swept", || {
            let history = folder.json(&format!("wallet --dir {copy} history --search sweep"));
            history[0]["kind"] == "sent"
        });
    }
    let balances = ["alice", "again", "bob"].map(|it| folder.synced_balance(it));
    assert_eq!(balances, [60, 60, 40].map(|it| it * TOKEN));
}

#[test]
fn a_sweep_leaves_the_rows_of_a_payout_that_its_copy_has_yet_to_hear_of() {
    let scene = Scene::new();
    let Scene { folder, bob, .. } = &scene;
    scene.rebuild("restore", "again", "wallet --dir alice seed-words");
    let other = folder.run("wallet --dir bob address --fresh");
    folder.write("held.csv", &format!("address,amount\n{},5", other.trim()));
    folder.run("wallet --dir alice payout held.csv --id april --hold");
    folder.write("pay.csv", &format!("address,amount\n{bob},30"));
    leave_waiting(folder, "pay.csv --id march");
    let again = Handle::open(folder.path("again"), "").wait().unwrap();
    let bob = bob.parse().unwrap();
    let swept = again.sweep(bob, Amount(10 * TOKEN)).wait().unwrap().unwrap();
    assert_eq!(swept.outputs[0].amount.0, 60 * TOKEN);
    assert_eq!(again.move_to(bob).wait().unwrap().unwrap().outputs[0].amount.0, 40 * TOKEN);
}

#[test]
fn calls_for_all_above_an_amount_leave_it_however_they_overlap() {
    let Scene { folder, bob, .. } = &Scene::new();
    let alice = &Handle::open(folder.path("alice"), "").wait().unwrap();
    let (bob, keep) = (bob.parse().unwrap(), Amount(90 * TOKEN));
    std::thread::scope(|scope| {
        for id in 0..8 {
            let pay = PayAll { keep, ..PayAll::new(id.to_string(), bob) };
            scope.spawn(move || drop(alice.pay_all(pay).wait()));
        }
        alice.sweep(bob, keep).wait().unwrap();
    });
    assert_eq!(folder.synced_balance("bob"), 10 * TOKEN);
}

#[test]
fn send_all_leaves_an_open_payouts_money_and_says_so() {
    let Scene { folder, bob, .. } = &Scene::new();
    let other = folder.run("wallet --dir bob address --fresh");
    folder.write("pay.csv", &format!("address,amount\n{},30", other.trim()));
    leave_waiting(folder, "pay.csv --id march");
    let output = folder.output(&format!("wallet --dir alice send {bob} all"));
    assert!(String::from_utf8_lossy(&output.stderr).contains("30 tokens stay"), "{output:?}");
    assert_eq!(folder.synced_balance("bob"), 70 * TOKEN);
}

#[test]
fn the_librarys_calls_for_all_begin_although_nobody_awaits_them() {
    let Scene { folder, bob, .. } = &Scene::new();
    let (alice, bob) =
        (Handle::open(folder.path("alice"), "").wait().unwrap(), bob.parse().unwrap());
    let has = |tokens| wait_until("it is paid", || folder.synced_balance("bob") == tokens * TOKEN);
    drop(alice.pay_all(PayAll { keep: Amount(90 * TOKEN), ..PayAll::new("first", bob) }));
    has(10);
    drop(alice.sweep(bob, Amount(50 * TOKEN)));
    has(50);
    drop(alice.move_to(bob));
    has(100);
}

#[test]
fn the_librarys_move_takes_the_income_that_came_while_the_wallet_was_closed() {
    let Scene { folder, bob, .. } = &Scene::new();
    let alice = folder.run("wallet --dir alice address");
    folder.write(
        "income.csv",
        &format!("address,amount\n{}", format!("{},3\n", alice.trim()).repeat(300)),
    );
    folder.run("wallet --dir net/treasury payout income.csv --id income --again");
    let alice = Handle::open(folder.path("alice"), "").wait().unwrap();
    let moved = alice.move_to(bob.parse().unwrap()).wait().unwrap().unwrap();
    assert_eq!(moved.outputs[0].amount.0, 1000 * TOKEN);
}

#[test]
fn a_paid_id_is_answered_in_an_outage_while_other_calls_for_all_wait() {
    let folder = Folder::new();
    let devnet = folder.devnet("net");
    let bob = folder.create_wallet("bob", "net/network.toml").parse().unwrap();
    let till = Handle::open(folder.path("net/treasury"), "test").wait().unwrap();
    let first = till.pay_all(PayAll::new("monday", bob)).wait().unwrap();
    drop(devnet);
    let _waiting = till.with_patience(Duration::MAX).pay_all(PayAll::new("tuesday", bob));
    let hurried = till.with_patience(Duration::from_secs(1));
    let late = hurried.pay_all(PayAll::new("wednesday", bob));
    assert_eq!(till.pay_all(PayAll::new("monday", bob)).wait().unwrap().outputs, first.outputs);
    assert!(matches!(late.wait(), Err(Error::Unavailable)));
}

#[test]
fn a_move_tells_of_a_waiting_payment_that_it_has_had_refused() {
    let folder = Folder::new();
    let devnet = folder.devnet("net");
    let [alice, bob] = ["alice", "bob"].map(|it| folder.create_wallet(it, "net/network.toml"));
    folder.run(&format!("wallet --dir net/treasury send {alice} 50"));
    folder.run("wallet --dir alice sync");
    drop(devnet);
    let rent = format!("wallet --dir alice send {bob} 80 --id rent --timeout 1");
    folder.leaves_open(&rent, "may or may not go through");
    let _devnet = folder.devnet("net");
    let output = folder.output(&format!("wallet --dir alice move-to {bob}"));
    let told = String::from_utf8_lossy(&output.stderr);
    assert!(
        output.status.success() && told.contains("NOT PAID") && told.contains("rent"),
        "{told}"
    );
    assert_eq!(folder.synced_balance("bob"), 50 * TOKEN);
}
