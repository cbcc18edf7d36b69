//! The pieces that workloads are made of.

use std::{collections::BTreeMap, ops::Range};

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use thistle_history::FaultKind;

use super::{FloodKind, Id, Line, Transfer, format::Unknown};

const TOKEN: u64 = 1_000_000;
/// So many shops and busy payers serve a town. A larger crowd has as many again for each further town.
const SHOPS: u32 = 10;
const BUSY_PAYERS: u32 = 5;
const CHAIN_WALLETS: u32 = 50;
const CHEATS: u32 = 20;
/// The fewest wallets that leave some ordinary people.
pub const MIN_WALLETS: u32 = 100;
/// No payment is so large, and no wallet so busy, that it could run out of money.
const BALANCE: u64 = 1_000_000 * TOKEN;
const BUSY_BALANCE: u64 = 10_000_000_000 * TOKEN;

/// Builds a trace.
pub struct Generator {
    random: ChaCha8Rng,
    wallets: u32,
    /// The first wallets are shops, the next are busy payers, then come those kept for chains and
    /// cheats, and the rest are ordinary people.
    shops: u32,
    busy_payers: u32,
    /// How long the load lasts.
    pub length_ms: u64,
    has_phones: bool,
    lines: Vec<(u64, Line)>,
    next_id: i64,
}

impl Generator {
    /// An empty trace.
    pub fn new(seed: u64, wallets: u32, towns: u32, seconds: u64) -> Self {
        let random = ChaCha8Rng::seed_from_u64(seed);
        let (shops, busy_payers, length_ms) = (SHOPS * towns, BUSY_PAYERS * towns, seconds * 1000);
        Self {
            random,
            wallets,
            shops,
            busy_payers,
            length_ms,
            has_phones: false,
            lines: Vec::new(),
            next_id: 0,
        }
    }

    /// The setup line, and then all others in order of time.
    pub fn finish(mut self) -> impl Iterator<Item = Line> {
        let busy = (self.shops..self.shops + self.busy_payers)
            .map(|wallet| (wallet.to_string(), BUSY_BALANCE));
        let chain =
            (1..CHAIN_WALLETS).map(|link| ((self.shops + self.busy_payers + link).to_string(), 0));
        let balances = Some(busy.chain(chain).collect::<BTreeMap<_, _>>());
        let setup = Line::Setup {
            wallets: self.wallets,
            balance: BALANCE,
            balances,
            phones: self.has_phones.then_some(true),
            unknown: Unknown::new(),
        };
        self.lines.sort_by_key(|(at_ms, _)| *at_ms);
        std::iter::once(setup).chain(self.lines.into_iter().map(|(_, line)| line))
    }

    /// Everyday traffic with Poisson arrivals: 55% goes to a few shops, the first of which takes the
    /// most, and 15% comes from a few busy payers. Of the payments to people, 5% find them offline,
    /// and `cold_share` find them without caches.
    pub fn market(&mut self, per_second: f64, from_ms: u64, until_ms: u64, cold_share: f64) {
        self.stream(per_second, from_ms..until_ms, cold_share, |it| {
            match it.random.random_range(0..100) {
                0..55 => (it.person(), it.skewed(it.shops)),
                55..70 => (it.shops + it.skewed(it.busy_payers), it.person()),
                70..72 => (it.skewed(it.shops), it.person()),
                _ => (it.person(), it.person()),
            }
        });
    }

    /// The same during a sale: the first shop takes 30% of all payments, and the first busy payer makes 5%.
    pub fn sale(&mut self, per_second: f64, span_ms: Range<u64>, cold_share: f64) {
        let first_of = |count: u32| 2_f64.log(f64::from(count + 1));
        let (shop, payer) = (0.55 * first_of(self.shops), 0.15 * first_of(self.busy_payers));
        let rest = (0.65 / (1.0 - shop - payer)).min(0.70 / (1.0 - shop));
        let to_shop = 0.30 - rest * shop;
        let from_payer = (0.05 - rest * payer).max(0.0);
        self.market(per_second * rest, span_ms.start, span_ms.end, cold_share);
        self.stream(per_second * to_shop, span_ms.clone(), cold_share, |it| (it.person(), 0));
        self.stream(per_second * from_payer, span_ms, cold_share, |it| (it.shops, it.person()));
    }

    fn stream(
        &mut self,
        per_second: f64,
        span_ms: Range<u64>,
        cold_share: f64,
        parties: impl Fn(&mut Self) -> (u32, u32),
    ) {
        let mut clock_ms = span_ms.start as f64;
        loop {
            clock_ms += self.gap_ms(per_second);
            if clock_ms >= span_ms.end as f64 {
                return;
            }
            let (from, to) = parties(self);
            let amount = self.amount();
            let to_person = to >= self.first_person();
            let offline_ms = (to_person && self.random.random_bool(0.05))
                .then(|| self.random.random_range(500..3000));
            let cold = to_person && self.random.random_bool(cold_share);
            self.pay(clock_ms as u64, from, vec![(to, amount)], None, offline_ms, cold);
        }
    }

    /// Poisson arrivals, each between two phones that take part in no other. The amount needs both of the
    /// payer's coins and leaves change. There are as many wallets as that takes.
    pub fn phones(&mut self, per_second: f64) {
        self.has_phones = true;
        let (mut clock_ms, mut payer) = (self.gap_ms(per_second), self.first_person());
        while clock_ms < self.length_ms as f64 {
            let amount = self.random.random_range(BALANCE * 6 / 10..BALANCE * 9 / 10);
            self.pay(clock_ms as u64, payer, vec![(payer + 1, amount)], None, None, false);
            clock_ms += self.gap_ms(per_second);
            payer += 2;
        }
        self.wallets = self.wallets.max(payer);
    }

    /// The time until the next of Poisson arrivals.
    fn gap_ms(&mut self, per_second: f64) -> f64 {
        -(1.0 - self.random.random::<f64>()).ln() * 1000.0 / per_second
    }

    /// A busy payer pays `width` people at once, every `period_ms`.
    pub fn payouts(&mut self, width: usize, period_ms: u64) {
        self.every(period_ms).for_each(|at_ms| self.payout(at_ms, width, None));
    }

    /// The least busy of the busy payers pays `width` people at once.
    pub fn payday(&mut self, at_ms: u64, width: usize) {
        self.payout(at_ms, width, Some(self.busy_payers - 1));
    }

    fn payout(&mut self, at_ms: u64, width: usize, payer: Option<u32>) {
        let to = (0..width).map(|_| (self.person(), self.amount())).collect();
        let from = self.shops + payer.unwrap_or_else(|| self.skewed(self.busy_payers));
        self.pay(at_ms, from, to, None, None, false);
    }

    /// One sum goes round a ring of otherwise empty wallets, so that each payment spends the last.
    /// Every hundredth recipient is cold.
    pub fn chain(&mut self, links: u64) {
        let first = self.shops + self.busy_payers;
        let wallet = |link: u64| first + (link % u64::from(CHAIN_WALLETS)) as u32;
        let mut previous = None;
        for link in 0..links {
            let to = vec![(wallet(link + 1), BALANCE)];
            previous = Some(self.pay(
                link * self.length_ms / links,
                wallet(link),
                to,
                previous,
                None,
                link % 100 == 0,
            ));
        }
    }

    /// A double spend every `period_ms`, with gaps from a dead heat to a late burn.
    pub fn double_spends(&mut self, period_ms: u64) {
        for at_ms in self.every(period_ms) {
            let from = self.first_person() - 1 - self.random.random_range(0..CHEATS);
            let to = [(self.person(), self.amount()), (self.skewed(self.shops), self.amount())];
            let gap_ms =
                Some([0_u64, 0, 1, 5, 40, 200, 1500][self.random.random_range(0..7)].into());
            let id = self.id();
            let line = Line::DoubleSpend {
                id,
                at_ms: at_ms.into(),
                from,
                to,
                gap_ms,
                unknown: Unknown::new(),
            };
            self.lines.push((at_ms, line));
        }
    }

    /// A fault, `percent` of the way through the load.
    pub fn fault(&mut self, percent: u64, kind: FaultKind, fraction: f64) {
        self.fault_at(self.length_ms * percent / 100, kind, fraction);
    }

    /// A fault and its undoing, each so many percent of the way through the load.
    pub fn outage(&mut self, percents: [u64; 2], kind: FaultKind, fraction: f64) {
        self.fault(percents[0], kind, fraction);
        self.fault(percents[1], kind.undone_by().expect("an outage can be undone"), 0.0);
    }

    /// A fault at a given time.
    pub fn fault_at(&mut self, at_ms: u64, kind: FaultKind, fraction: f64) {
        let fraction = (!kind.is_undoing()).then_some(fraction);
        self.strike(at_ms, kind, fraction, None);
    }

    /// Kills all nodes of one machine, and restarts them later.
    pub fn lose_machine(&mut self, at_ms: u64, until_ms: u64) {
        self.strike(at_ms, FaultKind::Kill, None, Some(1));
        self.strike(until_ms, FaultKind::Restart, None, None);
    }

    /// Destroys one machine, `percent` of the way through the load.
    pub fn destroy_machine(&mut self, percent: u64) {
        self.destroy_machines_at(self.length_ms * percent / 100, 1);
    }

    /// Destroys so many machines at a given time.
    pub fn destroy_machines_at(&mut self, at_ms: u64, machines: u16) {
        self.strike(at_ms, FaultKind::Leave, None, Some(machines));
    }

    /// The same, for machines that the nodes know to be one provider's.
    pub fn destroy_provider_at(&mut self, at_ms: u64, machines: u16) {
        self.destroy_machines_at(at_ms, machines);
        if let Some((_, Line::Fault { provider, .. })) = self.lines.last_mut() {
            *provider = Some(true);
        }
    }

    fn strike(
        &mut self,
        at_ms: u64,
        kind: FaultKind,
        fraction: Option<f64>,
        machines: Option<u16>,
    ) {
        let (provider, unknown) = (None, Unknown::new());
        let line = Line::Fault { at_ms: at_ms.into(), kind, fraction, machines, provider, unknown };
        self.lines.push((at_ms, line));
    }

    /// Begins a part that is reported apart.
    pub fn stage(&mut self, at_ms: u64, name: String) {
        self.lines
            .push((at_ms, Line::Stage { at_ms: at_ms.into(), name, unknown: Unknown::new() }));
    }

    /// A flood between two points of the load, in percent.
    pub fn flood(&mut self, percents: [u64; 2], kind: FloodKind, per_s: u32) {
        let [at_ms, until_ms] = percents.map(|percent| self.length_ms * percent / 100);
        let for_ms = (until_ms - at_ms).into();
        self.lines.push((
            at_ms,
            Line::Flood { at_ms: at_ms.into(), kind, per_s, for_ms, unknown: Unknown::new() },
        ));
    }

    /// Replaces `fraction` of the fleet every `period_ms`. Nodes vanish and retire by turns.
    pub fn churn(&mut self, fraction: f64, period_ms: u64) {
        for (turn, at_ms) in self.every(period_ms).enumerate() {
            self.fault_at(at_ms, FaultKind::Join, fraction);
            self.fault_at(
                at_ms,
                if turn % 2 == 0 { FaultKind::Leave } else { FaultKind::Retire },
                fraction,
            );
        }
    }

    fn every(&self, period_ms: u64) -> impl Iterator<Item = u64> + use<> {
        (period_ms / 2..self.length_ms).step_by(period_ms as usize)
    }

    fn pay(
        &mut self,
        at_ms: u64,
        from: u32,
        to: Vec<Transfer>,
        after: Option<Id>,
        offline_ms: Option<u64>,
        cold: bool,
    ) -> Id {
        let id = self.id();
        let line = Line::Pay {
            id: id.clone(),
            at_ms: at_ms.into(),
            from,
            to,
            after,
            claim_after_ms: offline_ms.map(Into::into),
            cold: cold.then_some(true),
            unknown: Unknown::new(),
        };
        self.lines.push((at_ms, line));
        id
    }

    fn id(&mut self) -> Id {
        self.next_id += 1;
        Id::Number(self.next_id)
    }

    fn first_person(&self) -> u32 {
        self.shops + self.busy_payers + CHAIN_WALLETS + CHEATS
    }

    fn person(&mut self) -> u32 {
        let people = self.first_person()..self.wallets;
        self.random.random_range(people)
    }

    /// A number below `count`, where `k` is about as likely as `1 / (k + 1)`.
    fn skewed(&mut self, count: u32) -> u32 {
        (f64::from(count + 1).powf(self.random.random()) as u32 - 1).min(count - 1)
    }

    /// From a hundredth of a token to a hundred, evenly on a logarithmic scale.
    fn amount(&mut self) -> u64 {
        (TOKEN as f64 * 10_f64.powf(self.random.random_range(-2.0..2.0))) as u64
    }
}
