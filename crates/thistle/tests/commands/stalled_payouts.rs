//! Payouts and their cancels beside a stalled cell.
//!
//! The nodes to be lost are chosen first. Seeds and names are then drawn until just the slots that a
//! test wants in the cell fall there.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use thistle_client::{Client, Host, Peeked};
use thistle_crypto::{PublicKey, SecretKey, hash};
use thistle_daemon::control;
use thistle_embed::local::{Directory, Session, seed_words};
use thistle_embed::{Cursor, Error, Handle, Pay};
use thistle_money::{Address, Amount, NetworkId, OneTimeKey, WalletAddress, WalletKeys};
use thistle_program::files::read_network;
use thistle_runtime::Driver;
use thistle_wallet::bookings::{Digest, ROWS_PER_BATCH};
use thistle_wallet::{Seed, Wallet, address_of};

use crate::interrupted_payouts::{build_shim, leave_waiting};
use crate::support::{Folder, Process, TOKEN, wait_until};

const NODES: usize = 16;
const NETWORK: &str = "net/network.toml";
/// The place of the archive that a test may have hidden.
const HIDDEN: u64 = 6;
/// More places than any test fills.
const PLACES: u64 = 20;

struct Stall {
    _devnet: Process,
    folder: Folder,
    network: NetworkId,
    link: RefCell<(Driver, Host)>,
    processes: BTreeMap<PublicKey, Pid>,
    /// The three members that will be lost.
    doomed: Vec<PublicKey>,
}

/// The wallet in the folder `alice`, of which `office` is a copy.
struct Payer(WalletKeys, NetworkId);

impl Payer {
    /// In the encoding that the wallet's `formats.rs` pins.
    fn slot(&self, slot: impl borsh::BorshSerialize) -> PublicKey {
        let tweak = self.0.view().derive("thistle/lasting-slot", &(self.1, slot));
        self.0.view().public().spend.tweaked(&tweak).unwrap()
    }

    fn id(&self, id: &str) -> PublicKey {
        self.slot((0u8, id))
    }

    fn page(&self, place: u64) -> PublicKey {
        self.slot((1u8, place))
    }
}

/// Keys from all over the address space.
fn samples() -> impl Iterator<Item = PublicKey> {
    (0..=u8::MAX).map(|number| SecretKey::from_seed(&[number; 32]).public())
}

impl Stall {
    fn new() -> Self {
        let folder = Folder::new();
        build_shim(&folder);
        let mut devnet = folder.start(&format!("devnet --nodes {NODES} --dir net --json"), "log");
        devnet.wait_for_line("}");
        folder.keep_ports("net");
        let ready: Value = serde_json::from_str(&devnet.log()).unwrap();
        let process = |index: usize| {
            let key = control::status(&folder.path(format!("net/nodes/{index}"))).unwrap().key;
            (key, Pid::from_raw(ready["process_ids"][index].as_i64().unwrap() as i32).unwrap())
        };
        let processes = (0..NODES).map(process).collect();
        let network = read_network(&folder.path(NETWORK)).unwrap();
        let (network, link) = (network.id(), RefCell::new(Driver::host(&network).unwrap()));
        let stall = Self { _devnet: devnet, folder, network, link, processes, doomed: Vec::new() };
        let mut shares = BTreeMap::<_, usize>::new();
        for group in &samples().map(|it| stall.group(&it)).collect::<Vec<_>>() {
            for first in group {
                for second in group.iter().filter(|it| *it > first) {
                    for third in group.iter().filter(|it| *it > second) {
                        *shares.entry(vec![*first, *second, *third]).or_default() += 1;
                    }
                }
            }
        }
        let doomed = shares.into_iter().min_by_key(|(_, share)| share.abs_diff(16)).unwrap().0;
        Self { doomed, ..stall }
    }

    fn ask<T>(&self, question: impl AsyncFnOnce(Client) -> T) -> T {
        let (driver, host) = &mut *self.link.borrow_mut();
        let client = host.client();
        driver.block_on(host, question(client)).unwrap()
    }

    fn group(&self, key: &PublicKey) -> BTreeSet<PublicKey> {
        let found = self.ask(async |client| client.locate(Address::of(key)).await);
        found.unwrap().peers.iter().map(|peer| peer.key).collect()
    }

    /// It must be asked before the stall begins.
    fn hides(&self, key: &PublicKey) -> bool {
        let group = self.group(key);
        self.doomed.iter().all(|member| group.contains(member))
    }

    fn is_decided(&self, slot: PublicKey) -> bool {
        let peeked = self.ask(async |client| client.peek(slot).await);
        matches!(peeked, Ok(Peeked::Value { decided: true, .. }))
    }

    fn is_empty(&self, slot: PublicKey) -> bool {
        matches!(self.ask(async |client| client.peek(slot).await).unwrap(), Peeked::Empty { .. })
    }

    fn look<T>(&self, copy: &str, look: impl FnOnce(&Wallet) -> T) -> T {
        let directory = Directory::new(self.folder.path(copy));
        look(&Session::open(directory, || Ok(String::new().into())).unwrap().wallet)
    }

    /// Somebody whose inbox is spared.
    fn payee(&self) -> WalletAddress {
        let address = |number: u32| address_of(&Seed(hash("payee", &number).0), self.network);
        (0..).map(address).find(|it| !self.hides(&it.inbox_key())).unwrap()
    }

    /// Makes `alice` and `office`, with the next page at `next_place`, and lets `prepare` act. Neither
    /// coins nor any page but the `hidden` ones are in the cell.
    fn payer<T>(
        &self,
        hidden: &[u64],
        next_place: u64,
        prepare: impl Fn(&Payer) -> T,
    ) -> (Payer, T) {
        let folder = &self.folder;
        let attempt = |number: u32| {
            let seed = Seed(hash("payer", &number).0);
            let payer = Payer(WalletKeys::from_seed(&seed.0), self.network);
            let address = address_of(&seed, self.network);
            let is_right = |place| self.hides(&payer.page(place)) == hidden.contains(&place);
            let flags = (0..4u32).map(|flag| payer.slot((2u8, flag)));
            let inboxes =
                [address.inbox_key(), thistle_client::spare_inbox(&address.inbox_key()).1];
            if !(0..PLACES).all(is_right) || flags.chain(inboxes).any(|it| self.hides(&it)) {
                return None;
            }
            folder.run(&format!("wallet --dir net/treasury send {address} 100"));
            self.restore("alice", &seed);
            while self.is_empty(payer.page(next_place - 1)) {
                folder.run("wallet --dir alice address --fresh");
            }
            self.restore("office", &seed);
            assert!(self.is_empty(payer.page(next_place)));
            let prepared = prepare(&payer);
            let coins =
                ["alice", "office"].map(|it| self.look(it, |wallet| wallet.coins().unwrap()));
            let history = folder.json("wallet --dir office history");
            let paid: OneTimeKey = history[0]["key"].as_str().unwrap().parse().unwrap();
            let mut keys = coins.iter().flatten().map(|coin| coin.key).chain([paid]);
            keys.all(|key| !self.hides(&key.0)).then_some((payer, prepared))
        };
        (0..).find_map(attempt).unwrap()
    }

    fn restore(&self, copy: &str, seed: &Seed) {
        let folder = &self.folder;
        let _ = std::fs::remove_dir_all(folder.path(copy));
        folder.write("words", &seed_words(seed));
        let mut restore =
            folder.command(&format!("wallet --dir {copy} restore --network {NETWORK}"));
        restore.stdin(File::open(folder.path("words")).unwrap()).env("THISTLE_PASSPHRASE", "");
        assert!(restore.output().unwrap().status.success());
    }

    /// Saves a payout's file under its name, and gives that and its batches' ids. The name is in the cell, or not, and
    /// so is each batch.
    fn payout(
        &self,
        payer: &Payer,
        units: u64,
        hides_name: bool,
        hides_batches: &[bool],
    ) -> (String, Vec<String>) {
        let (payee, count) = (self.payee(), (hides_batches.len() - 1) * ROWS_PER_BATCH + 1);
        let row = format!("{payee},{},wage {units}\n", Amount(units));
        let memo = format!("wage {units}");
        let rows = vec![(payee, Amount(units), &memo[..]); count];
        let names = (0..).map(|number| format!("p{units}x{number}"));
        let mut names = names.filter(|name| self.hides(&payer.id(name)) == hides_name);
        let attempt = |name: String| {
            let digest = Digest::of(Some(&name), &rows);
            let ids: Vec<_> = (0..hides_batches.len()).map(|it| digest.batch_id(it)).collect();
            let hidden = ids.iter().map(|id| self.hides(&payer.id(id)));
            hidden.eq(hides_batches.iter().copied()).then_some((name, ids))
        };
        let (name, ids) = names.find_map(attempt).unwrap();
        self.folder.write(&name, &format!("address,amount,memo\n{}", row.repeat(count)));
        (name, ids)
    }

    /// Loses the three nodes, and waits until clients hear of it.
    fn begin(&self) {
        let (hidden, spared): (Vec<_>, Vec<_>) = samples().partition(|it| self.hides(it));
        for member in &self.doomed {
            kill_process(self.processes[member], Signal::KILL).unwrap();
        }
        let network = read_network(&self.folder.path(NETWORK)).unwrap();
        for key in &spared[..2 * NODES] {
            wait_until("a new client's first answer lists the cell", || {
                let (mut driver, mut host) = Driver::host(&network).unwrap();
                let client = host.client();
                let _ = driver.block_on(&mut host, client.peek(*key));
                hidden.iter().all(|it| client.holes().contains(&Address::of(it)))
            });
        }
    }

    /// The rows that a run, which must fail, reports as paid by itself and as unknown.
    fn unfinished(&self, name: &str, options: &str) -> [usize; 2] {
        let line = format!("wallet --dir alice payout {name} --id {name}{options} --json");
        let output = self.folder.output(&line);
        assert_eq!(output.status.code(), Some(1));
        let told: Value = serde_json::from_slice(&output.stdout).unwrap();
        let rows = told["results"].as_array().expect("it got to no row");
        ["paid", "unknown"].map(|status| rows.iter().filter(|row| row["status"] == status).count())
    }
}

#[test]
fn a_stalled_batch_holds_up_no_other_under_a_name_that_may_be_cancelled() {
    let stall = Stall::new();
    let (payer, ()) = stall.payer(&[], 1, |_| ());
    let (cancelled, _) = stall.payout(&payer, 1, false, &[false, true]);
    let (stalled, _) = stall.payout(&payer, 2, true, &[false, true]);
    stall.folder.run(&format!("wallet --dir office cancel {cancelled}"));
    stall.begin();
    // The first stays unfinished, and has the same payee.
    for (name, options) in [(cancelled, ""), (stalled, " --ignore-unfinished --again")] {
        assert_eq!(stall.unfinished(&name, options), [0, 1]);
        assert_eq!(stall.unfinished(&name, options), [ROWS_PER_BATCH, 1]);
    }
}

#[test]
fn a_sync_fails_while_a_payment_waits_for_the_cell_of_its_id() {
    let stall = Stall::new();
    let folder = &stall.folder;
    let (payer, ()) = stall.payer(&[], 1, |_| ());
    let id = (0..).map(|it| format!("rent{it}")).find(|id| stall.hides(&payer.id(id))).unwrap();
    let send = format!("wallet --dir alice send {} 1 --id {id}", stall.payee());
    stall.begin();
    folder.refuses(&send, "recorded in a stalled cell");
    folder.refuses("wallet --dir alice sync", &id);
}

#[test]
fn a_copy_that_lacks_a_page_takes_a_note_for_its_address_and_does_not_pass_verify() {
    let stall = Stall::new();
    let folder = &stall.folder;
    let (_, note) = stall.payer(&[HIDDEN], HIDDEN, |_| {
        let fresh = folder.json("wallet --dir alice address --fresh");
        let to = fresh["address"].as_str().unwrap();
        let paid = folder.json(&format!("wallet --dir net/treasury send {to} 5"));
        folder.run(&format!("wallet --dir net/treasury note {}", paid["key"].as_str().unwrap()))
    });
    stall.begin();
    let imported = folder.output(&format!("wallet --dir office import {} --json", note.trim()));
    let complaint = String::from_utf8(imported.stderr).unwrap();
    let told: Value = serde_json::from_slice(&imported.stdout).expect(&complaint);
    assert_eq!(told["has_stalled_records"], true);
    folder.refuses("wallet --dir office verify --to-genesis", "may be missing");
}

#[test]
fn a_cursor_that_a_copy_cannot_reach_is_refused_although_work_waits_for_a_stalled_cell() {
    let stall = Stall::new();
    let folder = &stall.folder;
    let (payer, ()) = stall.payer(&[], 1, |_| ());
    let alice = stall.look("alice", Wallet::address);
    let is_hidden = |tokens: &u64| {
        folder.run(&format!("wallet --dir net/treasury send {alice} {tokens}"));
        folder.run("wallet --dir alice sync");
        let coins = stall.look("alice", |wallet| wallet.coins().unwrap());
        coins.iter().any(|coin| stall.hides(&coin.key.0))
    };
    let largest = (101..).find(is_hidden).unwrap();
    let mut places = (PLACES..).map(|place| (payer.page(place - 1), payer.page(place)));
    let (before, _) = places.find(|(_, page)| stall.hides(page) && stall.is_empty(*page)).unwrap();
    while stall.is_empty(before) {
        folder.run("wallet --dir alice address --fresh");
    }
    // The cell hides this payment's first input and its page, so its second input stays in doubt.
    folder.run(&format!("wallet --dir alice send {} {}", stall.payee(), largest + 50));
    stall.begin();
    let words = folder.run("wallet --dir alice seed-words");
    let again = Handle::restore(folder.path("again"), folder.path(NETWORK), &words, "").wait();
    let again = again.unwrap();
    let next = |cursor| again.receipts(cursor).wait_for(Duration::from_secs(120));
    let of_more_receipts = format!("999-{:032x}", 1).parse().unwrap();
    let answer = next(of_more_receipts);
    assert!(matches!(answer, Err(Error::ForeignCursor)), "{answer:?}");
    let first = next(Cursor::START).unwrap().unwrap();
    assert!((100..=largest).contains(&(first.amount.0 / TOKEN)), "{first:?}");
}

#[test]
fn a_takeover_counts_a_stalled_batch_as_paid_and_does_not_wait_for_it() {
    let stall = Stall::new();
    let (payer, ()) = stall.payer(&[], 1, |_| ());
    let (stuck, _) = stall.payout(&payer, 1, false, &[true]);
    let (name, _) = stall.payout(&payer, 2, false, &[false]);
    stall.begin();
    assert_eq!(stall.unfinished(&stuck, ""), [0, 1]);
    let takeover = format!("wallet --dir alice payout {name} --id {name} --ignore-unfinished");
    stall.folder.refuses(&takeover, "whose end a stalled cell hides");
    assert_eq!(stall.folder.json(&format!("{takeover} --again"))["paid"], 1);
}

#[test]
fn a_cancel_does_not_claim_to_have_stopped_a_payout_whose_booking_is_hidden() {
    let stall = Stall::new();
    let folder = &stall.folder;
    let (_, (name, ids)) = stall.payer(&[HIDDEN], HIDDEN, |payer| {
        let (name, ids) = stall.payout(payer, 1, false, &[false]);
        leave_waiting(folder, &format!("{name} --id {name}"));
        (name, ids)
    });
    stall.begin();
    folder.refuses(&format!("wallet --dir office cancel {name}"), "NOT stopped");
    folder.run(&format!("wallet --dir office cancel {}", ids[0]));
    let office = Handle::open(folder.path("office"), "").wait().unwrap();
    let error = office.cancel(&name).wait().unwrap_err();
    assert!(error.to_string().contains("stalled cell"), "{error}");
}

#[test]
fn a_cancel_does_not_take_a_hidden_payout_for_the_payment_of_its_name() {
    let stall = Stall::new();
    let folder = &stall.folder;
    let payee = stall.payee();
    let (_, name) = stall.payer(&[HIDDEN], HIDDEN, |payer| {
        let (name, _) = stall.payout(payer, 1, false, &[false]);
        let office = Handle::open(folder.path("office"), "").wait().unwrap();
        let refused = office.pay(Pay::new(&name, payee, Amount(500 * TOKEN))).wait();
        assert!(refused.unwrap_err().is_refusal());
        office.close().wait().unwrap();
        leave_waiting(folder, &format!("{name} --id {name}"));
        name
    });
    stall.begin();
    let office = Handle::open(folder.path("office"), "").wait().unwrap();
    let error = office.cancel(&name).wait().expect_err("it said that nothing of that name pays");
    assert!(error.to_string().contains("stalled cell"), "{error}");
}

#[test]
fn a_cancel_whose_name_gets_no_answer_says_so_and_stops_the_batches() {
    let stall = Stall::new();
    let folder = &stall.folder;
    let (payer, (name, ids)) = stall.payer(&[], 1, |payer| {
        let (name, ids) = stall.payout(payer, 1, true, &[false]);
        leave_waiting(folder, &format!("{name} --id {name}"));
        (name, ids)
    });
    stall.begin();
    let cancel = format!("wallet --dir office cancel {name}");
    let running = folder.start(&cancel, "cancel.log");
    wait_until("the batch is stopped", || stall.is_decided(payer.id(&ids[0])));
    drop(running);
    folder.refuses(&format!("{cancel} --timeout 3"), "may or may not");
    let told = String::from_utf8(folder.output("wallet --dir alice sync").stderr).unwrap();
    assert!(told.contains("NOT PAID"), "{told}");
}

#[test]
fn a_takeover_does_not_record_a_payout_as_cut_short_whose_last_page_is_hidden() {
    let stall = Stall::new();
    let folder = &stall.folder;
    let (payer, _) = stall.payer(&[HIDDEN], HIDDEN - 1, |payer| {
        let (name, _) = stall.payout(payer, 1, false, &[false]);
        folder.run(&format!("wallet --dir alice payout {name} --id {name}"))
    });
    let id = (0..).map(|it| format!("rent{it}")).find(|id| stall.hides(&payer.id(id))).unwrap();
    let send = format!("wallet --dir office send {} 1 --id {id}", stall.payee());
    let (name, _) = stall.payout(&payer, 2, false, &[false]);
    stall.begin();
    // With an order under way, a payout does not sync before it checks.
    folder.refuses(&send, "recorded in a stalled cell");
    let payout = format!("wallet --dir office payout {name} --id {name} --ignore-unfinished");
    folder.refuses(&payout, "whose end a stalled cell hides");
    let pages = stall.look("office", |wallet| wallet.register().unwrap().0.len());
    assert_eq!(pages, 1, "the refusal would outlast the stall");
    assert_eq!(folder.json(&format!("{payout} --again"))["paid"], 1);
}

#[test]
fn no_option_pays_a_row_again_under_its_id_while_its_booking_and_its_record_are_hidden() {
    let stall = Stall::new();
    let folder = &stall.folder;
    let (payer, first) = stall.payer(&[HIDDEN, HIDDEN + 1], HIDDEN, |payer| {
        let (name, _) = stall.payout(payer, 1, false, &[false]);
        folder.run(&format!("wallet --dir alice payout {name} --id {name}"));
        name
    });
    let [(late, _), (next, _)] = [2, 3].map(|units| stall.payout(&payer, units, false, &[false]));
    let late_row = folder.read(&late).lines().last().unwrap().to_owned();
    folder.write("longer", &format!("{}{late_row}", folder.read(&first)));
    stall.begin();
    let payout = |file: &str, id: &str| {
        format!("wallet --dir office payout {file} --id {id} --ignore-unfinished")
    };
    let again = |file, id| format!("{} --again", payout(file, id));
    folder.refuses(&again("longer", &first), "was begun with another file");
    assert_eq!(stall.look("office", |wallet| wallet.register().unwrap().0.len()), 0);
    assert_eq!(folder.json(&again(&late, &late))["paid"], 1);
    // A booking that can be read does not show what the earlier places hold.
    folder.refuses(&again("longer", &first), "was begun with another file");
    folder.refuses(&payout(&next, &next), "a whole payout may be hidden");
    assert_eq!(folder.json(&again(&first, &first))["already_paid"], 1);
}

#[test]
fn a_payout_does_not_count_on_income_that_a_stalled_cell_holds_up() {
    let stall = Stall::new();
    let folder = &stall.folder;
    stall.payer(&[], 1, |_| ());
    let is_spared = |number: u32| {
        let seed = Seed(hash("donor", &number).0);
        let address = address_of(&seed, stall.network);
        folder.run(&format!("wallet --dir net/treasury send {address} 500"));
        stall.restore("donor", &seed);
        let coins = stall.look("donor", |wallet| wallet.coins().unwrap());
        coins.iter().all(|coin| !stall.hides(&coin.key.0))
    };
    assert!((0..100).any(is_spared));
    // Of so many payments, some would be settled into the cell.
    let alice = stall.look("alice", |wallet| wallet.address());
    folder.write("income", &format!("address,amount\n{}", format!("{alice},1\n").repeat(400)));
    folder.run("wallet --dir donor payout income");
    stall.begin();
    folder.output("wallet --dir alice sync");
    let balance = stall.look("alice", |wallet| wallet.balance());
    assert!(balance.pending >= Amount(TOKEN), "{balance:?}");

    let (payee, units) = (stall.payee(), balance.spendable.0 / (ROWS_PER_BATCH as u64 + 1) + 1);
    let rows = format!("{payee},{},wage\n", Amount(units)).repeat(ROWS_PER_BATCH + 1);
    folder.write("wages", &format!("address,amount,memo\n{rows}"));
    let payout = "wallet --dir alice payout wages --decimal point";
    let dry_run = folder.output(&format!("{payout} --dry-run"));
    assert_eq!(dry_run.status.code(), Some(1), "the dry run counts on it");
    folder.refuses(payout, "add funds");
    assert_eq!(stall.look("alice", |wallet| wallet.register().unwrap().0.len()), 0);
}
