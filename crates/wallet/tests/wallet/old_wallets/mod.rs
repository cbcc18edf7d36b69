//! Wallets that releases 0.1.0 to 0.4.0 left.

mod earlier;
mod gaps;
mod intents;
mod invoices;
mod joins;
mod keys;
mod nameless_batches;
mod notes;
mod pages;
mod payouts;
mod repeats;
mod unpaid_notes;

use thistle_money::{Amount, Coin};
use thistle_wallet::{Kind, Payment};

use crate::town::{Holder, OLD, Town};
use earlier::Earlier;

const ALICE: u32 = OLD + 1;

/// Alice has coins of 600 and 400 from genesis, and Bob is a new wallet.
fn scene(world_seed: u64, nodes: usize) -> (Town, Earlier, [Coin; 2], Holder) {
    let mut town = Town::new(world_seed, nodes, &[(ALICE, 600), (ALICE, 400), (2, 100)]);
    let (alice, bob) = (Earlier::new(&mut town, ALICE), town.create(2));
    let coins = [0, 1].map(|index| alice.grant(&town, index));
    (town, alice, coins, bob)
}

/// What Bob has been paid, by memo.
fn takings(town: &mut Town, bob: &Holder) -> Vec<String> {
    town.sync(bob);
    bob.received().into_iter().filter(|memo| !memo.is_empty()).collect()
}

/// The amount and the id of each payment out.
fn spendings(copy: &Holder) -> Vec<(u64, Option<String>)> {
    let sent = copy.history().into_iter().filter_map(|entry| match entry.kind {
        Kind::Sent { id, .. } => Some((entry.amount.0, id)),
        _ => None,
    });
    sent.collect()
}

fn pay_one(town: &mut Town, copy: &Holder, bob: &Holder) {
    town.send(copy, Payment::to(bob.wallet.address(), Amount(1))).unwrap();
}
