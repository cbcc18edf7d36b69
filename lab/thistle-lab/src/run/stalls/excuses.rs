//! What the cells that are stalled now can hold up. They excuse nothing else.

use std::collections::{HashMap, HashSet};

use rayon::prelude::*;
use thistle_crypto::PublicKey;
use thistle_fleet::Shelves;
use thistle_money::{Address, OneTimeKey};
use thistle_protocol::position_of;

use crate::run::{
    bystanders::{Parents, ancestors},
    game::Game,
    score::Score,
};

/// The wallets that a stalled cell can hold up, by what it keeps of theirs.
#[derive(Default)]
pub struct Excuses {
    /// A coin that is unspent or on its way, or what that needs.
    coins: HashSet<u32>,
    /// Two of the log's three homes.
    logs: HashSet<u32>,
    /// Either inbox, since a note stays where it was posted.
    inboxes: HashSet<u32>,
}

impl Excuses {
    /// Judges the coins of all wallets, and the records of those with an unfinished payment.
    pub fn of(game: &Game) -> Self {
        let cells = game.fleet.stalled_cells();
        if cells.is_empty() {
            return Self::default();
        }
        let cells = Shelves::from_iter(cells.into_iter().map(|cell| (cell, ())));
        let hold = |address: &Address| cells.at(position_of(address)).next().is_some();
        let (parties, mut owners) = {
            let score = game.score();
            let payments = score.unfinished().map(|index| &game.trace.payments[index]);
            let parties = payments.flat_map(|it| it.to.iter().map(|to| to.0).chain([it.from]));
            let credits = score.credits.iter().map(|(key, wallet)| (key.0, *wallet));
            (HashSet::<u32>::from_iter(parties), HashMap::from_iter(credits))
        };
        let coins = if game.saved.keeps_parents() {
            let genesis = (game.cast.iter()).filter_map(|(wallet, it)| {
                Some((it.genesis_coin.as_ref()?.input().key.0, *wallet))
            });
            owners.extend(genesis);
            let is_stalled = |key: &PublicKey| hold(&Address::of(key));
            holders(&game.saved.parents(), &game.saved.keys(), owners, is_stalled)
        } else {
            game.note("the run follows no coins, so any may lie in a stalled cell".to_owned());
            game.cast.keys().copied().collect()
        };
        let has_lost_log = |wallet: &u32| game.homes(*wallet).into_iter().filter(hold).count() > 1;
        let has_lost_inbox = |wallet: &u32| game.inboxes(*wallet).iter().any(hold);
        let logs = parties.par_iter().copied().filter(has_lost_log).collect();
        let inboxes = parties.par_iter().copied().filter(has_lost_inbox).collect();
        Self { coins, logs, inboxes }
    }

    pub fn cover_frozen_coins(&self, wallet: u32) -> bool {
        self.coins.contains(&wallet)
    }

    /// Whether the payment with that index is unfinished, and can be waiting for a stalled cell.
    pub fn cover(&self, game: &Game, score: &Score, index: usize) -> bool {
        let progress = &score.payments[index];
        let recipients = progress.awaited.iter().map(|(wallet, _)| *wallet);
        progress.finished.is_none() && self.cover_wait(game.trace.payments[index].from, recipients)
    }

    fn cover_wait(&self, payer: u32, mut recipients: impl Iterator<Item = u32>) -> bool {
        self.coins.contains(&payer)
            || self.logs.contains(&payer)
            || recipients.any(|it| self.logs.contains(&it) || self.inboxes.contains(&it))
    }
}

/// The wallets that have an unspent key which is stalled, or has a stalled parent or grandparent. An
/// output is its payer's until `owners` gives it to another, so it may be change or a payment on its way.
fn holders(
    parents: &Parents,
    spent: &[OneTimeKey],
    mut owners: HashMap<PublicKey, u32>,
    is_stalled: impl Fn(&PublicKey) -> bool + Sync,
) -> HashSet<u32> {
    let keys = parents.par_iter().map(|(key, _)| key).chain(owners.par_iter().map(|(key, _)| key));
    let is_held =
        |key: &PublicKey| is_stalled(key) || ancestors(vec![*key], parents).iter().any(&is_stalled);
    let mut held: HashSet<PublicKey> = keys.copied().filter(is_held).collect();
    spent.iter().for_each(|key| _ = held.remove(&key.0));
    let owner = |mut key: PublicKey| {
        let mut line = Vec::new();
        while !owners.contains_key(&key) {
            line.push(key);
            key = *parents.get(&key)?.first()?;
        }
        // A busy payer's change has a long line, which is walked only once.
        let wallet = owners[&key];
        owners.extend(line.into_iter().map(|key| (key, wallet)));
        Some(wallet)
    };
    held.into_iter().filter_map(owner).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn key(number: u8) -> PublicKey {
        PublicKey([number; 32])
    }

    #[test]
    fn a_stalled_key_excuses_only_the_wallets_whose_unspent_coins_need_it() {
        // Wallet 0 turns its coin 1 into 2, 3 and 4 in turn. Coin 3 also pays 5 to wallet 1, which has
        // been credited, and 6, which is on its way. Wallet 2 has not touched its coin 7.
        let lines = [(2, 1), (3, 2), (4, 3), (5, 3), (6, 3)];
        let parents = Parents::from_iter(lines.map(|(coin, input)| (key(coin), vec![key(input)])));
        let owners = HashMap::from([(key(1), 0), (key(5), 1), (key(7), 2)]);
        let spent = [1, 2, 3].map(|it| OneTimeKey(key(it)));
        let held_by = |stalled: u8| {
            let found = holders(&parents, &spent, owners.clone(), |it| *it == key(stalled));
            let mut wallets = Vec::from_iter(found);
            wallets.sort_unstable();
            wallets
        };
        let expected: [&[u32]; 8] = [&[], &[0, 1], &[0, 1], &[0], &[1], &[0], &[2], &[]];
        assert_eq!([1, 2, 3, 4, 5, 6, 7, 8].map(held_by), expected);
    }

    #[test]
    fn a_payment_needs_neither_its_payers_inbox_nor_its_recipients_coins() {
        let excuses = Excuses { coins: [1].into(), logs: [2].into(), inboxes: [3].into() };
        let cover = |payer, recipient| excuses.cover_wait(payer, [recipient].into_iter());
        assert_eq!([0, 1, 2, 3].map(|payer| cover(payer, 0)), [false, true, true, false]);
        assert_eq!([0, 1, 2, 3].map(|recipient| cover(0, recipient)), [false, false, true, true]);
    }
}
