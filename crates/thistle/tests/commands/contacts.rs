//! Names for addresses, at several copies of a wallet.

use thistle_embed::local::{Directory, Passphrase, Session};
use thistle_money::WalletAddress;

use crate::failures::failure;
use crate::holder::Scene;
use crate::support::TOKEN;

#[test]
fn every_copy_pays_the_address_that_a_name_has_now() {
    let scene = Scene::new();
    let Scene { folder, bob, .. } = &scene;
    let eve = folder.create_wallet("eve", "net/network.toml");
    let refusal = |line: &str| failure(folder, &format!("wallet --dir {line}")).1["code"].clone();
    for changed in [true, false] {
        let added = folder.json(&format!("wallet --dir alice contact add =Zoë {bob}"));
        assert_eq!(added["changed"], changed);
    }
    assert_eq!(refusal(&format!("alice contact add =ZOË {eve}")), "conflict");
    for name in ["thistle1x", "a\u{1b}[2J", "a\u{202e}b", &"n".repeat(65)] {
        assert_eq!(refusal(&format!("alice contact add {name} {eve}")), "invalid");
    }
    assert_eq!(refusal("alice contact remove nobody"), "not_found");
    assert_eq!(refusal("alice send nobody 1"), "invalid");

    scene.rebuild("restore", "again", "wallet --dir alice seed-words");
    scene.rebuild("watch", "watcher", "wallet --dir alice view-key");
    assert_eq!(refusal(&format!("watcher contact add Eve {eve}")), "forbidden");
    folder.run("wallet --dir again send =zoe\u{308} 1");
    folder.run("wallet --dir watcher sync");
    let named = folder.json("wallet --dir watcher history --search zoe");
    assert_eq!((named.as_array().unwrap().len(), &named[0]["contact"]), (1, &"=Zoë".into()));
    let csv = folder.run("wallet --dir again history --csv");
    assert!(csv.contains("payout,contact\n") && csv.ends_with(",'=Zoë\n"), "{csv}");

    // The other copy has not synced since.
    folder.run("wallet --dir alice contact remove =zoë");
    folder.run(&format!("wallet --dir alice contact add =Zoë {eve}"));
    folder.run("wallet --dir again send =Zoë 2");
    assert_eq!(["bob", "eve"].map(|it| folder.synced_balance(it)), [TOKEN, 2 * TOKEN]);
}

#[test]
fn a_payment_has_every_name_that_its_address_has_or_had() {
    let scene = Scene::new();
    let Scene { folder, bob, .. } = &scene;
    let contact = |line: &str| folder.run(&format!("wallet --dir alice contact {line}"));
    let found = || folder.json("wallet --dir alice history --search bob")[0]["contact"].take();
    contact(&format!("add Bob {bob}"));
    folder.run("wallet --dir alice send bob 1");
    contact(&format!("add Ann {bob}"));
    assert_eq!(found(), "Ann / Bob");
    contact("remove Bob");
    assert_eq!(found(), "Ann / formerly Bob");
    contact(&format!("add BOB {bob}"));
    assert_eq!(found(), "Ann / BOB");
}

#[test]
fn of_two_copies_that_add_a_name_at_once_only_one_succeeds() {
    let scene = Scene::new();
    let folder = &scene.folder;
    let eve = folder.create_wallet("eve", "net/network.toml");
    scene.rebuild("restore", "again", "wallet --dir alice seed-words");
    for round in 0..5 {
        let add = |copy, address: &str| {
            let output =
                folder.output(&format!("wallet --dir {copy} contact add n{round} {address}"));
            output.status.success().then(|| address.to_owned())
        };
        let winners = std::thread::scope(|scope| {
            let other = scope.spawn(|| add("again", &eve));
            Vec::from_iter(add("alice", &scene.bob).into_iter().chain(other.join().unwrap()))
        });
        let [winner] = &winners[..] else { panic!("{winners:?}") };
        for copy in ["alice", "again"] {
            let list = folder.json(&format!("wallet --dir {copy} contact list"));
            assert_eq!(list["contacts"][round]["address"], *winner);
        }
    }
}

/// Leaves a change in Alice's store, as a command does whose time ends before its write.
fn leave_unfinished(scene: &Scene, number: usize, name: &str, address: Option<&str>) {
    let address = address.map(|it| it.parse::<WalletAddress>().unwrap());
    let change = borsh::to_vec(&(name, address)).unwrap();
    let directory = Directory::new(scene.folder.path("alice"));
    let session = Session::open(directory, || Ok(Passphrase::default())).unwrap();
    assert!(session.wallet.attach(format!("contact:{number}"), change).unwrap());
    session.wallet.flush().unwrap();
}

#[test]
fn no_unfinished_change_takes_effect_after_an_answer_that_denies_it() {
    let scene = Scene::new();
    let Scene { folder, bob, .. } = &scene;
    scene.rebuild("restore", "again", "wallet --dir alice seed-words");
    let names_after_a_payment = |id: &str| {
        folder.run(&format!("wallet --dir alice send {bob} 1 --id {id}"));
        let list = folder.json("wallet --dir alice contact list");
        Vec::from_iter(list["contacts"].as_array().unwrap().iter().map(|it| it["name"].clone()))
    };
    leave_unfinished(&scene, 0, "Bob", Some(bob));
    folder.run("wallet --dir alice contact remove Bob");
    assert!(names_after_a_payment("a").is_empty(), "its own folder's removal is undone");

    leave_unfinished(&scene, 2, "Bob", Some(bob));
    assert_eq!(failure(folder, "wallet --dir again contact remove Bob").1["code"], "not_found");
    assert!(names_after_a_payment("b").is_empty(), "another copy's removal is undone");

    folder.run(&format!("wallet --dir alice contact add Bob {bob}"));
    leave_unfinished(&scene, 4, "Bob", None);
    folder.run(&format!("wallet --dir alice contact add Bob {bob}"));
    assert_eq!(names_after_a_payment("c"), ["Bob"]);
}

#[test]
#[should_panic(expected = "the older removal wins")] // Known bug: removed-contact-comes-back
fn an_unfinished_removal_does_not_follow_another_copys_later_addition() {
    let scene = Scene::new();
    let Scene { folder, bob, .. } = &scene;
    scene.rebuild("restore", "again", "wallet --dir alice seed-words");
    folder.run(&format!("wallet --dir alice contact add Bob {bob}"));
    leave_unfinished(&scene, 1, "Bob", None);
    folder.run(&format!("wallet --dir again contact add Bob {bob}"));
    folder.run(&format!("wallet --dir alice send {bob} 1 --id a"));
    let list = folder.json("wallet --dir again contact list");
    assert_eq!(list["contacts"][0]["name"], "Bob", "the older removal wins");
}
