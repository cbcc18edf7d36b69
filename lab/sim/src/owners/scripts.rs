//! Schedules for the rules of a wallet's fold. Owner 0 pays, and owner 1 is paid.

use std::time::Duration;

use rand::RngExt;
use thistle_money::Amount;
use thistle_protocol::{Message, Request};
use thistle_store::MemoryStore;
use thistle_world::{Filter, Verdict};

use super::{Copy, Order};
use crate::failure::{Checked, require};
use crate::recovery::REPAIR_LIMIT;
use crate::scripts::SCENE;
use crate::trial::Trial;

/// The names of these scripts begin so.
pub const PREFIX: &str = "wallet-";
const ROUNDS: usize = 4;

/// Two copies each believe that they have the turn, and draft from the same books: other orders with the
/// same coin, the same order with other coins, and an order beside its cancel.
pub fn rival_copies(trial: &mut Trial) -> Checked {
    trial.run_for(SCENE)?;
    let (first, second) = (0, trial.owners.copies.len());
    trial.install(0, MemoryStore::new(), true);
    for round in 0..3 * ROUNDS {
        trial.sync_copies([first, second])?;
        let (leader, rival) = if trial.random.random() { (first, second) } else { (second, first) };
        let (wallet, host) =
            (trial.owners.copies[leader].wallet.clone(), trial.owners.copies[leader].host);
        let turn = trial.world.spawn(host, async move { wallet.prepare_id("ahead").await });
        trial.wait_until("unpaid", REPAIR_LIMIT, |_| {
            (!turn.is_finished()).then(|| "no turn".into())
        })?;
        let silence = trial.mute(leader, |request| matches!(request, Request::Accept { .. }));
        let number = trial.order();
        match round % 3 {
            0 => {
                let other = trial.order();
                trial.attempt(other, rival);
            }
            1 => {
                // It takes the coin that the leader has chosen, so the rival pays with another.
                let decoy = trial.order();
                trial.attempt(decoy, leader);
                trial.run_for(Duration::from_millis(20))?;
                trial.attempt(number, rival);
            }
            _ => trial.cancel(number, rival),
        }
        trial.attempt(number, leader);
        trial.run_for(SCENE)?;
        trial.world.lift(silence);
        trial.run_for(SCENE)?;
    }
    trial.finish_payments()
}

/// The payer cannot reach the inbox, and is then lost with its disk.
pub fn lost_teller(trial: &mut Trial) -> Checked {
    trial.run_for(SCENE)?;
    trial.mute(0, |request| matches!(request, Request::Post { .. }));
    let number = trial.order();
    trial.attempt(number, 0);
    trial.run_for(SCENE)?;
    let is_reported = trial.owners.orders[number].attempts.drain(..).any(|it| it.1.is_finished());
    require!("untold", !is_reported, "order {number} ended, and no inbox has its note");
    trial.owners.orders[number].is_sent = true;
    trial.lose_copy(0);
    trial.finish_payments()
}

/// The recipient cannot write its log, and is then lost with its disk.
pub fn lost_collector(trial: &mut Trial) -> Checked {
    trial.run_for(SCENE)?;
    trial.sync_copies([1])?;
    trial.mute(1, |request| matches!(request, Request::Accept { .. }));
    let number = trial.order();
    trial.attempt(number, 0);
    trial.run_for(SCENE)?;
    trial.owners.copies[1].wallet.hurry_archive();
    trial.run_for(SCENE)?;
    trial.lose_copy(1);
    trial.finish_payments()
}

/// The payer's spend is held up, and then all settles are. Meanwhile the recipient must not be told of what it
/// would take for junk, and the payer must not report.
pub fn slow_payer(trial: &mut Trial) -> Checked {
    trial.run_for(SCENE)?;
    let spends = trial.mute(0, |request| matches!(request, Request::Write { .. }));
    let settles = [0, 1].map(|copy| {
        trial.mute(copy, |request| matches!(request, Request::Settle { vouches: Some(_), .. }))
    });
    let number = trial.order();
    trial.attempt(number, 0);
    trial.run_for(SCENE)?;
    trial.sync_copies([1])?;
    trial.world.lift(spends);
    trial.run_for(3 * SCENE)?;
    settles.into_iter().for_each(|filter| trial.world.lift(filter));
    trial.finish_payments()
}

/// A cheat settles only the first of two inputs, and posts the note.
pub fn half_paid(trial: &mut Trial) -> Checked {
    let spends = trial.sign_scripted_merge();
    trial.save_and_settle(&spends[0])?;
    trial.post_scripted_note();
    trial.run_for(SCENE)
}

impl Trial {
    fn order(&mut self) -> usize {
        self.owners.orders.push(Order::new(0, 1, Amount::TOKEN, true));
        self.owners.orders.len() - 1
    }

    fn cancel(&mut self, number: usize, copy: usize) {
        let Copy { host, wallet, .. } = &self.owners.copies[copy];
        let wallet = wallet.clone();
        let cancel =
            self.world.spawn(*host, async move { wallet.cancel(number.to_string()).await });
        self.owners.orders[number].cancel = Some(cancel);
    }

    fn sync_copies<const N: usize>(&mut self, copies: [usize; N]) -> Checked {
        for copy in copies {
            let Copy { host, wallet, .. } = &self.owners.copies[copy];
            let wallet = wallet.clone();
            let sync = self.world.spawn(*host, async move { wallet.sync().await });
            let flaw =
                |_: &mut Self| (!sync.is_finished()).then(|| format!("copy {copy} is syncing"));
            self.wait_until("unpaid", REPAIR_LIMIT, flaw)?;
        }
        Ok(())
    }

    fn mute(&mut self, copy: usize, is_lost: fn(&Request) -> bool) -> Filter {
        let host = self.owners.copies[copy].host;
        self.world.filter(move |envelope| match &envelope.message {
            Message::Request { body, .. } if envelope.from == host && is_lost(body.inner()) => {
                Verdict::Drop
            }
            _ => Verdict::Pass,
        })
    }

    /// Its owner starts again from the seed words.
    fn lose_copy(&mut self, copy: usize) {
        let Copy { owner, host, wallet, .. } = &self.owners.copies[copy];
        let owner = *owner;
        wallet.close();
        self.world.crash(*host);
        self.install(owner, MemoryStore::new(), true);
        self.owners.copies.swap_remove(copy);
    }
}
