//! How long payments wait while cells change hands. Two nodes are faulty throughout, so no request
//! passes until every sound member has sealed, the newcomer too.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use thistle_liar::{Plot, Tactic};
use thistle_wallet::Payment;
use thistle_world::{Id, PATIENCE};

use crate::town::{Holder, ROUND_TRIP, Town, recipient};

const GAP: Duration = Duration::from_millis(10);
const PAYERS: u32 = 4;
/// A payment takes 4.5, and the pause 2.5. At worst the votes are then cast again, and the newcomer
/// checks parents that were paused too.
const MOST_ROUND_TRIPS: f64 = 10.0;

/// A steady stream of payments to one shop.
struct Market {
    town: Town,
    payers: Vec<Holder>,
    shop: Holder,
    started: usize,
    most_round_trips: f64,
    round_trips: Rc<RefCell<Vec<f64>>>,
}

impl Market {
    fn new(seed: u64, liars: &[Tactic]) -> (Self, Vec<Id>) {
        let grants = Vec::from_iter((1..=PAYERS).map(|name| (name, 1_000_000_000)));
        let mut town = Town::new(seed, 10, &grants);
        let payers: Vec<Holder> = (1..=PAYERS).map(|name| town.create(name)).collect();
        let shop = town.create(0);
        payers.iter().chain([&shop]).for_each(|holder| town.go_online(holder));
        let round_trips = Rc::new(RefCell::new(Vec::new()));
        let (record, clock) = (Rc::clone(&round_trips), town.world.client(shop.id));
        shop.wallet.observe(move |entry| {
            let taken = Duration::from_micros(clock.now().0 - entry.memo.parse::<u64>().unwrap());
            record.borrow_mut().push(taken.div_duration_f64(ROUND_TRIP));
        });
        let mut nodes = town.world.nodes();
        for (liar, tactic) in nodes.drain(..liars.len()).zip(liars) {
            town.world.corrupt(liar, Plot::new(seed, Vec::new()).only(*tactic));
        }
        (
            Self {
                town,
                payers,
                shop,
                started: 0,
                most_round_trips: MOST_ROUND_TRIPS,
                round_trips,
            },
            nodes,
        )
    }

    fn pay(&mut self) {
        let memo = self.town.world.now().as_micros().to_string();
        let recipients = vec![recipient(self.shop.wallet.address(), 1000, &memo)];
        let payer = &self.payers[self.started % self.payers.len()];
        self.town.start(payer, Payment { id: None, recipients });
        self.started += 1;
        self.town.world.run_for(GAP);
    }

    fn pay_for(&mut self, duration: Duration) {
        (0..duration.as_millis() / GAP.as_millis()).for_each(|_| self.pay());
    }

    fn is_member(&self, node: Id) -> bool {
        let world = &self.town.world;
        world.roster().get(&world.peer(node).key).is_some_and(|seat| seat.stage.is_live())
    }

    /// Pays until a second after `node` has come or gone, and checks every payment's wait.
    fn pay_through_change_of(&mut self, node: Id) {
        let (was_member, start) = (self.is_member(node), self.town.world.now());
        while self.is_member(node) == was_member {
            assert!(self.town.world.now() - start < Duration::from_secs(20));
            self.pay();
        }
        self.pay_for(Duration::from_secs(1));
        let are_final = |_: &_| self.round_trips.borrow().len() == self.started;
        assert!(self.town.world.run_until(PATIENCE, are_final));
        let worst = self.round_trips.borrow().iter().copied().fold(0.0, f64::max);
        assert!(worst < self.most_round_trips, "a payment took {worst:.1} round trips");
    }
}

#[test]
fn a_retirement_leaves_every_payment_under_ten_round_trips() {
    // A liar that denies also claims to hold all, and so has the leaver released early.
    for (seed, tactic) in [(1, Tactic::Silent), (2, Tactic::Silent), (6, Tactic::Deny)] {
        let (mut market, sound) = Market::new(seed, &[tactic, Tactic::Silent]);
        market.pay_for(Duration::from_secs(3));
        market.town.world.retire(sound[0]);
        market.pay_through_change_of(sound[0]);
    }
}

#[test]
fn an_eviction_leaves_every_payment_under_ten_round_trips() {
    let (mut market, sound) = Market::new(3, &[Tactic::Silent]);
    market.pay_for(Duration::from_secs(3));
    market.town.world.crash(sound[0]);
    market.pay_through_change_of(sound[0]);
}

#[test]
fn an_eviction_after_the_grace_period_leaves_every_payment_under_ten_round_trips() {
    let (mut market, sound) = Market::new(3, &[Tactic::Silent]);
    // With two more missing, the loss is no isolated one.
    sound[..3].iter().for_each(|node| market.town.world.crash(*node));
    market.town.world.run_for(Duration::from_secs(15));
    sound[1..3].iter().for_each(|node| market.town.world.restart(*node));
    market.town.world.run_for(Duration::from_secs(27));
    market.pay_through_change_of(sound[0]);
}

#[test]
fn a_newcomer_and_an_eviction_leave_every_payment_under_twelve_round_trips() {
    for seed in 4..=5 {
        let (mut market, sound) = Market::new(seed, &[Tactic::Silent]);
        // One payment can meet both hearings, and binding takes up to a round trip in each.
        market.most_round_trips += 2.0;
        market.town.world.crash(sound[0]);
        while market.is_member(sound[0]) {
            market.town.world.run_for(Duration::from_secs(5));
        }
        market.town.world.crash(sound[1]);
        market.pay_for(Duration::from_secs(2));
        market.town.world.restart(sound[0]);
        market.pay_through_change_of(sound[0]);
    }
}

fn pay_while_a_newcomer_comes_in(seed: u64) {
    let (mut market, sound) = Market::new(seed, &[Tactic::Silent]);
    market.town.world.crash(sound[0]);
    while market.is_member(sound[0]) {
        market.town.world.run_for(Duration::from_secs(5));
    }
    market.town.world.corrupt(sound[1], Plot::new(seed, Vec::new()).only(Tactic::Silent));
    market.pay_for(Duration::from_secs(2));
    market.town.world.restart(sound[0]);
    market.pay_through_change_of(sound[0]);
    assert!(market.is_member(sound[1]), "the second fault did not last");
}

#[test]
fn a_newcomer_leaves_every_payment_under_ten_round_trips() {
    (4..=7).for_each(pay_while_a_newcomer_comes_in);
}

/// In these worlds its last look at the logs brings long pages.
#[test]
fn so_does_one_that_has_much_left_to_copy() {
    [16, 38, 42].into_iter().for_each(pay_while_a_newcomer_comes_in);
}
