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
use thistle_client::{Ballot, Client, Host, Inbox};
use thistle_crypto::{Hash, PublicKey, SecretKey, hash, sealed};
use thistle_daemon::control;
use thistle_embed::local::{Directory, Session, seed_words};
use thistle_embed::{Cursor, DecimalMark, Error, Handle, Pay, PaymentUri, Payout, Sheet};
use thistle_money::{Address, Amount, NetworkId, WalletAddress, WalletKeys};
use thistle_program::files::read_network;
use thistle_runtime::Driver;
use thistle_wallet::payout::{Digest, ROWS_PER_BATCH};
use thistle_wallet::{Seed, Wallet, address_of};

use crate::failures::failure;
use crate::interrupted_payouts::{build_shim, leave_waiting};
use crate::support::{Folder, Process, TOKEN, wait_until};
use crate::upgrade::upgrade;

const NODES: usize = 16;
const NETWORK: &str = "net/network.toml";
/// More places of an earlier release's archive than the import of an empty one looks at.
const PLACES: u64 = 3;

/// What of a payer's records lies in the cell.
#[derive(Clone, Copy, PartialEq)]
enum Hidden {
    /// A home of its log. Its seed is new, so it has nothing else.
    Home,
    /// Its seed is an earlier release's, so a test may choose ids whose old slots are there.
    OldIds,
    /// The first place of such a release's archive, which no copy has read before the stall.
    OldPlace,
}

pub struct Stall {
    _devnet: Process,
    pub folder: Folder,
    network: NetworkId,
    link: RefCell<(Driver, Host)>,
    processes: BTreeMap<PublicKey, Pid>,
    /// The three members that will be lost.
    doomed: Vec<PublicKey>,
}

/// The wallet in the folder `alice`, of which `office` is a copy.
struct Payer(WalletKeys, NetworkId);

impl Payer {
    fn homes(&self) -> [Address; 3] {
        let secret = self.0.view().derive("thistle/log", &self.1);
        thistle_log::Keys { secret, owner: self.0.view().public().spend, signer: None }.homes()
    }

    /// An earlier release's, in the encoding that the wallet's `migrate/formats.rs` pins.
    fn tweak(&self, slot: impl borsh::BorshSerialize) -> Hash {
        self.0.view().derive("thistle/lasting-slot", &(self.1, slot))
    }

    fn slot(&self, slot: impl borsh::BorshSerialize) -> PublicKey {
        self.0.view().public().spend.tweaked(&self.tweak(slot)).unwrap()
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
    pub fn new() -> Self {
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
        for group in &samples().map(|it| stall.group(Address::of(&it))).collect::<Vec<_>>() {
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

    fn group(&self, address: Address) -> BTreeSet<PublicKey> {
        let found = self.ask(async |client| client.locate(address).await);
        found.unwrap().peers.iter().map(|peer| peer.key).collect()
    }

    /// It must be asked before the stall begins.
    fn covers(&self, address: Address) -> bool {
        let group = self.group(address);
        self.doomed.iter().all(|member| group.contains(member))
    }

    fn hides(&self, key: &PublicKey) -> bool {
        self.covers(Address::of(key))
    }

    fn hides_inbox(&self, address: &WalletAddress) -> bool {
        let key = address.inbox_key();
        self.covers(Inbox::of(address).address())
            || [key, thistle_client::spare_inbox(&key).1].iter().any(|it| self.hides(it))
    }

    fn look<T>(&self, copy: &str, look: impl FnOnce(&Wallet) -> T) -> T {
        let directory = Directory::new(self.folder.path(copy));
        look(&Session::open(directory, || Ok(String::new().into())).unwrap().wallet)
    }

    /// Whether the wallet's coins are outside the cell, and the spends that paid them too.
    fn spares(&self, copy: &str) -> bool {
        let (coins, payers) = self.look(copy, |it| (it.coins().unwrap(), it.payers().unwrap()));
        let mut keys = coins.iter().map(|it| it.key).chain(payers.iter().map(|it| it.key));
        keys.all(|key| !self.hides(&key.0))
    }

    /// Somebody whose inbox is spared.
    fn payee(&self) -> WalletAddress {
        let address = |number: u32| address_of(&Seed(hash("payee", &number).0), self.network);
        (0..).map(address).find(|it| !self.hides_inbox(it)).unwrap()
    }

    /// A wallet that has nothing in the cell but what is `hidden`.
    fn seeds(&self, hidden: Hidden) -> impl Iterator<Item = (Seed, Payer)> {
        (0u32..).filter_map(move |number| {
            let random = hash("payer", &number).0;
            let seed = if hidden == Hidden::Home { Seed::generate(random) } else { Seed(random) };
            let payer = Payer(WalletKeys::from_seed(&seed.0), self.network);
            let homes = payer.homes().into_iter().filter(|it| self.covers(*it)).count();
            let is_right = |place| {
                self.hides(&payer.page(place)) == (hidden == Hidden::OldPlace && place == 0)
            };
            let mut flags = (0..4u32).map(|flag| payer.slot((2u8, flag)));
            let is_wanted = homes == usize::from(hidden == Hidden::Home)
                && !self.hides_inbox(&address_of(&seed, self.network))
                && (hidden == Hidden::Home
                    || ((0..PLACES).all(is_right) && !flags.any(|it| self.hides(&it))));
            is_wanted.then_some((seed, payer))
        })
    }

    /// Makes `alice` and `office`, with 100 tokens that are not in the cell, and lets `prepare` act.
    fn payer<T>(&self, hidden: Hidden, prepare: impl Fn(&Payer) -> T) -> (Payer, T) {
        let folder = &self.folder;
        let attempt = |(seed, payer): (Seed, Payer)| {
            let address = address_of(&seed, self.network);
            folder.run(&format!("wallet --dir net/treasury send {address} 100"));
            for copy in ["alice", "office"] {
                assert!(self.restore(copy, &seed));
            }
            upgrade(folder, "alice");
            let prepared = prepare(&payer);
            ["alice", "office"].iter().all(|it| self.spares(it)).then_some((payer, prepared))
        };
        self.seeds(hidden).find_map(attempt).unwrap()
    }

    /// Writes the first pages of the wallet of [`Stall::begin_with_a_gap`], as an earlier release did.
    pub fn write_old_pages(&self, pages: &[Vec<u8>]) {
        let (_, payer) = self.seeds(Hidden::OldPlace).next().unwrap();
        for (place, page) in (0u64..).zip(pages) {
            let owner = payer.0.secret_of(0, &payer.tweak((1u8, place)));
            let cipher = payer.0.view().derive("thistle/slot-cipher", &(payer.1, owner.public()));
            let value = sealed::seal(&cipher, &[&[1], &page[..]].concat());
            let ballot = Ballot { generation: 0, round: 1, nonce: 1 };
            self.ask(async |client| client.accept(&owner, ballot, &value).await).unwrap();
        }
    }

    /// Brings the lost nodes back, for as long as the result is kept.
    pub fn end(&self) -> Vec<Process> {
        let is_lost = |index: &usize| {
            control::status(&self.folder.path(format!("net/nodes/{index}"))).is_err()
        };
        let start = |index| {
            self.folder.start(&format!("node run --dir net/nodes/{index}"), &format!("{index}.log"))
        };
        (0..NODES).filter(is_lost).map(start).collect()
    }

    /// Begins the stall, and then makes `office`, of a wallet whose first old place it hides.
    pub fn begin_with_a_gap(&self) -> WalletAddress {
        let (seed, _) = self.seeds(Hidden::OldPlace).next().unwrap();
        let is_spared = |number: &u32| {
            let seed = Seed::generate(hash("donor", number).0);
            let address = address_of(&seed, self.network);
            self.folder.run(&format!("wallet --dir net/treasury send {address} 500"));
            assert!(self.restore("donor", &seed));
            // Three lost nodes may stall several cells.
            let homes = Payer(WalletKeys::from_seed(&seed.0), self.network).homes();
            self.spares("donor") && homes.into_iter().filter(|it| self.covers(*it)).count() < 2
        };
        (0..100).find(is_spared).unwrap();
        self.begin();
        self.restore("office", &seed);
        address_of(&seed, self.network)
    }

    /// Says whether it ended complete.
    fn restore(&self, copy: &str, seed: &Seed) -> bool {
        let folder = &self.folder;
        let _ = std::fs::remove_dir_all(folder.path(copy));
        folder.write("words", &seed_words(seed));
        let mut restore =
            folder.command(&format!("wallet --dir {copy} restore --network {NETWORK}"));
        restore.stdin(File::open(folder.path("words")).unwrap()).env("THISTLE_PASSPHRASE", "");
        restore.output().unwrap().status.success()
    }

    /// Saves a payout's file under its name, and gives that. The name's old slot is in the cell, or not, and so
    /// is that of each batch which an earlier release would have made of the file.
    fn payout(
        &self,
        payer: &Payer,
        units: u64,
        hides_name: bool,
        hides_batches: &[bool],
    ) -> String {
        let (payee, count) = (self.payee(), (hides_batches.len() - 1) * ROWS_PER_BATCH + 1);
        let row = format!("{payee},{},wage {units}\n", Amount(units));
        let memo = format!("wage {units}");
        let rows = vec![(payee, Amount(units), &memo[..]); count];
        let names = (0..).map(|number| format!("p{units}x{number}"));
        let mut names = names.filter(|name| self.hides(&payer.id(name)) == hides_name);
        let is_wanted = |name: &String| {
            let digest = Digest::of(Some(name), &rows);
            let ids = (0..hides_batches.len()).map(|it| digest.batch_id(it));
            ids.map(|id| self.hides(&payer.id(&id))).eq(hides_batches.iter().copied())
        };
        let name = names.find(is_wanted).unwrap();
        self.folder.write(&name, &format!("address,amount,memo\n{}", row.repeat(count)));
        name
    }

    /// Gives `alice` a small coin in the cell, and returns its amount.
    fn pay_into_the_cell(&self) -> Amount {
        let alice = self.look("alice", Wallet::address);
        let lands_in_the_cell = |amount: &Amount| {
            let paid =
                self.folder.json(&format!("wallet --dir net/treasury send {alice} {amount}"));
            self.hides(&paid["key"].as_str().unwrap().parse().unwrap())
        };
        let amount = (1..).map(Amount).find(lands_in_the_cell).unwrap();
        self.folder.run("wallet --dir alice sync");
        amount
    }

    /// Loses the three nodes, and waits until clients hear of it.
    fn begin(&self) {
        self.begin_with(|| ());
    }

    /// The same, with something done before clients can have heard.
    fn begin_with(&self, meanwhile: impl FnOnce()) {
        let (hidden, spared): (Vec<_>, Vec<_>) = samples().partition(|it| self.hides(it));
        for member in &self.doomed {
            kill_process(self.processes[member], Signal::KILL).unwrap();
        }
        meanwhile();
        let network = read_network(&self.folder.path(NETWORK)).unwrap();
        for key in &spared[..2 * NODES] {
            wait_until("a new client's first answer lists the cell", || {
                let (mut driver, mut host) = Driver::host(&network).unwrap();
                let client = host.client();
                let _ = driver.block_on(&mut host, client.peek(*key));
                hidden.iter().all(|it| client.stalls().contains(&Address::of(it)))
            });
        }
    }
}

#[test]
fn no_old_slot_in_a_stalled_cell_holds_up_a_row_or_hides_a_cancel() {
    let stall = Stall::new();
    let (payer, ()) = stall.payer(Hidden::OldIds, |_| ());
    let cancelled = stall.payout(&payer, 1, false, &[false, true]);
    let stalled = stall.payout(&payer, 2, true, &[false, true]);
    stall.folder.run(&format!("wallet --dir office cancel {cancelled}"));
    stall.begin();
    let payout = |name| format!("wallet --dir alice payout {name} --id {name}");
    stall.folder.refuses(&payout(&cancelled), "was cancelled");
    // The second has the same payee.
    for line in [payout(&cancelled), payout(&stalled) + " --again"] {
        assert_eq!(stall.folder.json(&line)["paid"], ROWS_PER_BATCH + 1);
    }
}

#[test]
fn a_sync_fails_while_a_payment_waits_for_the_cell_of_its_id() {
    let stall = Stall::new();
    let folder = &stall.folder;
    let (payer, ()) = stall.payer(Hidden::OldIds, |_| ());
    let id = (0..).map(|it| format!("rent{it}")).find(|id| stall.hides(&payer.id(id))).unwrap();
    let send = format!("wallet --dir alice send {} 1 --id {id}", stall.payee());
    stall.begin();
    folder.leaves_open(&send, "recorded this id in a stalled cell");
    folder.refuses("wallet --dir alice sync", &id);
}

#[test]
fn a_copy_that_lacks_a_page_takes_a_note_for_its_address_and_does_not_pass_verify() {
    let stall = Stall::new();
    let folder = &stall.folder;
    let office = stall.begin_with_a_gap();
    let paid = folder.json(&format!("wallet --dir donor send {office} 5"));
    let note = folder.run(&format!("wallet --dir donor note {}", paid["key"].as_str().unwrap()));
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
    stall.payer(Hidden::OldIds, |_| ());
    let alice = stall.look("alice", Wallet::address);
    let is_hidden = |tokens: &u64| {
        folder.run(&format!("wallet --dir net/treasury send {alice} {tokens}"));
        folder.run("wallet --dir alice sync");
        let coins = stall.look("alice", |wallet| wallet.coins().unwrap());
        coins.iter().any(|coin| stall.hides(&coin.key.0))
    };
    let largest = (101..).find(is_hidden).unwrap();
    // The cell holds one of this payment's coins, so it stays under way for any copy that finds it.
    let all = format!("wallet --dir alice send {} all --timeout 3", stall.payee());
    stall.begin_with(|| drop(folder.output(&all)));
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
fn neither_an_amendment_nor_an_end_waits_for_a_row_that_is_stuck_in_a_stalled_cell() {
    let stall = Stall::new();
    let (folder, payee) = (&stall.folder, stall.payee());
    stall.payer(Hidden::Home, |_| ());
    let (alice, amount) = (stall.look("alice", Wallet::address), stall.pay_into_the_cell());
    let stuck = format!("address,amount\n{payee},{amount}\n");
    let sheet = Sheet::read(stuck.as_bytes(), stall.network, Some(DecimalMark::Point)).unwrap();
    let online = Handle::open(folder.path("alice"), "").wait().unwrap();
    let held = online.hold_payout(Payout::new("wages", sheet)).wait().unwrap();
    stall.begin_with(|| {
        drop(online.payout(Payout::existing("wages").after_refusal(held.refusal)));
        let wages = || online.ask(|wallet| wallet.payout("wages")).wait().unwrap().unwrap();
        wait_until("the log has its intent", || wages().unwrap().unpaid == 0);
    });
    online.close().wait().unwrap();

    folder.write("changed", &format!("address,amount\n{payee},1\n"));
    folder.write("longer", &format!("{stuck}{alice},1\n"));
    let amend =
        |file| format!("wallet --dir office payout {file} --id wages --amend --decimal point");
    folder.refuses(&amend("changed"), "What is paid cannot be changed");
    let listed = folder.json(&amend("longer"))["results"].take();
    assert_eq!([&listed[0]["status"], &listed[1]["status"]], ["committed", "unpaid"]);
    let ended = folder.json("wallet --dir office cancel wages --for-good");
    assert_eq!([&ended["dropped"], &ended["paid"]], [1, 1]);
}

#[test]
fn beside_a_gap_no_cancel_says_unpaid_and_no_option_books_a_row_but_the_waiver() {
    let stall = Stall::new();
    let folder = &stall.folder;
    let (_, payer) = stall.seeds(Hidden::OldPlace).next().unwrap();
    let [cancelled, name] = [1, 2].map(|units| stall.payout(&payer, units, false, &[false]));
    let address = stall.begin_with_a_gap();
    upgrade(folder, "office");
    folder.run(&format!("wallet --dir donor send {address} 5"));
    let payout = format!("wallet --dir office payout {name} --id {name}");
    for options in ["", " --again", " --again --hold"] {
        folder.refuses(&format!("{payout}{options}"), "may be booked or paid");
    }
    assert_eq!(folder.json(&format!("{payout} --waive-old-records"))["paid"], 1);

    folder.leaves_open(&format!("wallet --dir office cancel {cancelled}"), "NOT stopped");
    folder
        .leaves_open(&format!("wallet --dir office cancel {cancelled} --for-good"), "stalled cell");
    let office = Handle::open(folder.path("office"), "").wait().unwrap();
    let refused = office.pay(Pay::new(&name, address, Amount(500 * TOKEN))).wait();
    assert!(refused.unwrap_err().is_refusal());
    let error = office.cancel(&name).wait().expect_err("it said that nothing of that name pays");
    assert!(error.to_string().contains("stalled cell"), "{error}");
}

#[test]
fn a_cancel_whose_name_gets_no_answer_says_so_and_stops_the_batches() {
    let stall = Stall::new();
    let folder = &stall.folder;
    let (_, name) = stall.payer(Hidden::OldIds, |payer| {
        let name = stall.payout(payer, 1, true, &[false]);
        leave_waiting(folder, &format!("{name} --id {name}"));
        name
    });
    stall.begin();
    let cancel = format!("wallet --dir office cancel {name}");
    wait_until("the log has the cancel", || {
        folder.leaves_open(&format!("{cancel} --timeout 3"), "may or may not");
        !stall.look("office", |wallet| wallet.is_cancelling_name(&name).unwrap())
    });
    folder.refuses(&format!("wallet --dir alice payout --id {name}"), "was cancelled");
}

#[test]
fn a_stalled_home_hides_no_booking_from_a_cancel_or_an_amendment() {
    let stall = Stall::new();
    let folder = &stall.folder;
    let (payer, name) = stall.payer(Hidden::Home, |payer| {
        let name = stall.payout(payer, 1, false, &[false]);
        leave_waiting(folder, &format!("{name} --id {name}"));
        name
    });
    let fix = stall.payout(&payer, 2, false, &[false]);
    stall.begin();
    let told = folder.run(&format!("wallet --dir office cancel {name}"));
    assert!(told.contains("The payout with --id"), "{told}");
    folder.refuses(&format!("wallet --dir alice payout --id {name}"), "was cancelled");
    let corrected = format!("wallet --dir office payout {fix} --id {name}");
    folder.run(&format!("{corrected} --amend"));
    assert_eq!(folder.json(&corrected)["paid"], 1);
    folder.refuses(&format!("wallet --dir alice payout {name} --id {name}"), "the file differs");
}

#[test]
fn no_option_pays_a_row_again_under_its_id_beside_a_stalled_home() {
    let stall = Stall::new();
    let folder = &stall.folder;
    let (payer, first) = stall.payer(Hidden::Home, |payer| {
        let name = stall.payout(payer, 1, false, &[false]);
        folder.run(&format!("wallet --dir alice payout {name} --id {name}"));
        folder.run("wallet --dir office sync");
        name
    });
    let next = stall.payout(&payer, 2, false, &[false]);
    let others = (0u32..).map(|number| address_of(&Seed(hash("late", &number).0), stall.network));
    let late = others.into_iter().find(|it| !stall.hides_inbox(it)).unwrap();
    folder.write("longer", &format!("{}{late},3,late\n", folder.read(&first)));
    let words = folder.run("wallet --dir alice seed-words");
    stall.begin();
    let again = Handle::restore(folder.path("again"), folder.path(NETWORK), &words, "").wait();
    again.unwrap().close().wait().unwrap();
    let payout = |file: &str, id: &str| format!("wallet --dir again payout {file} --id {id}");
    folder.run(&format!("{} --again --amend", payout("longer", &first)));
    let report = folder.json(&format!("{} --again", payout("longer", &first)));
    assert_eq!((&report["paid"], &report["already_paid"]), (&1.into(), &1.into()));
    // The first payout was reported, so it is not taken for one that was cut short.
    assert_eq!(folder.json(&payout(&next, &next))["paid"], 1);
}

#[test]
fn a_new_id_passes_an_equal_send_that_is_stuck_once_its_user_has_been_warned() {
    let stall = Stall::new();
    let (folder, payee) = (&stall.folder, stall.payee());
    stall.payer(Hidden::Home, |_| ());
    let amount = stall.pay_into_the_cell();
    let send = |rest| format!("wallet --dir alice send {payee} {amount} {rest}");
    let request =
        PaymentUri { address: payee, amount: Some(amount), memo: String::new(), expires: None };
    let stuck = request.payment_id().unwrap();
    // Unlike a command, it does not ask after its coin first.
    let online = Handle::open(folder.path("alice"), "").wait().unwrap();
    stall.begin_with(|| {
        drop(online.pay(Pay::new(&stuck, payee, amount)));
        wait_until("the log has its intent", || {
            let id = stuck.clone();
            online.ask(move |wallet| wallet.is_id_taken(&id)).wait().unwrap().unwrap()
        });
    });
    online.close().wait().unwrap();

    folder.refuses(&send("--id second"), "Both are paid if that reopens");
    folder.run(&send("--id second"));
    folder.refuses(&send("--id third"), "Both are paid if that reopens");
    folder.leaves_open(&send("--memo retyped"), "still under way");
    folder.leaves_open(
        &format!("wallet --dir alice cancel {stuck} --timeout 5"),
        "no longer be stopped",
    );
}

#[test]
fn a_cancelled_payout_whose_row_is_stuck_exits_as_one_that_may_yet_pay() {
    let stall = Stall::new();
    let (folder, payee) = (&stall.folder, stall.payee());
    stall.payer(Hidden::Home, |_| ());
    let rows = format!("address,amount\n{payee},{}\n", stall.pay_into_the_cell());
    let sheet = Sheet::read(rows.as_bytes(), stall.network, Some(DecimalMark::Point)).unwrap();
    let online = Handle::open(folder.path("alice"), "").wait().unwrap();
    let overview = || online.ask(|wallet| wallet.payout("wages")).wait().unwrap().unwrap();
    stall.begin_with(|| {
        let _paying = online.payout(Payout::new("wages", sheet));
        wait_until("the log has its intent", || overview().is_some_and(|it| it.committed == 1));
    });
    online.close().wait().unwrap();

    folder.leaves_open("wallet --dir office cancel wages --timeout 5", "no longer be stopped");
    let run = || {
        let (exit, told) = failure(folder, "wallet --dir alice payout --id wages --timeout 20");
        assert_eq!((exit, &told["code"]), (3, &"payout_stopped".into()), "{told}");
        told
    };
    assert_eq!(run()["results"][0]["status"], "unknown");

    // With an unpaid row the run is refused before it has results.
    let late = address_of(&Seed(hash("late", &0).0), stall.network);
    folder.write("longer", &format!("{rows}{late},3\n"));
    folder.run("wallet --dir office payout longer --id wages --amend --decimal point");
    assert_eq!(run()["results"], Value::Null);
}

#[test]
fn a_payout_does_not_count_on_income_that_a_stalled_cell_holds_up() {
    let stall = Stall::new();
    let folder = &stall.folder;
    stall.payer(Hidden::OldIds, |_| ());
    let is_spared = |number: u32| {
        let seed = Seed(hash("donor", &number).0);
        let address = address_of(&seed, stall.network);
        folder.run(&format!("wallet --dir net/treasury send {address} 500"));
        assert!(stall.restore("donor", &seed));
        stall.spares("donor")
    };
    assert!((0..100).any(is_spared));
    // Of so many payments, some would be settled into the cell.
    let alice = stall.look("alice", |wallet| wallet.address());
    folder.write("income", &format!("address,amount\n{}", format!("{alice},1\n").repeat(400)));
    upgrade(folder, "donor");
    folder.run("wallet --dir donor payout income");
    stall.begin();
    folder.output("wallet --dir alice sync");
    let balance = stall.look("alice", |wallet| wallet.balance());
    assert!(balance.pending >= Amount(TOKEN), "{balance:?}");

    let (payee, units) = (stall.payee(), balance.spendable.0 / (ROWS_PER_BATCH as u64 + 1) + 1);
    let rows = format!("{payee},{},wage\n", Amount(units)).repeat(ROWS_PER_BATCH + 1);
    folder.write("wages", &format!("address,amount,memo\n{rows}"));
    let payout = "wallet --dir alice payout wages --id wages --decimal point";
    let dry_run = folder.output(&format!("{payout} --dry-run"));
    assert_eq!(dry_run.status.code(), Some(1), "the dry run counts on it");
    folder.refuses(payout, "add funds");
    assert_eq!(stall.look("alice", |wallet| wallet.payouts().unwrap().len()), 0);
}
