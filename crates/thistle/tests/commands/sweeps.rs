//! Leaving a seed, and keeping a served wallet's balance down.

use thistle_embed::{Handle, PayAll};
use thistle_money::Amount;

use crate::holder::Scene;
use crate::interrupted_payouts::leave_waiting;
use crate::support::{Process, TOKEN, wait_until};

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
