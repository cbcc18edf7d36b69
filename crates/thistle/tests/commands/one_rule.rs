//! The command follows the wallet's rules, as the library does, and so does each copy of a folder.

use std::fs;
use std::time::Duration;

use thistle_embed::local::{Directory, Passphrase, Session};
use thistle_embed::{Amount, Handle, Pay, Payment, PaymentUri, WalletAddress};
use thistle_store::{DiskStore, Store, Table};

use crate::holder::Scene;
use crate::support::TOKEN;

/// Runs `work` in a folder's wallet, and then ends that as a kill would, but for its disk.
fn cut_short<T>(scene: &Scene, name: &str, work: impl FnOnce(&mut Session) -> T) -> T {
    let directory = Directory::new(scene.folder.path(name));
    work(&mut Session::open(directory, || Ok(Passphrase::default())).unwrap())
}

fn payment(scene: &Scene, id: &str, tokens: u64) -> Payment {
    let terms = Payment::to(scene.bob.parse().unwrap(), Amount(tokens * TOKEN));
    Payment { id: Some(id.into()), ..terms }
}

/// Leaves an order in Alice's store, of which the network has not heard.
fn leave_waiting(scene: &Scene, id: &str, tokens: u64) {
    cut_short(scene, "alice", |session| {
        let (wallet, client) = (session.wallet.clone(), session.client());
        let send = client.timeout(Duration::ZERO, wallet.send(payment(scene, id, tokens)));
        assert_eq!(futures_util::FutureExt::now_or_never(send).flatten(), None);
    });
    assert!(scene.folder.run("wallet --dir alice history").contains("waiting"));
}

#[test]
fn a_repeat_after_its_request_has_expired_finishes_the_waiting_order() {
    let scene = Scene::new();
    leave_waiting(&scene, "bill", 5);
    let send = format!("wallet --dir alice send thistle:{}?amount=5&req-expires=1", scene.bob);
    assert!(scene.folder.run(&format!("{send} --id bill")).contains("Finished"));
    scene.folder.refuses(&format!("{send} --id late"), "has expired");
    assert_eq!(scene.folder.synced_balance("bob"), 5 * TOKEN);
}

#[test]
fn a_send_that_fails_tells_of_a_waiting_payment_that_was_refused() {
    let scene = Scene::new();
    leave_waiting(&scene, "rent", 500);
    let send = format!("wallet --dir alice send {} 700 --id gift", scene.bob);
    scene.folder.refuses(&send, "NOT PAID: the earlier payment of 500 tokens");
}

#[test]
fn a_slip_in_the_repeat_of_a_paid_id_is_no_refusal() {
    let scene = Scene::new();
    let alice = Handle::open(scene.folder.path("alice"), "").wait().unwrap();
    let pay = |to: &str, units| Pay::new("rent", to, Amount(units));
    alice.pay(pay(&scene.bob, 5)).wait().unwrap();
    for slip in [
        pay(&scene.bob, 5).after_refusal("1-00".to_owned()),
        pay(&scene.bob, 5).memo("m".repeat(81)),
        pay(&scene.bob, 0),
        pay(&scene.bob[1..], 5),
    ] {
        let error = alice.pay(slip).wait().unwrap_err();
        let is_denial = error.is_refusal() || error.to_string().contains("Nothing was paid");
        assert!(!is_denial, "it counts as refused: {error}");
    }
}

#[test]
fn copies_that_have_not_heard_of_a_refusal_do_not_refuse_each_other_in_turn() {
    let scene = Scene::new();
    let Scene { folder, bob, .. } = &scene;
    scene.copy("alice", "copy");
    let send = |name, tokens| format!("wallet --dir {name} send {bob} {tokens} --id rent");
    folder.refuses(&send("alice", 500), "the wallet has 100");
    folder.leaves_open(&send("copy", 5), "run the command again");
    folder.run(&send("alice", 5));
    assert_eq!(folder.json(&send("copy", 5))["repeated"], true);
    assert_eq!(folder.synced_balance("bob"), 5 * TOKEN);
}

#[test]
fn a_payment_that_is_final_and_unfinished_is_listed_once() {
    let scene = Scene::new();
    scene.copy("alice", "copy");
    let mut batch = payment(&scene, "rent", 5);
    batch.recipients.push(batch.recipients[0].clone());
    cut_short(&scene, "alice", |session| {
        let wallet = session.wallet.clone();
        session.block_on(wallet.send(batch)).unwrap().unwrap()
    });
    scene.folder.run("wallet --dir copy balance --timeout 100");
    let history = scene.folder.json("wallet --dir copy history");
    let kinds = Vec::from_iter(history.as_array().unwrap().iter().map(|row| &row["kind"]));
    assert_eq!(kinds, ["received", "sent", "sent"], "it was listed twice");
}

/// That release ordered the balance that it had seen, with no remark.
fn sweep_as_0_5_0(scene: &Scene, id: &str, tokens: u64) {
    leave_waiting(scene, id, tokens);
    let mut store = DiskStore::open(scene.folder.path("alice/store")).unwrap();
    store.delete(Table(113), id.as_bytes());
    store.sync().unwrap();
    drop(store);
    scene.folder.run("wallet --dir alice sync");
}

#[test]
fn all_repeats_at_any_copy_only_what_was_the_whole_balance() {
    let scene = Scene::new();
    let Scene { folder, bob, .. } = &scene;
    let alice = folder.run("wallet --dir alice address");
    let top_up = || folder.run(&format!("wallet --dir net/treasury send {} 7", alice.trim()));
    scene.copy("alice", "copy");
    top_up();
    folder.run("wallet --dir alice sync");
    // It takes one coin whole, and so has no change.
    folder.run(&format!("wallet --dir alice send {bob} 7 --id part"));
    folder.refuses(&format!("wallet --dir copy send {bob} all --id part"), "and not `all`");
    sweep_as_0_5_0(&scene, "old", 100);
    top_up();
    let repeat = folder.json(&format!("wallet --dir copy send {bob} all --id old"));
    assert_eq!((&repeat["repeated"], folder.synced_balance("copy")), (&true.into(), 7 * TOKEN));
}

#[test]
fn all_repeats_a_sweep_of_0_5_0_that_a_deposit_overtook() {
    let scene = Scene::new();
    let Scene { folder, bob, .. } = &scene;
    let alice = folder.run("wallet --dir alice address");
    folder.run(&format!("wallet --dir net/treasury send {} 7", alice.trim()));
    folder.run("wallet --dir alice sync");
    sweep_as_0_5_0(&scene, "old", 100);
    let repeat = folder.json(&format!("wallet --dir alice send {bob} all --id old"));
    assert_eq!((&repeat["repeated"], folder.synced_balance("alice")), (&true.into(), 7 * TOKEN));
}

#[test]
fn all_is_no_repeat_of_a_given_amount_that_was_all_that_had_been_collected() {
    let scene = Scene::new();
    let Scene { folder, bob, .. } = &scene;
    scene.copy("alice", "copy");
    let alice = folder.run("wallet --dir alice address");
    folder.run(&format!("wallet --dir net/treasury send {} 7", alice.trim()));
    folder.run(&format!("wallet --dir alice send {bob} 100 --id part"));
    folder.refuses(&format!("wallet --dir copy send {bob} all --id part"), "and not `all`");
}

#[test]
fn all_is_no_repeat_of_an_amount_that_the_library_was_given() {
    let scene = Scene::new();
    scene.copy("alice", "copy");
    let alice = Handle::open(scene.folder.path("alice"), "").wait().unwrap();
    alice.pay(Pay::new("part", &scene.bob, Amount(5))).wait().unwrap();
    let send = format!("wallet --dir copy send {} all --id part", scene.bob);
    assert!(!scene.folder.output(&send).status.success(), "it passes for a repeat");
}

#[test]
fn all_gets_the_receipt_of_another_copy_that_had_more_to_send() {
    let folder = crate::support::Folder::new();
    let devnet = folder.devnet("net");
    let [alice, bob] = ["alice", "bob"].map(|name| folder.create_wallet(name, "net/network.toml"));
    let top_up = format!("wallet --dir net/treasury send {alice} 100");
    folder.run(&top_up);
    folder.run("wallet --dir alice sync");
    let copy = |to| {
        let mut copy = std::process::Command::new("cp");
        assert!(
            copy.arg("-a")
                .args(["alice", to].map(|it| folder.path(it)))
                .status()
                .unwrap()
                .success()
        );
    };
    copy("other");
    // What a `send` leaves that is killed before it has ordered.
    let untold = serde_json::json!({
        "id": "sweep", "is_minted": false, "address": bob, "amount": 100 * TOKEN, "is_all": true, "memo": "",
    });
    let name = thistle_crypto::hash("thistle/untold-send", &"sweep").to_string();
    folder.write(&format!("alice/untold-send-{}.json", &name[..32]), &untold.to_string());
    copy("synced");
    folder.run(&top_up);
    let send = |name| folder.json(&format!("wallet --dir {name} send {bob} all --id sweep"));
    let paid = send("other");
    assert_eq!(send("alice")["key"], paid["key"]);
    let said = String::from_utf8(folder.output("wallet --dir synced sync").stderr).unwrap();
    assert!(!said.contains("NOT PAID"), "{said}");
    assert_eq!(send("synced")["amount"], 200 * TOKEN);
    drop(devnet);
}

#[test]
fn a_cancel_whose_file_outlives_it_does_not_count_again() {
    let scene = Scene::new();
    let files = || {
        let paths = fs::read_dir(scene.folder.path("alice")).unwrap().map(|it| it.unwrap().path());
        Vec::from_iter(paths.filter(|it| it.to_string_lossy().contains("unfinished-cancel-")))
    };
    cut_short(&scene, "alice", |session| {
        futures_util::FutureExt::now_or_never(session.wallet.cancel_by_name("march"))
    });
    let path = files().pop().unwrap();
    let kept = fs::read(&path).unwrap();
    scene.folder.run("wallet --dir alice sync");
    scene.copy("alice", "copy");
    for is_store_lost in [false, true] {
        fs::write(&path, &kept).unwrap();
        if is_store_lost {
            fs::remove_dir_all(scene.folder.path("alice/store")).unwrap();
        }
        scene.folder.run("wallet --dir alice sync");
        assert!(files().is_empty());
    }
    // A payout heeds any cancel that its folder had not heard of.
    scene.folder.write("pay.csv", &format!("address,amount\n{},5\n", scene.bob));
    let payout = scene.folder.output("wallet --dir copy payout pay.csv --id march");
    assert!(payout.status.success(), "the cancel counted again");

    // Release 0.5.0 kept the name alone.
    fs::write(&path, "march").unwrap();
    scene.folder.run("wallet --dir alice sync");
    assert!(files().is_empty());
}

/// Copies that gave one request two ids could each pay it.
/// Bob asks twice with these options, and Alice sends the first. Gives the scene and both requests.
fn with_two_requests(options: &str) -> (Scene, [String; 2]) {
    let scene = Scene::new();
    let ask =
        |()| scene.folder.run(&format!("wallet --dir bob address {options}")).trim().to_owned();
    let requests = [(); 2].map(ask);
    scene.folder.run(&format!("wallet --dir alice send {}", requests[0]));
    (scene, requests)
}

#[test]
fn each_request_for_an_amount_is_paid_once_from_any_copy() {
    let (scene, [first, second]) = with_two_requests("--amount 2");
    let folder = &scene.folder;
    let send = |copy: &str, request: &str| format!("wallet --dir {copy} send {}", request.trim());
    scene.rebuild("restore", "phone", "wallet --dir alice seed-words");
    folder.run(&send("phone", &second));
    let [third, fourth] = [(); 2].map(|()| folder.run("wallet --dir bob address --amount 2"));
    folder.run(&(send("alice", &third) + " --id mine"));
    folder.write("row.csv", &format!("address,amount\n{},2\n", fourth.trim()));
    folder.run("wallet --dir alice payout row.csv --id row");
    let bare = first.split("&x-serial").next().unwrap();
    for copy in ["alice", "phone"] {
        for request in [&first, &second, &third, &fourth, bare] {
            folder.refuses(&send(copy, request), "already been paid");
        }
    }
    assert_eq!(folder.synced_balance("bob"), 8 * TOKEN);
}

#[test]
#[should_panic(expected = "taken for the first")] // Known bug: equal-requests-are-one
fn a_second_request_with_the_same_amount_and_memo_is_paid() {
    let (scene, [_, second]) = with_two_requests("--amount 2 --memo rent");
    let sent = scene.folder.output(&format!("wallet --dir alice send {second}"));
    assert!(sent.status.success(), "it is taken for the first");
}

#[test]
fn a_request_has_the_id_that_0_5_0_derives() {
    let scene = Scene::new();
    let Scene { folder, bob, .. } = &scene;
    let terms = (bob.parse::<WalletAddress>().unwrap(), 2 * TOKEN, "bill");
    let digest = thistle_crypto::hash("thistle/request-id", &terms).to_string();
    let request = folder.run("wallet --dir bob address --amount 2 --memo bill");
    let paid = folder.json(&format!("wallet --dir alice send {}", request.trim()));
    assert_eq!(paid["id"], format!("request-{}", &digest[..32]));
}

#[test]
fn the_library_calls_nothing_refused_that_has_been_paid() {
    let scene = Scene::new();
    let request = scene.folder.run("wallet --dir bob address --amount 2");
    let request_id = request.parse::<PaymentUri>().unwrap().payment_id().unwrap();
    let alice = Handle::open(scene.folder.path("alice"), "").wait().unwrap();
    let pay = |id| Pay::new(id, &request, Amount(2 * TOKEN));
    alice.pay(pay("own")).wait().unwrap();
    for repeat in [pay(&request_id), pay("own").memo("other")] {
        let error = alice.pay(repeat).wait().unwrap_err();
        assert!(error.is_conflict() && !error.is_refusal(), "it is told to take a new id");
    }
}

#[test]
fn only_a_damaged_record_of_a_send_is_to_be_deleted() {
    let scene = Scene::new();
    let (send, record) =
        (format!("wallet --dir alice send {} 1", scene.bob), "alice/untold-send-0.json");
    fs::create_dir(scene.folder.path(record)).unwrap();
    scene.folder.leaves_open(&send, "Keep it");
    fs::remove_dir(scene.folder.path(record)).unwrap();
    scene.folder.write(record, "{");
    scene.folder.leaves_open(&send, "delete the file");
}
