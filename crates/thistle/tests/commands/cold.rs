//! Payments to a wallet whose seed is offline.

use std::fs;

use thistle_embed::local::{Directory, Session};

use crate::grants::run_on;
use crate::holder::Scene;
use crate::support::TOKEN;

/// Pays Bob, and gives the proof.
fn pay(Scene { folder, bob, .. }: &Scene) -> String {
    let sent = folder.json(&format!("wallet --dir alice send {bob} 7 --memo sweep"));
    let text = folder.run(&format!("wallet --dir alice prove {}", sent["key"].as_str().unwrap()));
    text.split_whitespace().find(|it| it.starts_with("thistleproof")).unwrap().to_owned()
}

#[test]
fn a_payment_is_final_before_its_recipients_seed_is_online_and_a_view_key_sees_that() {
    let scene = Scene::new();
    let (Scene { folder, bob, .. }, proof) = (&scene, pay(&scene));
    folder.run(&format!("wallet check-proof {proof} --network net/network.toml --to {bob}"));
    scene.rebuild("watch", "eye", "wallet --dir bob view-key");
    let seen = folder.json("wallet --dir eye sync");
    assert_eq!([&seen["spendable"], &seen["pending"]], [7 * TOKEN, 0]);
    assert_eq!(folder.json("wallet --dir eye history")[0]["memo"], "sweep");

    let alice = folder.run("wallet --dir alice address");
    folder.run("wallet --dir bob sync");
    folder.run(&format!("wallet --dir bob send {} all", alice.trim()));
    assert_eq!([folder.synced_balance("alice"), folder.synced_balance("eye")], [100 * TOKEN, 0]);
}

#[test]
fn a_proof_brings_its_recipient_the_payment_once_and_anyone_else_nothing() {
    let scene = Scene::new();
    let (folder, proof) = (&scene.folder, pay(&scene));
    assert!(!folder.output(&format!("wallet --dir alice import {proof}")).status.success());
    for _ in 0..2 {
        folder.run(&format!("wallet --dir bob import {proof}"));
        assert_eq!(folder.json("wallet --dir bob history").as_array().unwrap().len(), 1);
    }
    assert_eq!(folder.synced_balance("bob"), 7 * TOKEN);
    assert_eq!(folder.synced_balance("alice"), 93 * TOKEN);
}

#[test]
fn a_send_leaves_a_head_start_and_a_used_or_damaged_one_stops_no_payment() {
    let Scene { folder, bob, .. } = &Scene::new();
    let path = folder.path("alice/head-start");
    let send = |id: usize| folder.run(&format!("wallet --dir alice send {bob} 1 --id {id}"));
    send(0);
    let used = std::fs::read(&path).unwrap();
    send(1);
    let fresh = std::fs::read(&path).unwrap();
    assert_ne!(fresh, used);
    let flipped = |at: usize| [&fresh[..at], &[!fresh[at]], &fresh[at + 1..]].concat();
    // The home, its owner, the ballot, the signature and the last coin's parent.
    let flips = [1, 10, 40, 70, fresh.len() - 1].map(flipped);
    let files = [&flips[..], &[used, fresh[..fresh.len() / 2].to_vec()]].concat();
    for (id, bytes) in (2..).zip(&files) {
        std::fs::write(&path, bytes).unwrap();
        send(id);
    }
    assert_eq!(folder.json("wallet --dir bob sync")["spendable"], 9 * TOKEN);
}

#[test]
fn a_view_key_has_the_receipt_of_every_send_that_has_ended() {
    let scene = Scene::new();
    let Scene { folder, bob, .. } = &scene;
    scene.rebuild("watch", "eye", "wallet --dir alice view-key");
    for id in ["a", "b", "c", "d", "e"] {
        folder.run(&format!("wallet --dir alice send {bob} 1 --id {id}"));
        folder.run("wallet --dir eye sync");
        let eye = Session::open(Directory::new(folder.path("eye")), || Ok(String::new().into()));
        assert!(eye.unwrap().wallet.receipt(id).unwrap().is_some(), "{id} has no receipt");
    }
}

#[test]
fn a_restored_journal_has_the_notes_that_its_plans_no_longer_hold() {
    let scene = Scene::new();
    let folder = &scene.folder;
    let alice = folder.run("wallet --dir alice address");
    scene.rebuild("watch", "desk", "wallet --dir alice desk-key --move --yes");
    for tokens in [1, 2] {
        folder.run(&format!("wallet --dir net/treasury send {} {tokens}", alice.trim()));
        folder.run("wallet --dir desk sync --unsigned plan");
        folder.run("wallet --dir alice sign plan --out signed --yes");
        folder.run("wallet --dir desk submit signed");
    }
    let notes_of = |signer: &str| {
        let files = fs::read_dir(folder.path(format!("{signer}/journal/notes"))).unwrap();
        let mut notes = Vec::from_iter(files.map(|it| fs::read(it.unwrap().path()).unwrap()));
        notes.sort();
        notes
    };
    assert_eq!(notes_of("alice").len(), 2);
    folder.write("words", &folder.run("wallet --dir alice seed-words"));
    folder.run("wallet --dir alice sign plan --forget --yes");
    run_on(folder, "wallet --dir new restore --offline --network net/network.toml", "words");
    folder.run("wallet --dir new journal --restore alice/journal");
    assert_eq!(notes_of("new"), notes_of("alice"));

    folder.write("alice/journal/notes/damaged.txt", "thistlenote");
    folder.refuses("wallet --dir new journal --restore alice/journal", "damaged.txt");
}
