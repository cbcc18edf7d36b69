//! A trip is open when two of the wallet's homes freeze for good. The town fails any test in which a key signs twice.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use thistle_money::Address;
use thistle_protocol::Request;
use thistle_wallet::RescueReport;
use thistle_world::{Id, Verdict};

use super::*;
use crate::completeness::records;
use crate::copies::kill_after;
use crate::orders::ask_and_give_up;
use crate::payouts::pay;
use crate::rescues::hush_the_stalled;
use crate::town::{plain, request, silence};

const OWNERS: std::ops::Range<u32> = 0..1000;
const SHOP: u32 = 1000;
const BANK: u32 = 1001;
const HEIR: u32 = 1002;
const COINS: [u64; 3] = [500, 400, 700];

struct Scene {
    town: Town,
    /// The owner's.
    name: u32,
    coins: Vec<Coin>,
    desk: Holder,
    shop: Holder,
    /// Those that the log has moved to.
    homes: [Address; 3],
    /// It merges the first two coins, splits that, and pays `a` and `b` 100 each.
    file: File,
    /// The nodes that the freeze takes.
    lost: Vec<Id>,
}

fn moved_homes(town: &Town, name: u32) -> [Address; 3] {
    let keys = keys(town, name);
    let owner = keys.next_log_key().unwrap().secret.public();
    thistle_log::Keys { owner, signer: None, ..keys.log_keys() }.homes()
}

impl Scene {
    /// The freeze spares all other records, and every coin of the owner and of its trip.
    fn new() -> Scene {
        Scene::with(false)
    }

    /// If the freeze `hides` the first coin, it takes three of that coin's group too.
    fn with(hides: bool) -> Scene {
        let units = OWNERS.flat_map(|name| COINS.map(|units| (name, units)));
        let mut town = Town::new(1, 60, &Vec::from_iter(units.chain([(BANK, 1000)])));
        let shop = town.create(SHOP);
        let mut others = [SHOP, BANK, HEIR].map(|name| records(&town, name)).concat();
        others.push(town.world.genesis().output(3 * OWNERS.end).unwrap().0.key.address());
        let groups = RefCell::new(BTreeMap::new());
        let group =
            |it| groups.borrow_mut().entry(it).or_insert_with(|| town.world.group(it)).clone();
        let attempt = |(name, members): (u32, u8)| {
            let homes = moved_homes(&town, name);
            let mut lost =
                Vec::from_iter(homes[..2].iter().flat_map(|it| group(*it)[..3].to_vec()));
            let first = town.world.genesis().output(3 * name).unwrap().0.key.address();
            lost.extend(
                (0..)
                    .zip(group(first))
                    .filter(|(at, _)| members >> at & 1 == 1)
                    .map(|(_, node)| node),
            );
            let works = |it| group(it).iter().filter(|id| lost.contains(id)).count() < 3;
            let kept = [&others[..], &records(&town, name), &homes[2..]].concat();
            kept.into_iter().all(works).then_some(())?;
            let coins = grants_of(&town, name, 3 * name..3 * name + 3);
            let orders = ["a", "b"].map(|id| order(&town, &named(id, &shop, 100))).to_vec();
            let (file, change) = sign_as(&town, name, &coins[..2], orders);
            let inputs = file.iter().flat_map(|(plan, _)| plan.inputs.clone());
            let mut inputs = inputs.chain([coins[2].input, change[0].input]);
            let fits = inputs.all(|it| works(it.key.address()) != (hides && it == coins[0].input));
            fits.then(|| (name, homes, coins, file.clone(), lost.clone()))
        };
        let choices = (0..128u8).filter(|it| it.count_ones() == 3 * u32::from(hides));
        let mut cases = OWNERS.flat_map(|name| choices.clone().map(move |members| (name, members)));
        let (name, homes, coins, file, lost) = cases.find_map(attempt).unwrap();
        let desk = open_desk(&mut town, name, MemoryStore::new());
        coins.iter().for_each(|coin| desk.wallet.import_coin(coin.clone()).unwrap());
        town.sync(&desk);
        Scene { town, name, coins, desk, shop, homes, file, lost }
    }

    /// The desk dies when its file has reached only the last home.
    fn strand(&mut self, file: &File) {
        let (id, homes) = (self.desk.id, self.homes);
        self.town.sync(&self.desk);
        self.town.world.filter(move |it| match request(it) {
            Some(request @ Request::Accept { .. })
                if it.from == id && homes[..2].contains(&request.address()) =>
            {
                Verdict::Drop
            }
            _ => Verdict::Pass,
        });
        let _killed = start(&mut self.town, &self.desk, file);
        self.town.world.run_for(Duration::from_secs(5));
        self.town.crash(&self.desk);
    }

    /// The desk logs its file, and dies when it has sent so many of its transactions.
    fn submit_only(&mut self, count: usize) {
        let unsent = self.file[count..].iter().flat_map(|(plan, _)| &plan.inputs);
        let (id, unsent) = (self.desk.id, Vec::from_iter(unsent.map(|it| it.key)));
        self.town.world.filter(move |it| match request(it) {
            Some(Request::Write { spend, .. }) if it.from == id && unsent.contains(&spend.key) => {
                Verdict::Drop
            }
            _ => Verdict::Pass,
        });
        // The last home is in the quorum.
        silence(&mut self.town, &self.desk, self.homes[..1].to_vec());
        let _killed = start(&mut self.town, &self.desk, &self.file);
        self.town.world.run_for(Duration::from_secs(20));
        assert_eq!(self.desk.wallet.is_id_taken("a"), Ok(true));
        self.town.crash(&self.desk);
        // The signatures that the filter has dropped have reached nobody.
        let unsent = self.file[count..].iter().flat_map(|(plan, _)| &plan.inputs);
        self.town.cheats.borrow_mut().extend(unsent.map(|it| it.key));
    }

    /// A copy with the seed that has read the log so far, and is shut.
    fn folder(&mut self) -> MemoryStore {
        let copy = self.town.restore(self.name);
        copy.wallet.flush().unwrap();
        self.town.crash(&copy);
        copy.disk
    }

    fn freeze(&mut self) -> Vec<Id> {
        self.lost.iter().for_each(|node| self.town.world.crash(*node));
        self.town.world.run_for(Duration::from_secs(120));
        self.lost.clone()
    }

    /// Rescues from the folder or else from the words, and repeats that in a new run.
    fn rescue(&mut self, folder: Option<MemoryStore>) -> RescueReport {
        let heir = self.town.restore(HEIR);
        let to = heir.wallet.address();
        let mut copy = match folder {
            Some(disk) => self.town.open(self.name, disk),
            None => self.town.seed_only(self.name),
        };
        let [report, repeat] = [(); 2].map(|()| {
            let report = self.town.ask(&copy, async move |it| it.rescue(to).await).unwrap();
            copy = self.town.run_again(&copy);
            report
        });
        assert_eq!(report, repeat);
        assert_eq!(self.town.sync(&heir).balance.spendable, report.moved);
        report
    }

    fn takings(&mut self) -> Vec<String> {
        takings(&mut self.town, &self.shop)
    }
}

/// What is moved, what is left, and the ids that are never paid.
fn outcome(report: RescueReport) -> (u64, u64, Vec<String>) {
    let RescueReport { moved, unfinished, frozen, withheld, unknown, .. } = report;
    let mut unpaid = [report.dropped_orders, report.unknown_orders].concat();
    let payouts = [report.dropped_payouts, report.unknown_payouts].concat();
    unpaid.extend(payouts.into_iter().map(|it| it.id));
    unpaid.sort();
    (moved.0, unfinished.0 + frozen.0 + withheld.0 + unknown.0, unpaid)
}

fn ids(ids: &[&str]) -> Vec<String> {
    ids.iter().map(|it| it.to_string()).collect()
}

#[test]
fn a_trip_that_has_lost_to_a_cancel_is_not_paid() {
    for is_from_words in [false, true] {
        let mut scene = Scene::new();
        let (older, second) = (scene.folder(), new_desk(&mut scene.town, scene.name));
        scene.strand(&scene.file.clone());
        silence(&mut scene.town, &second, scene.homes[2..].to_vec());
        assert_eq!(scene.town.ask(&second, async |it| it.cancel("a".into()).await), Ok(false));
        scene.town.crash(&second);
        scene.freeze();
        let report = scene.rescue((!is_from_words).then_some(older));
        assert_eq!(scene.takings(), [""; 0]);
        assert_eq!(outcome(report), (1600, 0, ids(&["a", "b"])));
    }
}

#[test]
fn rows_that_a_copy_with_the_seed_has_paid_from_unknown_income_are_not_paid_again() {
    for is_from_words in [false, true] {
        let mut scene = Scene::new();
        let (older, hot) = (scene.folder(), scene.town.restore(scene.name));
        let (rows, coins) = (payroll(&scene.town, &scene.shop, 3), scene.coins[..1].to_vec());
        let file = sign_payout(&mut scene.town, &scene.desk, &coins, &rows);
        scene.strand(&file);
        silence(&mut scene.town, &hot, scene.homes[2..].to_vec());
        let bank = scene.town.create(BANK);
        scene.town.send(&bank, plain(&hot, 3)).unwrap();
        scene.town.sync(&hot);
        assert!(pay(&mut scene.town, &hot, &rows, MARCH).unwrap().1.is_none());
        // A trip clears the note, so nothing leads to that income.
        let errands = scene.town.ask(&hot, async |it| it.errands().await).unwrap();
        let (keys, genesis) = (keys(&scene.town, scene.name), scene.town.world.genesis().genesis());
        let signed = errands.sign(keys.spending().unwrap(), &genesis).unwrap();
        scene.town.ask(&hot, async move |it| it.run_errands(&signed).await).unwrap();
        scene.town.crash(&hot);
        assert_eq!(scene.takings(), ["0"]);
        scene.freeze();
        let (moved, left, unpaid) = outcome(scene.rescue((!is_from_words).then_some(older)));
        assert_eq!(scene.takings(), ["0"], "the rows are paid twice");
        assert_eq!((moved, left, unpaid.len()), (1600, 0, 1));
    }
}

/// Equal coins give equal merges, so a signed merge does not show that the rest of a trip was decided.
#[test]
fn a_trip_that_has_lost_is_not_paid_for_sharing_its_merge_with_the_winner() {
    let mut scene = Scene::new();
    let second = new_desk(&mut scene.town, scene.name);
    scene.strand(&scene.file.clone());
    let orders = vec![order(&scene.town, &named("c", &scene.shop, 50))];
    let (winner, _) = sign_as(&scene.town, scene.name, &scene.coins[..2], orders);
    assert_eq!(winner[0].1, scene.file[0].1);
    silence(&mut scene.town, &second, scene.homes[2..].to_vec());
    assert_eq!(scene.town.ask(&second, async |it| it.cancel("a".into()).await), Ok(false));
    let (id, merged) = (second.id, winner[1].0.inputs[0].key);
    scene.town.cheats.borrow_mut().push(merged);
    scene.town.world.filter(move |it| match request(it) {
        Some(Request::Write { spend, .. }) if it.from == id && spend.key == merged => Verdict::Drop,
        _ => Verdict::Pass,
    });
    let _killed = start(&mut scene.town, &second, &winner);
    scene.town.world.run_for(Duration::from_secs(20));
    scene.town.crash(&second);
    scene.freeze();
    let report = scene.rescue(None);
    assert_eq!(scene.takings(), [""; 0]);
    assert_eq!(outcome(report), (1600, 0, ids(&["a", "b"])));
}

#[test]
fn of_a_trip_that_was_half_sent_the_words_pay_what_is_signed_and_move_the_rest() {
    for count in 0..=4 {
        let mut scene = Scene::new();
        scene.submit_only(count);
        scene.freeze();
        let (paid, unpaid) = ["a", "b"].split_at(count.saturating_sub(2));
        assert_eq!(outcome(scene.rescue(None)), (1600 - 100 * paid.len() as u64, 0, ids(unpaid)));
        assert_eq!(scene.takings(), paid);
    }
}

/// A copy with the seed that has folded the trip, and has sent nothing of it.
fn folder_with_the_trip(scene: &mut Scene) -> MemoryStore {
    let copy = scene.town.seed_only(scene.name);
    let id = copy.id;
    scene.town.world.filter(move |it| match request(it) {
        Some(Request::Write { .. }) if it.from == id => Verdict::Drop,
        _ => Verdict::Pass,
    });
    scene.town.ask(&copy, async |it| it.refresh().await).unwrap();
    assert_eq!(copy.wallet.is_id_taken("a"), Ok(true));
    copy.wallet.flush().unwrap();
    scene.town.crash(&copy);
    copy.disk
}

#[test]
fn a_folder_that_knows_a_trip_to_be_decided_finishes_it() {
    for count in 0..4 {
        let mut scene = Scene::new();
        scene.submit_only(count);
        let folder = folder_with_the_trip(&mut scene);
        scene.freeze();
        assert_eq!(outcome(scene.rescue(Some(folder))), (1400, 0, vec![]));
        assert_eq!(scene.takings(), ["a", "b"]);
    }
}

#[test]
fn but_not_after_the_words_have_taken_it_back_and_it_counts_no_coin_that_never_came_to_be() {
    for count in 0..3 {
        let mut scene = Scene::new();
        scene.submit_only(count);
        let folder = folder_with_the_trip(&mut scene);
        scene.freeze();
        assert_eq!(outcome(scene.rescue(None)), (1600, 0, ids(&["a", "b"])));
        let (moved, left, _) = outcome(scene.rescue(Some(folder)));
        assert_eq!((moved, left, scene.takings()), (1600, 0, vec![]), "{count}");
    }
}

#[test]
fn a_desk_pays_nothing_of_a_trip_that_was_taken_back_when_the_homes_return() {
    let mut scene = Scene::new();
    scene.submit_only(2);
    let lost = scene.freeze();
    assert_eq!(outcome(scene.rescue(None)), (1600, 0, ids(&["a", "b"])));
    scene.town.reopen(&lost);
    let desk = open_desk(&mut scene.town, scene.name, MemoryStore::new());
    let trip = start(&mut scene.town, &desk, &scene.file);
    assert!(!scene.town.world.finish(trip).unwrap().1);
    assert_eq!(scene.takings(), [""; 0]);
    let heir = scene.town.restore(HEIR);
    scene.town.drain(&heir, 1600);
}

#[test]
fn the_coins_of_a_trip_are_withheld_once_while_one_member_is_silent() {
    let mut scene = Scene::new();
    scene.strand(&scene.file.clone());
    scene.freeze();
    let coin = scene.file[0].0.inputs[0].key.address();
    let member = scene.town.world.group(coin)[0];
    let silent = scene.town.world.filter(move |it| match request(it) {
        Some(request) if it.to == member && request.address() == coin => Verdict::Drop,
        _ => Verdict::Pass,
    });
    let words = scene.town.seed_only(scene.name);
    words.wallet.flush().unwrap();
    scene.town.crash(&words);
    let (moved, left, _) = outcome(scene.rescue(Some(words.disk.clone())));
    assert_eq!((moved, left), (700, 900));
    scene.town.world.lift(silent);
    assert_eq!(outcome(scene.rescue(Some(words.disk))), (1600, 0, ids(&["a", "b"])));
    assert_eq!(scene.takings(), [""; 0]);
}

/// The folder has an order that a trip then paid, which only the frozen homes recorded.
#[test]
fn a_folder_that_has_followed_a_trip_learns_from_the_homes_which_ids_it_paid() {
    let mut scene = Scene::new();
    let hot = scene.town.restore(scene.name);
    silence(&mut scene.town, &hot, scene.homes.to_vec());
    ask_and_give_up(&mut scene.town, &hot, named("a", &scene.shop, 100));
    hot.wallet.flush().unwrap();
    scene.town.crash(&hot);
    silence(&mut scene.town, &scene.desk, scene.homes[2..].to_vec());
    submit(&mut scene.town, &scene.desk, &scene.file).unwrap();
    scene.town.crash(&scene.desk);
    let lost = scene.freeze();
    let report = scene.rescue(Some(hot.disk.clone()));
    assert_eq!((report.moved.0, report.unknown_orders), (1400, ids(&["a"])));
    scene.town.reopen(&lost);
    assert_eq!(outcome(scene.rescue(Some(hot.disk))), (1400, 0, vec![]));
    assert_eq!(scene.takings(), ["a", "b"]);
}

#[test]
fn a_rescue_that_is_killed_is_made_good_by_another_store_and_then_by_its_own() {
    for (round, messages) in [255, 240].into_iter().enumerate() {
        let mut scene = Scene::new();
        scene.submit_only(0);
        let (folder, words) = (folder_with_the_trip(&mut scene), scene.town.seed_only(scene.name));
        words.wallet.flush().unwrap();
        scene.town.crash(&words);
        scene.freeze();
        let mut disks = [folder, words.disk];
        disks.rotate_left(round % 2);
        let heir = scene.town.restore(HEIR);
        let (to, first) = (heir.wallet.address(), scene.town.open(scene.name, disks[0].clone()));
        let was_killed = kill_after(&mut scene.town, &first, messages, |town| {
            let wallet = first.wallet.clone();
            town.world.spawn(first.id, async move { wallet.rescue(to).await })
        });
        assert!(was_killed);
        scene.town.world.run_for(Duration::from_secs(5));
        let reports = [1, 0].map(|at| {
            let copy = scene.town.open(scene.name, disks[at].clone());
            let report = scene.town.ask(&copy, async move |it| it.rescue(to).await).unwrap();
            scene.town.crash(&copy);
            outcome(report)
        });
        let (paid, has) = (scene.takings(), scene.town.sync(&heir).balance.spendable.0);
        assert_eq!(has + 100 * paid.len() as u64, 1600, "{messages}: {reports:?}");
        for (moved, left, _) in &reports {
            assert!(moved + left <= 1600, "{messages}: {reports:?}");
        }
    }
}

/// A spend that is saved proves its coin, whatever has become of that coin's parents.
#[test]
fn the_change_of_a_trip_that_was_paid_is_moved_though_its_first_coin_is_frozen() {
    let mut scene = paid_unbeknown_to_the_last_home();
    scene.freeze();
    assert_eq!(
        outcome(rescue_beside_silent_stalls(&mut scene)),
        (1400, 0, vec![]),
        "the change is left"
    );
}

#[test]
fn or_both_its_coins_are_which_are_then_unknown() {
    let mut scene = paid_unbeknown_to_the_last_home();
    let world = &scene.town.world;
    let inputs = scene.file[1..].iter().flat_map(|(plan, _)| &plan.inputs);
    let mut kept = Vec::from_iter(inputs.map(|it| it.key.address()));
    let (_, change) = file_of(&scene, &scene.coins[..2], &[("a", 100), ("b", 100)]);
    kept.extend([&scene.coins[2], &change[0]].map(|it| it.input.key.address()));
    kept.extend([SHOP, HEIR].iter().flat_map(|it| records(&scene.town, *it)));
    kept.extend([scene.homes[2], scene.town.homes(scene.name)[2]]);
    let group = world.group(scene.coins[1].input.key.address());
    let with = |members: u8| {
        let chosen = (0..7).filter(|at| members >> at & 1 == 1).map(|at| group[at]);
        BTreeSet::from_iter(chosen.chain(scene.lost.iter().copied()))
    };
    let works =
        |lost: &BTreeSet<Id>, it| world.group(it).iter().filter(|id| lost.contains(id)).count() < 3;
    let mut losses = (0..128u8).filter(|it| it.count_ones() == 3).map(with);
    scene.lost =
        Vec::from_iter(losses.find(|lost| kept.iter().all(|it| works(lost, *it))).unwrap());
    scene.freeze();
    let RescueReport { moved, paid, frozen, unknown, open_orders, .. } =
        rescue_beside_silent_stalls(&mut scene);
    assert_eq!((moved.0, paid.0, frozen.0, unknown.0), (1400, 200, 0, 900), "the change is left");
    assert_eq!(open_orders, [""; 0]);
}

/// From the words, to which no stalled cell repeats a settle.
fn rescue_beside_silent_stalls(scene: &mut Scene) -> RescueReport {
    let (words, to) = (scene.town.seed_only(scene.name), scene.town.restore(HEIR).wallet.address());
    hush_the_stalled(&mut scene.town, &words);
    scene.town.ask(&words, async move |it| it.rescue(to).await).unwrap()
}

/// The last home has the trip, and not its ends. Its first coin will freeze.
fn paid_unbeknown_to_the_last_home() -> Scene {
    let mut scene = Scene::with(true);
    let (desk, file) = (&scene.desk, scene.file.clone());
    let first = silence(&mut scene.town, desk, scene.homes[..1].to_vec());
    let trip =
        scene.town.ask(desk, async move |it| it.submit(file, &Default::default()).await).unwrap();
    scene.town.world.lift(first);
    silence(&mut scene.town, desk, scene.homes[2..].to_vec());
    let paid =
        scene.town.ask(desk, async move |it| it.await_transactions(&trip.transactions).await);
    assert_eq!(paid, Ok(true));
    scene.town.crash(desk);
    assert_eq!(scene.takings(), ["a", "b"]);
    scene
}

#[test]
fn a_folder_names_the_ids_that_the_words_have_taken_back() {
    let mut scene = Scene::new();
    scene.submit_only(0);
    let folder = folder_with_the_trip(&mut scene);
    scene.freeze();
    scene.rescue(None);
    let report = scene.rescue(Some(folder));
    assert_eq!(outcome(report).2, ["a", "b"], "unpaid ids are not named");
}

/// What a rescue has moved and left, the ids that it calls unpaid, and the memos that the history calls sent.
fn rescue_at(scene: &mut Scene, copy: &Holder) -> (u64, u64, Vec<String>, Vec<String>) {
    let heir = scene.town.restore(HEIR);
    let to = heir.wallet.address();
    let report = scene.town.ask(copy, async move |it| it.rescue(to).await).unwrap();
    let sent = copy.history().into_iter().filter(|it| matches!(it.kind, Kind::Sent { .. }));
    let sent = Vec::from_iter(sent.filter(|it| it.memo != "rescue").map(|it| it.memo));
    let (moved, left, unpaid) = outcome(report);
    (moved, left, unpaid, sent)
}

/// `loser` reaches only the last home, and `winners` only the others.
fn lose_to(scene: &mut Scene, loser: &File, winners: &[File]) {
    let second = new_desk(&mut scene.town, scene.name);
    scene.strand(loser);
    silence(&mut scene.town, &second, scene.homes[2..].to_vec());
    assert_eq!(scene.town.ask(&second, async |it| it.cancel("a".into()).await), Ok(false));
    for file in winners {
        submit(&mut scene.town, &second, file).unwrap();
    }
    scene.town.crash(&second);
}

fn file_of(scene: &Scene, coins: &[Coin], orders: &[(&str, u64)]) -> (File, Vec<Coin>) {
    let orders =
        orders.iter().map(|(id, units)| order(&scene.town, &named(id, &scene.shop, *units)));
    sign_as(&scene.town, scene.name, coins, orders.collect())
}

#[test]
fn a_payment_that_lost_is_not_final_for_sharing_its_change_key_with_the_winner() {
    let mut scene = Scene::new();
    let (loser, lost_change) = file_of(&scene, &scene.coins[..1], &[("a", 100)]);
    let (winner, change) = file_of(&scene, &scene.coins[..1], &[("c", 100)]);
    assert_eq!(lost_change[0].input, change[0].input);
    let (next, _) = file_of(&scene, &change, &[("d", 50)]);
    lose_to(&mut scene, &loser, &[winner, next]);
    scene.freeze();
    let copy = scene.town.seed_only(scene.name);
    let (moved, left, unpaid, sent) = rescue_at(&mut scene, &copy);
    assert!(!sent.contains(&"a".into()), "a is in the history");
    assert_eq!((moved + left, unpaid), (1450, ids(&["a"])));
}

#[test]
fn a_split_that_lost_is_not_final_for_sharing_a_key_with_the_winner() {
    let mut scene = Scene::new();
    let (winner, _) = file_of(&scene, &scene.coins[..2], &[("c", 100), ("d", 50)]);
    let loser = scene.file.clone();
    lose_to(&mut scene, &loser, &[winner]);
    scene.freeze();
    let copy = scene.town.seed_only(scene.name);
    let (moved, left, ..) = rescue_at(&mut scene, &copy);
    assert_eq!((moved, left), (1450, 0));
}

#[test]
fn a_second_store_does_not_take_the_first_ones_sweep_for_proof_of_a_loser() {
    let mut scene = Scene::new();
    let older = scene.folder();
    let (loser, _) = file_of(&scene, &scene.coins[..1], &[("a", 100)]);
    let (winner, _) = file_of(&scene, &scene.coins[..1], &[("c", 100)]);
    lose_to(&mut scene, &loser, &[winner]);
    scene.freeze();
    let copy = scene.town.seed_only(scene.name);
    rescue_at(&mut scene, &copy);
    scene.town.crash(&copy);
    let copy = scene.town.open(scene.name, older);
    let (moved, left, unpaid, sent) = rescue_at(&mut scene, &copy);
    assert!(!sent.contains(&"a".into()), "a is in the history");
    assert_eq!((moved + left, unpaid), (1500, ids(&["a"])));
}

/// The loser has a second coin that the winner lacks: 500 + 400 - 500 = 500 - 100.
#[test]
fn a_coin_of_a_loser_is_not_forgotten() {
    lose_with_a_second_coin(false);
}

#[test]
fn nor_if_that_coin_has_signed_it() {
    lose_with_a_second_coin(true);
}

fn lose_with_a_second_coin(has_signed: bool) {
    let mut scene = Scene::new();
    let (keys, coins) = (keys(&scene.town, scene.name), scene.coins[..2].to_vec());
    let plan = Plan {
        entropy: hash("entropy", &7u8),
        unix_ms: 1,
        inputs: coins.iter().map(|it| it.input).collect(),
        orders: vec![order(&scene.town, &named("a", &scene.shop, 500))],
        change: vec![Amount(400)],
        steering: Steering::default(),
    };
    let built = Built::new(plan, &coins, &keys).unwrap();
    let secrets = coins.iter().map(|coin| keys.spending().unwrap().secret(coin));
    let signatures = secrets.map(|it| Signed::new(keys.network, built.id(), &it).signature);
    let loser = vec![(built.plan.clone(), signatures.collect())];
    let (winner, change) = file_of(&scene, &scene.coins[..1], &[("c", 100)]);
    let (next, _) = file_of(&scene, &change, &[("d", 50)]);
    lose_to(&mut scene, &loser, &[winner, next]);
    if has_signed {
        let spend = keys.spending().unwrap().sign(&built.assembled, &coins[1]).unwrap();
        let client = scene.town.world.client(scene.shop.id);
        scene
            .town
            .world
            .block_on(scene.shop.id, async move { client.write(&spend).await })
            .unwrap();
    }
    scene.freeze();
    let copy = scene.town.seed_only(scene.name);
    let (moved, left, ..) = rescue_at(&mut scene, &copy);
    assert_eq!(moved + left, 1450, "the loser is called final");
}
