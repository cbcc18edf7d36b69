//! The thread that cues the wallets as the trace says, and keeps the score from what they tell.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    sync::{atomic::Ordering, mpsc::Receiver},
    time::Duration,
};

use anyhow::{Result, ensure};
use thistle_history::Event;
use thistle_money::{Input, OneTimeKey, Origin};
use thistle_protocol::{Time, position_of};
use thistle_runtime::now;
use thistle_wallet::MAX_RECIPIENTS;

use super::{
    cheat,
    game::{Game, LEAD},
    report::{Frozen, seconds},
    score::total,
    witness::Errand,
};
use crate::wallets::{Cue, Encoded, Label, Memo, Tidings};

/// A wallet stays online this long after its last payment, to tidy up as it would for a person.
pub const LINGER: Duration = Duration::from_secs(3);
/// Cues go out well ahead of their times, so the conductor need not be punctual.
const TICK: Duration = Duration::from_millis(2);

struct Conductor<'a> {
    game: &'a Game,
    opened: HashSet<u32>,
    /// The payments that wait for each payment.
    followers: HashMap<usize, Vec<usize>>,
    /// How many payments and double spends have been prepared.
    payments: usize,
    double_spends: usize,
    /// Double spends that wait for money in their wallets, and those whose coins are being paid.
    unfunded: Vec<usize>,
    funding: BTreeMap<usize, Time>,
    /// Whether groups have stayed beyond the premise.
    ends_stalled: Option<bool>,
}

/// Runs until every thread of wallets has ended.
pub fn conduct(game: &Game, opened: HashSet<u32>, tidings: &Receiver<Tidings>) -> Result<()> {
    let mut followers: HashMap<usize, Vec<usize>> = HashMap::new();
    for (index, payment) in game.trace.payments.iter().enumerate() {
        payment.after.into_iter().for_each(|first| followers.entry(first).or_default().push(index));
    }
    let mut conductor = Conductor {
        game,
        opened,
        followers,
        payments: 0,
        double_spends: 0,
        unfunded: Vec::new(),
        funding: BTreeMap::new(),
        ends_stalled: None,
    };
    let mut running = BTreeSet::from_iter(0..game.troupe.threads());
    while !running.is_empty() {
        ensure!(
            !game.limit.left_for_checks().is_zero(),
            "the threads {running:?} did not end in time"
        );
        conductor.look_ahead();
        match tidings.recv_timeout(TICK) {
            Ok(Tidings::Ended(thread, ending)) => {
                if let (true, Err(cause)) = (running.remove(&thread), ending) {
                    game.failures.add(format!("thread {thread} of wallets was lost: {cause}"));
                    game.score().lost_threads.insert(thread);
                }
            }
            Ok(news) => conductor.hear(news),
            Err(_) => {}
        }
    }
    Ok(())
}

impl Conductor<'_> {
    fn open(&mut self, wallet: u32) {
        let game = self.game;
        if self.opened.insert(wallet) {
            game.cue(wallet, game.cast[&wallet].opening(wallet, &game.fleet));
        }
    }

    fn cue(&mut self, wallet: u32, cue: Cue) {
        self.open(wallet);
        self.game.cue(wallet, cue);
    }

    fn ends_stalled(&mut self) -> bool {
        *self.ends_stalled.get_or_insert_with(|| self.game.fleet.has_stalled_groups())
    }

    fn arrive_now(&mut self, wallet: u32) {
        self.cue(wallet, Cue::Arrive { wallet, at_us: 0, cold_seeds: None });
    }

    fn depart(&mut self, wallet: u32, at: Time) {
        self.cue(wallet, Cue::Depart { wallet, at_us: at.0 });
    }

    fn look_ahead(&mut self) {
        let game = self.game;
        if !game.is_cut_short() {
            self.prepare();
        }
        self.fund_double_spends();
        let mut score = game.score();
        score.count_due(now());
        let has_more = self.payments < score.payments.len();
        let is_full = score.due.saturating_sub(score.finished) > game.backlog_limit;
        if has_more && (is_full || game.limit.has_passed()) {
            let cause = if is_full { "the backlog" } else { "the run" };
            let (dropped, at) = (score.payments.len() - self.payments, now() - game.start);
            score.payments.truncate(self.payments);
            game.is_cut_short.store(true, Ordering::SeqCst);
            (self.double_spends..game.trace.double_spends.len()).for_each(|_| game.end_probe());
            game.note(format!(
                "{cause} passed its limit at {at:.1?}, so the last {dropped} payments were not offered"
            ));
        }
    }

    /// Sends the cues for all that falls due soon.
    fn prepare(&mut self) {
        let (game, horizon) = (self.game, now() + LEAD);
        while let Some(payment) =
            game.trace.payments.get(self.payments).filter(|it| game.start + it.at <= horizon)
        {
            let is_expected = !payment.cold && payment.claim_after.is_zero();
            for &(wallet, _) in &payment.to {
                if is_expected {
                    self.arrive_now(wallet);
                } else {
                    self.open(wallet);
                }
            }
            payment.to.chunks(MAX_RECIPIENTS).for_each(|_| self.arrive_now(payment.from));
            if game.trace.has_phones {
                // A closed phone delivers no note, so the payer stays until the payment is final.
                self.arrive_now(payment.from);
            }
            let released =
                payment.after.map_or(Some(Time(0)), |first| game.score().payments[first].finished);
            released.into_iter().for_each(|released| self.release(self.payments, released));
            self.payments += 1;
        }
        while let Some(cheat) = game
            .trace
            .double_spends
            .get(self.double_spends)
            .filter(|it| game.start + it.at <= horizon)
        {
            for wallet in [cheat.from, cheat.to[0].0, cheat.to[1].0] {
                self.arrive_now(wallet);
                self.depart(wallet, game.start + cheat.at + cheat.gap + cheat::CLAIM_TIME);
            }
            self.unfunded.push(self.double_spends);
            self.double_spends += 1;
        }
    }

    fn release(&mut self, index: usize, released: Time) {
        let (game, payment) = (self.game, &self.game.trace.payments[index]);
        let due = (game.start + payment.at).max(released);
        game.score().schedule(&game.trace, index, due);
        game.score().payments[index].cued_late = now() - due;
        let claim_us =
            if payment.claim_after.is_zero() { 0 } else { (due + payment.claim_after).0 };
        if payment.cold || claim_us > 0 {
            let cold_seeds = payment.cold.then(|| game.seeds().clone());
            for &(wallet, _) in &payment.to {
                self.cue(
                    wallet,
                    Cue::Arrive {
                        wallet,
                        at_us: claim_us.max(due.0),
                        cold_seeds: cold_seeds.clone(),
                    },
                );
            }
        }
        let (wallet, memo) = (payment.from, Memo { label: Label::Payment(index), claim_us });
        for transfers in payment.to.chunks(MAX_RECIPIENTS) {
            game.score().begin_send(wallet, total(transfers));
            let to =
                transfers.iter().map(|&(to, amount)| (Encoded(game.address(to)), amount)).collect();
            self.cue(wallet, Cue::Pay { wallet, at_us: due.0, memo, to });
        }
    }

    fn fund_double_spends(&mut self) {
        let game = self.game;
        let skip = |index: usize, cause: &str| {
            game.note(format!(
                "double spend {} was skipped: {cause}",
                game.trace.double_spends[index].id
            ));
            game.end_probe();
        };
        for index in std::mem::take(&mut self.unfunded) {
            let cheat = &game.trace.double_spends[index];
            let (wallet, amount) = (cheat.from, cheat.to[0].1.max(cheat.to[1].1));
            if game.score().free_funds(&game.trace, wallet) >= amount {
                game.score().begin_send(wallet, amount);
                self.funding.insert(index, now() + game.patience.min(cheat::FUNDING_LIMIT));
                self.cue(
                    wallet,
                    Cue::Fund {
                        wallet,
                        index,
                        key: OneTimeKey(cheat::secret(index).public()),
                        amount,
                    },
                );
            } else if now() > game.start + cheat.at + cheat::CLAIM_TIME {
                skip(index, "its wallet lacks the money");
            } else {
                self.unfunded.push(index);
            }
        }
        let is_over = game.trace.provider.is_some()
            && game.is_ending.load(Ordering::SeqCst)
            && self.ends_stalled();
        self.funding
            .extract_if(.., |_, deadline| is_over || now() > *deadline)
            .for_each(|(index, _)| skip(index, "its coin was not saved in time"));
    }

    fn hear(&mut self, tidings: Tidings) {
        let game = self.game;
        match tidings {
            Tidings::Paid { wallet, at_us, index, amount, tx, lead, milestones } => {
                game.score().payments[index].milestones = milestones;
                game.score().end_send(wallet, amount, Label::Payment(index), Time(at_us));
                self.depart(wallet, Time(at_us) + LINGER);
                if game.trace.payments[index].cold {
                    game.send_errand(Errand::Verify { tx, lead: lead.0 });
                }
            }
            Tidings::Stuck(index, standing) => {
                game.score().payments[index].standing = Some(standing.into())
            }
            Tidings::Funded { wallet, index, coin } => self.funded(wallet, index, *coin.0),
            Tidings::Credit { wallet, at_us, latest_us, label, key, amount } => {
                game.fleet.record(Event::Credit { at_us: latest_us, wallet, key: key.0, amount });
                game.score().credits.push((key, wallet));
                if let Label::Payment(index) = label {
                    let progress = &mut game.score().payments[index];
                    progress.coins.push(key);
                    progress.heard_late = now() - Time(at_us);
                }
                self.credit(label, (wallet, amount), Time(at_us));
            }
            Tidings::Balance { wallet, spendable, pending, frozen, has_synced, coins } => {
                let mut score = game.score();
                let event = score.balance_event(&game.trace, wallet, spendable, pending);
                score.wallets_checked += 1;
                if frozen > 0 {
                    let frozen = Frozen {
                        wallet,
                        amount: frozen,
                        at_s: seconds(game.start, now()),
                        has_synced,
                        is_excused: false,
                        coins,
                    };
                    score.frozen_balances.push((event, frozen));
                } else {
                    game.fleet.record(event);
                }
            }
            Tidings::Unreadable(key) if game.fleet.is_stalled(position_of(&key.address())) => {
                game.note("a spend in a stalled group could not be read back".to_owned());
            }
            Tidings::Unreadable(key) => {
                game.fleet.record(Event::Unreadable { at_us: now().0, key: key.0 })
            }
            Tidings::Checked { listed, wallets_synced, spends_reread } => {
                let mut score = game.score();
                score.listed.extend([listed]);
                score.wallets_synced += wallets_synced;
                score.spends_reread += spends_reread;
            }
            Tidings::Used(thread, usage) => {
                game.wallet_usage().entry(thread).or_default().push(usage)
            }
            Tidings::PutAway => game.score().threads_put_away += 1,
            Tidings::Remark(text) => game.note(text),
            Tidings::PaidThemselves(..) | Tidings::Ended(..) => {}
        }
    }

    fn funded(&mut self, wallet: u32, index: usize, coin: (Input, Origin)) {
        self.game.score().end_send(wallet, coin.0.amount.0, Label::DoubleSpend(index), now());
        if self.funding.remove(&index).is_some() {
            cheat::stage(self.game, index, coin);
        }
    }

    fn credit(&mut self, label: Label, (wallet, amount): (u32, u64), at: Time) {
        let game = self.game;
        let is_final = game.score().credit(&game.trace, label, (wallet, amount), at);
        let Label::Payment(index) = label else { return };
        // Followers that are not yet prepared find their payment final when they are.
        for follower in self.followers.get(&index).filter(|_| is_final).cloned().unwrap_or_default()
        {
            if follower < self.payments {
                self.release(follower, at);
            }
        }
        self.depart(wallet, at + LINGER);
        if is_final && game.trace.has_phones {
            self.depart(game.trace.payments[index].from, at);
        }
        if game.trace.payments[index].cold {
            self.cue(wallet, Cue::Warm { wallet });
        }
    }
}
