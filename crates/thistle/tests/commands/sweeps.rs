//! Leaving a seed, and keeping a served wallet's balance down.

use crate::holder::Scene;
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
