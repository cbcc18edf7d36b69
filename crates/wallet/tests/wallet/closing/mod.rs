//! A complete statement never changes, at any copy.

mod storm;

use std::cell::Cell;
use std::time::Duration;

use thistle_books::DAY_MS;
use thistle_money::{OneTimeKey, WalletKeys};
use thistle_protocol::{Level, Request};
use thistle_store::MemoryStore;
use thistle_wallet::{Clock, Config, DeskKey, Incomplete, Kind, Place, SendError, Wallet};
use thistle_world::Plan;

use crate::freshness::drop_requests;
use crate::town::{Holder, Town, named, plain, seed};

const SHOP: u32 = 1;
const PAYER: u32 = 2;
const HOUR_MS: u64 = DAY_MS / 24;

// The nodes' date is decades later.
thread_local!(static WALL_MS: Cell<u64> = const { Cell::new(0) });

const RIGHT: Clock = Clock::Wall(|| WALL_MS.get());

fn set_clocks(day: u64, hour: u64) {
    WALL_MS.set(day * DAY_MS + hour * HOUR_MS);
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Role {
    Seed,
    Desk,
    Watcher,
}

fn open_with(town: &mut Town, role: Role, disk: MemoryStore, config: Config) -> Holder {
    let (id, seed, store) = (town.world.add_client(), seed(SHOP), Box::new(disk.clone()));
    let (client, network) = (town.world.client(id), town.world.network().id());
    let wallet = match role {
        Role::Seed => Wallet::open(client, store, &seed, config),
        Role::Desk => Wallet::open_desk(client, store, &DeskKey::new(&seed, network), config),
        Role::Watcher => {
            let view = WalletKeys::from_seed(&seed.0).view().clone();
            Wallet::open_watch_only(client, store, view, true, config)
        }
    };
    Holder { id, name: SHOP, wallet: wallet.unwrap(), disk }
}

fn by(clock: Clock) -> Config {
    Config { clock, restoring: true, ..Config::default() }
}

/// A further copy of the shop, synced.
fn copy(town: &mut Town, role: Role) -> Holder {
    let copy = open_with(town, role, MemoryStore::new(), by(RIGHT));
    town.sync(&copy);
    copy
}

fn with_clock(town: &mut Town, holder: &Holder, clock: Clock) -> Holder {
    holder.wallet.flush().unwrap();
    town.crash(holder);
    town.open_with(holder.name, holder.disk.clone(), by(clock))
}

/// The shop with these coins, and somebody who pays it, at noon of day 100.
fn scene(world_seed: u64, coins: &[u64]) -> (Town, Holder, Holder) {
    set_clocks(100, 12);
    let mut grants = Vec::from_iter(coins.iter().map(|units| (SHOP, *units)));
    grants.push((PAYER, 100_000));
    let mut town = Town::new(world_seed, 7, &grants);
    let [shop, payer] = [SHOP, PAYER].map(|name| {
        let first = town.create(name);
        with_clock(&mut town, &first, RIGHT)
    });
    town.sync(&shop);
    (town, shop, payer)
}

/// Each entry's date, signed amount and key, sorted.
type Statement = Vec<(u64, i64, OneTimeKey)>;

async fn statement(wallet: Wallet, day: u64) -> Result<Statement, Incomplete> {
    let (last_ms, mut rows) = ((day + 1) * DAY_MS - 1, Vec::new());
    if let Some(lack) = wallet.close_period(last_ms, Duration::from_secs(5)).await.unwrap() {
        return Err(lack);
    }
    let walk = wallet.walk_history(Place::default(), u64::MAX, |it| {
        let sign = if matches!(it.kind, Kind::Received { .. }) { 1 } else { -1 };
        rows.push((it.unix_ms, sign * it.amount.0.cast_signed(), it.key));
    });
    walk.await.unwrap();
    rows.retain(|(unix_ms, ..)| *unix_ms <= last_ms);
    rows.sort_unstable();
    Ok(rows)
}

pub fn up_to(town: &mut Town, copy: &Holder, day: u64) -> Result<Statement, Incomplete> {
    town.ask(copy, async move |wallet| statement(wallet, day).await)
}

fn closing(town: &mut Town, copy: &Holder, day: u64) -> Result<i64, Incomplete> {
    up_to(town, copy, day).map(|rows| rows.iter().map(|(_, units, _)| units).sum())
}

#[test]
fn an_order_that_waits_over_midnight_is_dated_after_the_close_that_overtook_it() {
    let (mut town, till, payer) = scene(1, &[1000]);
    let accountant = copy(&mut town, Role::Seed);
    // By this clock the order is of the closed day, even if it is planned anew.
    let till = with_clock(&mut town, &till, Clock::Wall(|| WALL_MS.get() - 2 * HOUR_MS));
    town.send(&till, plain(&payer, 1)).unwrap();
    let outage = drop_requests(&mut town, &till, |_| true);
    let sending = town.start(&till, plain(&payer, 5));
    town.world.run_for(Duration::from_secs(2));
    set_clocks(101, 1);
    town.sync(&accountant);
    assert_eq!(closing(&mut town, &accountant, 100), Ok(999));
    town.world.lift(outage);
    town.world.finish(sending).unwrap();
    set_clocks(102, 1);
    for copy in [&accountant, &till] {
        town.sync(copy);
        assert_eq!([100, 101].map(|day| closing(&mut town, copy, day)), [Ok(999), Ok(994)]);
    }
}

#[test]
fn a_late_note_is_dated_after_the_close_at_a_copy_that_was_idle() {
    let (mut town, laptop, payer) = scene(1, &[1000]);
    let (phone, watcher) = (copy(&mut town, Role::Seed), copy(&mut town, Role::Watcher));
    set_clocks(101, 1);
    assert_eq!(closing(&mut town, &laptop, 100), Ok(1000));
    let payer = with_clock(&mut town, &payer, Clock::Wall(|| 100 * DAY_MS + 23 * HOUR_MS));
    town.send(&payer, plain(&laptop, 5)).unwrap();
    // The watcher has the payment before the log has.
    for copy in [&watcher, &phone, &laptop] {
        town.sync(copy);
        assert_eq!(closing(&mut town, copy, 100), Ok(1000));
        assert_eq!(copy.history()[1].unix_ms, 101 * DAY_MS);
    }
}

#[test]
fn income_stays_in_its_day_whether_or_not_the_closer_had_collected_or_logged_it() {
    for is_online in [false, true] {
        let (mut town, shop, payer) = scene(1, &[1000]);
        if is_online {
            town.go_online(&shop);
        }
        town.send(&payer, plain(&shop, 5)).unwrap();
        town.world.run_for(Duration::from_secs(2));
        set_clocks(101, 1);
        if !is_online {
            assert_eq!(closing(&mut town, &shop, 100), Err(Incomplete::Behind));
            town.sync(&shop);
        }
        assert_eq!(closing(&mut town, &shop, 100), Ok(1005));
        town.world.run_for(Duration::from_secs(2));
        let watcher = copy(&mut town, Role::Watcher);
        assert_eq!(closing(&mut town, &watcher, 100), Ok(1005));
    }
}

#[test]
fn a_first_desk_keeps_the_days_that_a_watcher_showed_and_closes_them_for_it() {
    set_clocks(100, 12);
    let mut town = Town::new(1, 7, &[(PAYER, 1000)]);
    let (payer, watcher) = (town.create(PAYER), copy(&mut town, Role::Watcher));
    let payer = with_clock(&mut town, &payer, RIGHT);
    town.send(&payer, plain(&watcher, 60)).unwrap();
    town.sync(&watcher);
    let shown = watcher.history();
    set_clocks(135, 0);
    assert_eq!(closing(&mut town, &watcher, 100), Err(Incomplete::Unclosed));
    let desk = copy(&mut town, Role::Desk);
    assert_eq!(closing(&mut town, &desk, 100), Ok(60));
    town.world.run_for(Duration::from_secs(2));
    assert_eq!(closing(&mut town, &watcher, 100), Ok(60));
    assert_eq!(watcher.history(), shown);
}

#[test]
fn a_day_is_closed_only_once_it_has_ended_here_and_at_the_nodes() {
    let (mut town, shop, payer) = scene(1, &[1000]);
    assert_eq!(closing(&mut town, &shop, 100), Err(Incomplete::NotEnded));
    let today = town.world.date().as_secs() * 1000 / DAY_MS;
    set_clocks(today + 400, 0);
    assert_eq!(closing(&mut town, &shop, today), Err(Incomplete::ClockIsAhead));
    assert_eq!(closing(&mut town, &shop, today - 1), Ok(1000));
    set_clocks(today, 9);
    town.send(&shop, plain(&payer, 1)).unwrap();
    assert_eq!(shop.history()[1].unix_ms, WALL_MS.get(), "the fast clock has closed later days");
}

#[test]
#[should_panic(expected = "the fast clock has closed later days")] // Known bug: fast-clock-closes-days-at-level-1
fn a_fast_clock_closes_no_day_early_at_level_1_either() {
    let plan = Plan { seed: 1, nodes: 7, level: Level(1), ..Plan::default() };
    let mut town = Town::of(plan, &[(SHOP, 1000)]);
    let today = town.world.date().as_secs() * 1000 / DAY_MS;
    set_clocks(today, 9);
    let (shop, payee) = (town.create(SHOP), town.create(PAYER));
    let shop = with_clock(&mut town, &shop, RIGHT);
    set_clocks(today + 400, 0);
    town.sync(&shop);
    let statement = closing(&mut town, &shop, today + 30);
    set_clocks(today, 9);
    town.send(&shop, plain(&payee, 1)).unwrap();
    let day = shop.history()[1].unix_ms / DAY_MS;
    assert_eq!(day, today, "the fast clock has closed later days: {statement:?}");
}

#[test]
fn a_period_waits_for_its_unfinished_payment_also_if_that_burns() {
    let (mut town, shop, payer) = scene(1, &[900]);
    let unwritten = drop_requests(&mut town, &shop, |it| matches!(it, Request::Write { .. }));
    let sending = town.start(&shop, named("rent", &payer, 900));
    town.world.run_for(Duration::from_secs(5));
    set_clocks(101, 1);
    assert_eq!(closing(&mut town, &shop, 100), Err(Incomplete::Unfinished));
    assert_eq!(closing(&mut town, &shop, 99), Ok(900));
    crate::hostile::burn_first_coin(&mut town, &payer);
    town.world.lift(unwritten);
    assert_eq!(town.world.finish(sending), Err(SendError::Burnt));
    for copy in [&shop, &copy(&mut town, Role::Seed)] {
        assert_eq!(closing(&mut town, copy, 100), Ok(0));
    }
}

#[test]
fn a_wallet_of_0_7_0_closes_nothing_until_it_is_upgraded_and_keeps_its_dates() {
    let (mut town, shop, payer) = scene(1, &[1000]);
    town.send(&shop, plain(&payer, 1)).unwrap();
    let config = Config { may_have_copies_of_0_7: true, ..by(RIGHT) };
    let [first, second] =
        [(); 2].map(|()| open_with(&mut town, Role::Seed, MemoryStore::new(), config.clone()));
    town.sync(&first);
    town.sync(&second);
    // A payout's fence leaves release 0.7.0 running.
    let rows = crate::payouts::rows([(payer.wallet.address(), 1, String::new())]);
    crate::payouts::book(&mut town, &first, &rows, "wages", thistle_wallet::payout::Aim::Pay)
        .unwrap();
    let history = second.history();
    set_clocks(101, 1);
    assert_eq!(closing(&mut town, &second, 100), Err(Incomplete::NeedsUpgrade));
    town.ask(&first, async |wallet| wallet.upgrade().await).unwrap();
    town.sync(&second);
    assert_eq!(closing(&mut town, &second, 100), Ok(999));
    assert_eq!(second.history(), history);
}
