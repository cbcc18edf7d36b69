//! Payouts and their cancels, at several copies.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use thistle_client::Inbox;
use thistle_crypto::hash;
use thistle_money::{Address, Amount, WalletAddress};
use thistle_protocol::Request;
use thistle_store::MemoryStore;
use thistle_wallet::payout::{
    Aim, Booked, Ended, Failure, Objection, Payout, PayoutError, ROWS_PER_BATCH, Results, Row,
    Status,
};
use thistle_wallet::{Cancelled, Clock, Config, Kind, StopsHeard, Wallet, address_of};
use thistle_world::Links;

use crate::freshness::drop_requests;
use crate::orders::assert_shop_has;
use crate::town::{Holder, ROUND_TRIP, Town, named, seed, seeds, settled, silence};

const SECOND: Duration = Duration::from_secs(1);
pub const PATIENCE: Duration = Duration::from_secs(60);

pub type Outcome = Result<(Results, Option<Failure>), PayoutError>;

fn now_ms(town: &Town) -> u64 {
    town.world.now().as_millis() as u64
}

pub fn heard(copy: &Holder) -> StopsHeard {
    copy.wallet.stops_heard().unwrap()
}

/// A command's process, whose clock goes on from the one before.
pub fn open(town: &mut Town, disk: MemoryStore) -> Holder {
    let clock = Clock::Simulated { unix_ms_at_open: now_ms(town) };
    town.open_with(1, disk, Config { clock, ..Config::default() })
}

fn kill(town: &mut Town, holder: &Holder) -> Holder {
    town.crash(holder);
    town.world.run_for(Duration::from_millis(2));
    open(town, holder.disk.clone())
}

/// Two copies of a wallet, and a shop.
pub fn scene(world_seed: u64, nodes: usize) -> (Town, [Holder; 3]) {
    let mut town = Town::new(world_seed, nodes, &[(1, 2000), (1, 2000)]);
    let copies = [town.create(1), town.restore(1)].map(|copy| kill(&mut town, &copy));
    let ([first, second], shop) = (copies, town.create(2));
    (town, [first, second, shop])
}

pub fn rows(payments: impl IntoIterator<Item = (WalletAddress, u64, String)>) -> Vec<Row> {
    let row = |(line, (address, units, memo))| Row {
        line,
        address,
        amount: Amount(units),
        memo,
        request: None,
        counted: Default::default(),
    };
    (2..).zip(payments).map(row).collect()
}

pub fn wages(shop: &Holder) -> Vec<Row> {
    rows([(shop.wallet.address(), 30, "wages".to_owned())])
}

pub async fn run(wallet: Wallet, rows: Vec<Row>, id: String, began: StopsHeard) -> Outcome {
    run_as(wallet, rows, id, (Aim::Pay, false), began).await
}

/// One command. No `rows` stand for no file.
pub async fn run_as(
    wallet: Wallet,
    rows: Vec<Row>,
    id: String,
    (aim, again): (Aim, bool),
    began: StopsHeard,
) -> Outcome {
    let file = Some(&rows[..]).filter(|it| !it.is_empty());
    let mut payout = Payout::new(&wallet, file, Some(&id), began)?.again(again);
    wallet.refresh().await?;
    let booked = payout.book(aim, || PATIENCE).await?;
    if aim != Aim::Pay {
        return Ok((payout.results(&booked)?, None));
    }
    let (results, failure) = payout.pay(&booked, || PATIENCE, |_| ()).await?;
    payout.note_reported(&results)?;
    Ok((results, failure))
}

pub fn command(
    town: &mut Town,
    copy: &Holder,
    rows: &[Row],
    id: &str,
    how: (Aim, bool),
) -> Outcome {
    town.world.run_for(Duration::from_millis(2));
    let run = run_as(copy.wallet.clone(), rows.to_vec(), id.to_owned(), how, heard(copy));
    town.world.block_on(copy.id, run)
}

pub fn pay(town: &mut Town, copy: &Holder, rows: &[Row], id: &str) -> Outcome {
    command(town, copy, rows, id, (Aim::Pay, false))
}

/// A run up to its first payment, with no refresh.
pub fn book(
    town: &mut Town,
    copy: &Holder,
    rows: &[Row],
    id: &str,
    aim: Aim,
) -> Result<Booked, PayoutError> {
    town.world.run_for(Duration::from_millis(2));
    let (rows, id, began) = (rows.to_vec(), id.to_owned(), heard(copy));
    town.ask(copy, async move |wallet| {
        Payout::new(&wallet, Some(&rows), Some(&id), began)?.book(aim, || PATIENCE).await
    })
}

/// The rest of that run.
pub fn finish(town: &mut Town, copy: &Holder, id: &'static str, booked: Booked) -> Option<Failure> {
    town.ask(copy, async move |wallet| {
        let payout = Payout::new(&wallet, None, Some(id), StopsHeard(0)).unwrap();
        payout.pay(&booked, || PATIENCE, |_| ()).await.unwrap().1
    })
}

pub fn end(town: &mut Town, copy: &Holder, id: &'static str) -> Ended {
    town.ask(copy, async move |wallet| wallet.end_payout(id).await).unwrap()
}

pub fn statuses(results: &Results) -> Vec<Status> {
    results.rows.iter().map(|it| it.status).collect()
}

pub fn cancel(town: &mut Town, holder: &Holder, name: &'static str) -> Cancelled {
    town.ask(holder, async move |wallet| wallet.cancel_by_name(name).await).unwrap()
}

/// Has a run of the payout "wages" killed as it proposes its batch into an outage.
pub fn leave_wages_waiting(town: &mut Town, copy: &Holder, shop: &Holder) {
    let booked = book(town, copy, &wages(shop), "wages", Aim::Pay).unwrap();
    town.world.isolate(copy.id);
    assert_eq!(finish(town, copy, "wages", booked), Some(Failure::Silence));
    town.crash(copy);
}

#[test]
fn a_batch_that_cannot_be_saved_blocks_no_correction_of_the_others() {
    let (mut town, [copy, _, shop]) = scene(1, 7);
    let [wrong, right] = [3, 4].map(|name| address_of(&seed(name), town.world.network().id()));
    let (ann, bob) =
        ((shop.wallet.address(), 30, "Ann".to_owned()), |to| (to, 20, "Bob".to_owned()));
    let (all, fix) = (rows([ann.clone(), bob(wrong)]), rows([ann, bob(right)]));
    town.sync(&copy);
    drop_requests(&mut town, &copy, |it| matches!(it, Request::Write { .. }));
    let booked = book(&mut town, &copy, &all[..1], "march", Aim::Pay).unwrap();
    assert_eq!(finish(&mut town, &copy, "march", booked), Some(Failure::Silence));
    book(&mut town, &copy, &all, "march", Aim::Amend).unwrap();
    let client = town.world.client(copy.id);
    let listed = town.ask(&copy, async move |wallet| {
        assert_eq!(client.timeout(20 * SECOND, wallet.cancel_by_name("march")).await, None);
        assert_eq!(wallet.committed_batches("march").unwrap().len(), 1);
        let whole = Payout::new(&wallet, Some(&all), Some("march"), StopsHeard(0)).unwrap();
        whole.rehearse(Aim::Pay).unwrap().results
    });
    assert_eq!(statuses(&listed), [Status::Committed, Status::Unpaid]);
    let refusal = book(&mut town, &copy, &fix[1..], "march", Aim::Amend).err();
    assert!(
        matches!(refusal, Some(PayoutError::Refused(Objection::TooLate { .. }))),
        "{refusal:?}"
    );
    let edits = book(&mut town, &copy, &fix, "march", Aim::Amend).unwrap().edits;
    assert_eq!((edits.dropped[0].row.as_ref().unwrap().address, edits.added), (wrong, vec![3]));
}

fn time_out_a_cancel_of_wages(town: &mut Town, copy: &Holder) {
    town.world.isolate(copy.id);
    let (wallet, client) = (copy.wallet.clone(), town.world.client(copy.id));
    let asked = async move { client.timeout(SECOND, wallet.cancel_by_name("wages")).await };
    assert_eq!(town.world.block_on(copy.id, asked), None);
}

/// A run of "wages" that follows no cancel pays nothing.
fn assert_is_cancelled(town: &mut Town, copy: &Holder, shop: &Holder) {
    let late = run(copy.wallet.clone(), wages(shop), "wages".into(), StopsHeard(0));
    let outcome = town.world.block_on(copy.id, late);
    assert!(matches!(outcome, Err(PayoutError::Refused(Objection::Cancelled(_)))), "{outcome:?}");
    assert_shop_has(town, &[copy], shop, 0);
}

/// The longest that a server takes for a cancel, which needs only a turn, and for a payment, after another copy was
/// killed with 16 batches of a payout unfinished.
fn waits_after_a_killed_payout() -> (Duration, Duration) {
    let mut town = Town::new(1, 7, &[(1, 1000); 24]);
    let (command, server, shop) = (town.create(1), town.restore(1), town.create(2));
    let command = kill(&mut town, &command);
    town.sync(&command);
    town.go_online(&server);
    drop_requests(&mut town, &command, |it| matches!(it, Request::Write { .. }));
    let all = rows((0..16 * ROWS_PER_BATCH).map(|it| (shop.wallet.address(), 1, it.to_string())));
    let paying = run(command.wallet.clone(), all, "big".into(), heard(&command));
    let mut paying = town.world.spawn(command.id, paying);
    town.world.run_for(15 * SECOND);
    assert_eq!(paying.try_take().map(|it| it.err().map(|error| error.to_string())), None);
    town.crash(&command);
    let (mut cancels, mut payments) = (Duration::ZERO, Duration::ZERO);
    for (cancelled, paid) in [("a", "b"), ("c", "d")] {
        let start = town.world.now();
        town.ask(&server, async |wallet| wallet.cancel(cancelled.into()).await).unwrap();
        let middle = town.world.now();
        let sending = town.start(&server, named(paid, &shop, 1));
        town.world.finish(sending).unwrap();
        (cancels, payments) =
            (cancels.max(middle - start), payments.max(town.world.now() - middle));
    }
    let left = settled(24_000 - 16 * ROWS_PER_BATCH as u64 - 2);
    assert!(town.world.run_until(PATIENCE, |_| server.balance() == left));
    assert_eq!((crate::completeness::look(&mut town, &server), server.balance()), (left, left));
    (cancels, payments)
}

#[test]
fn a_server_does_not_wait_behind_another_copys_killed_payout() {
    let (cancels, payments) = waits_after_a_killed_payout();
    println!("a cancel took {cancels:?}, and a payment {payments:?}");
    assert!(cancels < 5 * SECOND, "it waited for its turn");
    assert!(payments < SECOND, "it waited behind the payout's notes");
}

#[test]
fn a_cancel_of_a_payouts_name_goes_on_without_its_caller() {
    let (mut town, [first, second, shop]) = scene(1, 7);
    leave_wages_waiting(&mut town, &first, &shop);
    time_out_a_cancel_of_wages(&mut town, &second);
    town.world.reconnect(second.id);
    town.world.run_for(60 * SECOND);
    let first = open(&mut town, first.disk);
    assert_is_cancelled(&mut town, &first, &shop);
    assert_eq!(pay(&mut town, &second, &wages(&shop), "wages").unwrap().1, None);
    assert_shop_has(&mut town, &[&first, &second], &shop, 30);
}

#[test]
fn a_sync_finishes_a_cancel_of_a_payouts_name_after_a_kill_at_any_step() {
    for (step, is_own_folder) in (0..24).flat_map(|step| [(step, false), (step, true)]) {
        let (mut town, [first, second, shop]) = scene(1, 7);
        leave_wages_waiting(&mut town, &first, &shop);
        let canceller = if is_own_folder { open(&mut town, first.disk.clone()) } else { second };
        time_out_a_cancel_of_wages(&mut town, &canceller);
        let canceller = kill(&mut town, &canceller);
        let (wallet, client) = (canceller.wallet.clone(), town.world.client(canceller.id));
        let sync = async move { client.timeout(ROUND_TRIP * step / 2, wallet.sync()).await };
        town.world.block_on(canceller.id, sync);
        let canceller = kill(&mut town, &canceller);
        town.sync(&canceller);
        town.crash(&canceller);
        let first = open(&mut town, first.disk);
        assert_is_cancelled(&mut town, &first, &shop);
        town.crash(&first);

        // The cancel is over, and spares a later run.
        let canceller = open(&mut town, canceller.disk);
        assert_eq!(pay(&mut town, &canceller, &wages(&shop), "wages").unwrap().1, None);
    }
}

#[test]
fn a_backup_that_holds_a_logged_cancel_does_not_stop_the_next_run() {
    let (mut town, [first, second, shop]) = scene(1, 7);
    time_out_a_cancel_of_wages(&mut town, &second);
    let backup = second.disk.snapshot();
    let second = kill(&mut town, &second);
    town.sync(&second);
    town.sync(&first);
    let (rows, began) = (wages(&shop), heard(&first));
    let (wallet, backup) = (first.wallet.clone(), open(&mut town, backup));
    let client = town.world.client(first.id);
    let slow = town.world.spawn(first.id, async move {
        let mut payout = Payout::new(&wallet, Some(&rows), Some("wages"), began).unwrap();
        let booked = payout.book(Aim::Pay, || PATIENCE).await.unwrap();
        client.sleep(30 * SECOND).await;
        payout.pay(&booked, || PATIENCE, |_| ()).await.unwrap().1
    });
    town.world.run_for(5 * SECOND);
    town.sync(&backup);
    assert_eq!(town.world.finish(slow), None);
}

#[test]
fn a_run_that_had_not_heard_of_a_cancel_pays_nothing_and_the_next_one_pays() {
    let (mut town, [first, second, shop]) = scene(1, 7);
    assert_eq!(cancel(&mut town, &second, "wages"), Cancelled::Unpaid { batches: 0 });
    let refusal = pay(&mut town, &first, &wages(&shop), "wages").unwrap_err();
    assert!(matches!(refusal, PayoutError::Refused(Objection::Cancelled(_))), "{refusal}");
    assert_shop_has(&mut town, &[&first], &shop, 0);
    assert_eq!(pay(&mut town, &first, &wages(&shop), "wages").unwrap().1, None);
    assert_eq!(cancel(&mut town, &second, "wages"), Cancelled::PayoutPaid { paid: 1, batches: 1 });
}

#[test]
fn a_run_heeds_a_cancel_although_its_clock_has_been_set_back_since_it_began() {
    let (mut town, [first, _, shop]) = scene(1, 7);
    let began = heard(&first);
    town.crash(&first);
    let clock = Clock::Wall(|| 0);
    let canceller = town.open_with(1, first.disk, Config { clock, ..Config::default() });
    assert_eq!(cancel(&mut town, &canceller, "wages"), Cancelled::Unpaid { batches: 0 });
    let first = kill(&mut town, &canceller);
    let run = run(first.wallet.clone(), wages(&shop), "wages".into(), began);
    let outcome = town.world.block_on(first.id, run);
    assert!(matches!(outcome, Err(PayoutError::Refused(Objection::Cancelled(_)))), "{outcome:?}");
    assert_shop_has(&mut town, &[&first], &shop, 0);
}

#[test]
fn a_store_that_is_behind_the_count_that_a_run_began_with_goes_on_from_there() {
    let (mut town, [first, _, shop]) = scene(1, 7);
    let (began, shown) = (StopsHeard(9), Rc::new(RefCell::new(StopsHeard(9))));
    let seen = shown.clone();
    first.wallet.observe_stops(began, move |heard| _ = seen.replace(heard)).unwrap();
    cancel(&mut town, &first, "wages");
    for (began, pays) in [(began, false), (shown.take(), true)] {
        let run = run(first.wallet.clone(), wages(&shop), "wages".into(), began);
        assert_eq!(town.world.block_on(first.id, run).is_ok(), pays);
    }
}

/// The first copy then still believes that it has the turn, and proposes for a place that the other fills.
fn scene_with_an_idle_leader() -> (Town, [Holder; 3]) {
    let (mut town, holders) = scene(1, 7);
    town.attach(&holders[0], "turn", 1);
    town.world.run_for(5 * SECOND);
    (town, holders)
}

#[test]
fn a_cancel_is_not_taken_for_one_of_the_same_name_that_another_copy_logged_earlier() {
    let (mut town, [idle, second, shop]) = scene_with_an_idle_leader();
    assert_eq!(cancel(&mut town, &second, "wages"), Cancelled::Unpaid { batches: 0 });
    let booked = book(&mut town, &second, &wages(&shop), "wages", Aim::Pay).unwrap();
    assert_eq!(cancel(&mut town, &idle, "wages"), Cancelled::Unpaid { batches: 1 });
    assert_eq!(finish(&mut town, &second, "wages", booked), Some(Failure::Withdrawn));
    assert_shop_has(&mut town, &[&idle, &second], &shop, 0);
}

#[test]
fn a_booking_that_equals_another_copys_does_not_undo_the_cancel_that_followed_that() {
    let (mut town, [idle, second, shop]) = scene_with_an_idle_leader();
    let booked = book(&mut town, &second, &wages(&shop), "wages", Aim::Pay).unwrap();
    assert_eq!(cancel(&mut town, &second, "wages"), Cancelled::Unpaid { batches: 1 });
    let refusal = book(&mut town, &idle, &wages(&shop), "wages", Aim::Pay).err();
    assert!(matches!(refusal, Some(PayoutError::Refused(Objection::Cancelled(_)))), "{refusal:?}");
    assert_eq!(finish(&mut town, &idle, "wages", booked), Some(Failure::Withdrawn));
    assert_shop_has(&mut town, &[&idle, &second], &shop, 0);
}

#[test]
fn an_inbox_that_is_out_of_reach_hides_no_other_rows_result() {
    let (mut town, [payer, other, shop]) = scene(1, 7);
    let absent = town.create(3);
    let to = |holder: &Holder, memo: &str| (holder.wallet.address(), 1, memo.to_owned());
    let rows = rows([to(&shop, "a"), to(&absent, "b"), to(&shop, "c")]);
    silence(&mut town, &payer, vec![Inbox::of(&absent.wallet.address()).address()]);
    let (results, failure) = pay(&mut town, &payer, &rows, "wages").unwrap();
    let told: Vec<_> = results.rows.iter().map(|it| (it.status, it.key.is_some())).collect();
    assert_eq!(told, [(Status::Paid, true), (Status::Unknown, false), (Status::Paid, true)]);
    assert_eq!(failure, Some(Failure::Untold(1)));
    town.crash(&payer);
    town.sync(&shop);
    assert_eq!(shop.received(), ["a", "c"]);

    let (results, failure) = pay(&mut town, &other, &rows, "wages").unwrap();
    assert!(failure.is_none() && results.rows.iter().all(|it| it.status == Status::AlreadyPaid));
    town.sync(&absent);
    assert_eq!(absent.received(), ["b"]);
}

#[test]
fn a_stalled_home_keeps_no_copy_from_booking_cancelling_or_knowing_what_was_paid() {
    let (mut town, [first, _, shop]) = scene(1, 16);
    assert_eq!(pay(&mut town, &first, &wages(&shop), "run-17").unwrap().1, None);
    town.sync(&first);
    // Among so few nodes, three may be in the groups of two homes.
    let is_alone = |home: &Address| {
        let lost = town.world.group(*home)[..3].to_vec();
        let is_hit = |it: &Address| lost.iter().all(|node| town.world.group(*it).contains(node));
        town.homes(1).into_iter().filter(is_hit).count() == 1
    };
    let home = town.homes(1).into_iter().find(is_alone).unwrap();
    let (_, stalls) = town.make_stall(home);
    let restored = town.seed_only(1);
    let _ = town.try_sync(&restored);
    assert_eq!(
        cancel(&mut town, &restored, "run-17"),
        Cancelled::PayoutPaid { paid: 1, batches: 1 }
    );
    let restored = kill(&mut town, &restored);
    let payees = (3..).map(|name| address_of(&seed(name), town.world.network().id()));
    let mut payees = payees.filter(|it| !stalls.contains(&Address::of(&it.inbox_key())));
    let late = (payees.next().unwrap(), 5, "late".to_owned());
    let longer = rows([(shop.wallet.address(), 30, "wages".to_owned()), late]);
    book(&mut town, &restored, &longer, "run-17", Aim::Amend).unwrap();
    let (results, _) = pay(&mut town, &restored, &longer, "run-17").unwrap();
    let statuses: Vec<_> = results.rows.iter().map(|it| it.status).collect();
    assert_eq!(statuses, [Status::AlreadyPaid, Status::Paid]);
}

/// What the copies' users were told.
#[derive(Default)]
struct Told {
    /// The memos of the rows that some run showed as paid.
    paid: BTreeSet<String>,
    /// For each answered cancel: the name, when it was asked, and how many batches had paid.
    cancels: Vec<(String, u64, usize)>,
}

struct Storm {
    town: Town,
    copies: Vec<Holder>,
    backups: Vec<MemoryStore>,
    payees: Vec<Holder>,
    told: Rc<RefCell<Told>>,
    /// Each run's name, and when it began.
    runs: Vec<(String, u64)>,
    draws: (u64, u64),
}

impl Storm {
    fn draw(&mut self, below: usize) -> usize {
        self.draws.1 += 1;
        usize::from(hash("payout-storm", &self.draws).0[0]) % below
    }

    /// Each command has a process of its own, which ends the one before.
    fn command(&mut self, month: usize) {
        let (copy, from_backup) = (self.draw(3), self.draw(4) == 0);
        self.town.crash(&self.copies[copy]);
        self.backups.push(self.copies[copy].disk.snapshot());
        let backup = self.draw(self.backups.len());
        let disk = if from_backup {
            self.backups[backup].snapshot()
        } else {
            self.copies[copy].disk.clone()
        };
        self.copies[copy] = open(&mut self.town, disk);
        let (id, wallet) = (self.copies[copy].id, self.copies[copy].wallet.clone());
        let (suffix, now, told) =
            (["", "", "-fix"][self.draw(3)], now_ms(&self.town), self.told.clone());
        let name = format!("m{month}{suffix}");
        let began = heard(&self.copies[copy]);
        match self.draw(6) {
            0 => drop(self.town.world.spawn(id, async move { wallet.sync().await })),
            1 => drop(self.town.world.spawn(id, async move {
                let paid = match wallet.cancel_by_name(&name).await {
                    Ok(Cancelled::Unpaid { .. }) => 0,
                    Ok(Cancelled::PayoutPaid { paid, .. }) => paid,
                    answer => return assert!(answer.is_err(), "{answer:?}"),
                };
                told.borrow_mut().cancels.push((name, now, paid));
            })),
            _ => {
                let (first, last) = (self.draw(2), self.draw(3) + 1);
                let row = |at: usize| {
                    let units = (10 * month + at + 1) as u64;
                    (self.payees[at].wallet.address(), units, format!("month {month}, row {at}"))
                };
                let rows = rows((first..=last).map(row));
                let aim = if self.draw(3) == 0 { Aim::Amend } else { Aim::Pay };
                self.runs.extend((aim == Aim::Pay).then(|| (name.clone(), now)));
                drop(self.town.world.spawn(id, async move {
                    let Ok((results, _)) =
                        run_as(wallet, rows.clone(), name, (aim, false), began).await
                    else {
                        return;
                    };
                    let paid =
                        rows.into_iter().zip(results.rows).filter(|it| it.1.status.is_paid());
                    told.borrow_mut().paid.extend(paid.map(|(row, _)| row.memo));
                }));
            }
        }
        let wait = ROUND_TRIP * [1, 3, 10][self.draw(3)] * self.draw(8) as u32 / 2;
        self.town.world.run_for(wait + Duration::from_millis(2));
    }

    fn received(&mut self) -> Vec<String> {
        self.payees.iter().for_each(|payee| drop(self.town.try_sync(payee)));
        self.payees.iter().flat_map(Holder::received).collect()
    }
}

#[test]
fn three_copies_that_are_killed_and_restored_pay_no_row_twice_and_no_cancel_lies() {
    let (mut rows_paid, mut cancels_held) = (0, 0);
    let worlds = seeds("PAYOUT_SEEDS", 0..64);
    for world_seed in worlds.clone() {
        let (mut town, [first, second, _]) = scene(world_seed, 7);
        let copies = vec![first, second, town.restore(1)];
        let payees = (3..7).map(|name| town.create(name)).collect();
        let links = Links { delay: ROUND_TRIP / 4, jitter: ROUND_TRIP / 2, ..Links::default() };
        town.world.set_links(Links { loss: 0.03, ..links });
        let (backups, told, runs) = Default::default();
        let mut storm = Storm { town, copies, backups, payees, told, runs, draws: (world_seed, 0) };
        (0..60).for_each(|step| storm.command(step / 10));
        storm.town.world.set_links(links);
        storm.copies.iter().for_each(|copy| storm.town.crash(copy));
        let received = BTreeSet::from_iter(storm.received());
        assert!(
            storm.told.borrow().paid.is_subset(&received),
            "{world_seed}: a paid row is missing"
        );

        // Whatever any folder ever had under way goes on.
        let disks = storm.copies.iter().map(|it| it.disk.clone()).chain(storm.backups.clone());
        let mut last = None;
        for disk in disks.collect::<Vec<_>>() {
            let copy = open(&mut storm.town, disk);
            storm.town.sync(&copy);
            last.replace(copy).inspect(|earlier| storm.town.crash(earlier));
        }
        let (received, last) = (storm.received(), last.unwrap());
        assert_eq!(
            BTreeSet::from_iter(&received).len(),
            received.len(),
            "{world_seed}: {received:?}"
        );
        rows_paid += received.len();
        println!("world {world_seed} paid {} rows", received.len());
        let id = |entry: thistle_wallet::Entry| match entry.kind {
            Kind::Sent { id, .. } => id,
            _ => None,
        };
        let ids: BTreeSet<_> = last.history().into_iter().filter_map(id).collect();
        let names = last.wallet.payout_names().unwrap();
        for (name, asked, paid) in &storm.told.borrow().cancels {
            if !storm.runs.iter().any(|(run, began)| run == name && began > asked) {
                let has_paid = ids.iter().filter(|id| names[*id] == *name).count();
                assert_eq!(has_paid, *paid, "{world_seed}: the cancel of {name} lied");
                cancels_held += 1;
            }
        }
    }
    assert!(rows_paid > 20 && cancels_held > 5, "{rows_paid} rows, {cancels_held} cancels");
    // A world pays 3.3 rows on average, with a deviation of 2.5. Over 64 worlds that is 212 ± 20, so luck
    // stays above this floor of 144, and half the progress falls below it.
    let played = worlds.count();
    println!("{played} worlds: {rows_paid} rows, {cancels_held} cancels");
    assert!(rows_paid * 4 > played * 9, "progress fell: {rows_paid} rows in {played} worlds");
    assert!(cancels_held * 8 > played * 5, "only {cancels_held} cancels in {played} worlds");
}

#[test]
fn a_cancel_that_is_too_late_for_a_batch_says_paid_only_once_its_spends_are_saved() {
    let (mut town, [first, second, shop]) = scene(1, 7);
    let is_write = |request: &Request| matches!(request, Request::Write { .. });
    let unwritten = [&first, &second].map(|copy| drop_requests(&mut town, copy, is_write));
    assert_eq!(pay(&mut town, &first, &wages(&shop), "wages").unwrap().1, Some(Failure::Silence));
    let cancels = [&first, &second].map(|copy| {
        let wallet = copy.wallet.clone();
        town.world.spawn(copy.id, async move { wallet.cancel_by_name("wages").await })
    });
    town.world.run_for(PATIENCE);
    assert!(cancels.iter().all(|it| !it.is_finished()));
    unwritten.into_iter().for_each(|filter| town.world.lift(filter));
    for cancel in cancels {
        assert_eq!(town.world.finish(cancel), Ok(Cancelled::PayoutPaid { paid: 1, batches: 1 }));
    }
}
