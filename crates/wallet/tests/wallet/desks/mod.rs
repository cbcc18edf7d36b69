//! Desks, which cannot spend and pay what a signer has signed.

mod faults;
mod moving;
mod rescues;
mod stalls;
mod storm;
mod thieves;
mod trips;

use thistle_books::payout::{Batch, key_of};
use thistle_books::{Built, Keyring, Order, Plan};
use thistle_client::Task;
use thistle_crypto::{Signature, hash};
use thistle_money::{Amount, Coin, MAX_INPUTS, Signed, Steering, WalletAddress};
use thistle_store::MemoryStore;
use thistle_wallet::payout::{Aim, Name, Row};
use thistle_wallet::{
    Clock, Config, DeskKey, Kind, Payment, SubmitError, Submitted, Wallet, address_of,
};

use crate::payouts::{book, rows};
use crate::town::{Holder, Town, named, seed};

const COLD: u32 = 1;
const MARCH: &str = "2027-03";

/// What comes back from the signer.
pub type File = Vec<(Plan, Vec<Signature>)>;

fn keys(town: &Town, name: u32) -> Keyring {
    Keyring::of_seed(&seed(name), town.world.network().id())
}

pub fn open_desk(town: &mut Town, name: u32, disk: MemoryStore) -> Holder {
    let (id, key) = (town.world.add_client(), DeskKey::new(&seed(name), town.world.network().id()));
    let clock = Clock::Simulated { unix_ms_at_open: town.world.now().as_millis() as u64 };
    let config = Config { clock, restoring: true, ..Config::default() };
    let wallet = Wallet::open_desk(town.world.client(id), Box::new(disk.clone()), &key, config);
    Holder { id, name, wallet: wallet.unwrap(), disk }
}

pub fn new_desk(town: &mut Town, name: u32) -> Holder {
    let desk = open_desk(town, name, MemoryStore::new());
    town.sync(&desk);
    desk
}

/// The first outputs of genesis.
fn grants(town: &Town, count: usize) -> Vec<Coin> {
    grants_of(town, COLD, 0..count as u32)
}

fn grants_of(town: &Town, name: u32, outputs: std::ops::Range<u32>) -> Vec<Coin> {
    let coin = |index| {
        let (input, origin) = town.world.genesis().output(index).unwrap();
        keys(town, name).view.own_coin(input, origin).unwrap()
    };
    outputs.map(coin).collect()
}

/// A wallet with these coins whose seed has never been online, its desk, and a shop.
fn scene(world_seed: u64, units: &[u64]) -> (Town, Vec<Coin>, Holder, Holder) {
    scene_on(world_seed, 7, units)
}

fn scene_on(world_seed: u64, nodes: usize, units: &[u64]) -> (Town, Vec<Coin>, Holder, Holder) {
    let mut town =
        Town::new(world_seed, nodes, &Vec::from_iter(units.iter().map(|it| (COLD, *it))));
    let (coins, desk) =
        (grants(&town, units.len()), open_desk(&mut town, COLD, MemoryStore::new()));
    coins.iter().for_each(|coin| desk.wallet.import_coin(coin.clone()).unwrap());
    town.sync(&desk);
    let shop = town.create(2);
    (town, coins, desk, shop)
}

/// Merges the coins, splits one off for each order if those are several, and pays the orders. Also gives the change.
fn sign(town: &Town, coins: &[Coin], orders: Vec<Order>) -> (File, Vec<Coin>) {
    sign_as(town, COLD, coins, orders)
}

fn sign_as(town: &Town, name: u32, coins: &[Coin], orders: Vec<Order>) -> (File, Vec<Coin>) {
    let (keys, mut file) = (keys(town, name), File::new());
    let mut add = |coins: &[Coin], orders: Vec<Order>, mut change: Vec<u64>| {
        let paid = orders.iter().map(Order::total).chain(change.iter().copied()).sum::<u64>();
        change.push(coins.iter().map(|it| it.input.amount.0).sum::<u64>() - paid);
        let plan = Plan {
            entropy: hash("entropy", &(coins, &orders)),
            unix_ms: 1,
            inputs: coins.iter().map(|it| it.input).collect(),
            orders,
            change: change.into_iter().filter(|it| *it > 0).map(Amount).collect(),
            steering: Steering::default(),
        };
        let built = Built::new(plan, coins, &keys).unwrap();
        let secrets = coins.iter().map(|coin| keys.spending().unwrap().secret(coin));
        let signatures = secrets.map(|it| Signed::new(keys.network, built.id(), &it).signature);
        file.push((built.plan.clone(), signatures.collect()));
        built.change
    };
    let mut coins = coins.to_vec();
    while coins.len() > 1 {
        coins = coins.chunks(MAX_INPUTS).flat_map(|it| add(it, vec![], vec![])).collect();
    }
    if orders.len() > 1 {
        coins = add(&coins, vec![], orders.iter().map(Order::total).collect());
    }
    let mut change = coins.split_off(orders.len());
    for (coin, order) in coins.into_iter().zip(orders) {
        change.extend(add(&[coin], vec![order], vec![]));
    }
    (file, change)
}

fn order(town: &Town, payment: &Payment) -> Order {
    Order::new(payment, town.world.network().id()).unwrap()
}

fn sign_payment(town: &Town, coins: &[Coin], id: &str, to: &Holder, units: u64) -> File {
    sign(town, coins, vec![order(town, &named(id, to, units))]).0
}

/// Rows of one unit each, the first of each batch to the shop.
fn payroll(town: &Town, shop: &Holder, count: u32) -> Vec<Row> {
    let network = town.world.network().id();
    let staff = Vec::from_iter((10..210).map(|name| address_of(&seed(name), network)));
    let payee = |at: u32| -> WalletAddress {
        if at.is_multiple_of(500) {
            shop.wallet.address()
        } else {
            staff[at as usize % staff.len()]
        }
    };
    rows((0..count).map(|at| (payee(at), 1, at.to_string())))
}

/// Books a new payout at the desk, and has its batches signed.
fn sign_payout(town: &mut Town, desk: &Holder, coins: &[Coin], rows: &[Row]) -> File {
    book(town, desk, rows, MARCH, Aim::Pay).unwrap();
    let items = (0..).zip(rows.iter().map(|row| row.amount.0));
    let batches = Batch::cut(key_of(&Name::new(MARCH).unwrap()), 1, items);
    desk.wallet.flush().unwrap();
    let books =
        thistle_books::Books::open(Box::new(desk.disk.snapshot()), &keys(town, desk.name), false);
    let order = |(batch, _): (Batch, u64)| Order {
        id: Some(batch.to_string()),
        lines: books.as_ref().unwrap().lines_of(&batch).unwrap(),
    };
    sign_as(town, desk.name, coins, batches.into_iter().map(order).collect()).0
}

/// One `submit` command. It also says whether all was paid.
fn start(
    town: &mut Town,
    desk: &Holder,
    file: &File,
) -> Task<Result<(Submitted, bool), SubmitError>> {
    let (wallet, file) = (desk.wallet.clone(), file.clone());
    town.world.spawn(desk.id, async move {
        let submitted = wallet.submit(file, &Default::default()).await?;
        let is_paid = wallet.await_transactions(&submitted.transactions).await?;
        wallet.archive().await?;
        Ok((submitted, is_paid))
    })
}

/// Returns whether it was a repeat.
fn submit(town: &mut Town, desk: &Holder, file: &File) -> Result<bool, SubmitError> {
    let task = start(town, desk, file);
    let (submitted, is_paid) = town.world.finish(task)?;
    assert!(is_paid);
    Ok(submitted.is_repeat)
}

fn count_sent(copy: &Holder) -> usize {
    copy.history().iter().filter(|it| matches!(it.kind, Kind::Sent { .. })).count()
}

fn takings(town: &mut Town, shop: &Holder) -> Vec<String> {
    town.sync(shop);
    shop.received()
}
