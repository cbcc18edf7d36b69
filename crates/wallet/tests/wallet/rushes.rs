//! What a shop's own requests wait for, while it works through a rush of sales.
//!
//! A time for each message stands for a full processor. Tests that try several sizes end at the first that fails.

use std::time::Duration;

use thistle_world::{PATIENCE, Width};

use crate::freshness::shower;
use crate::town::{Holder, Town, plain};

const SECOND: Duration = Duration::from_secs(1);
const FUNDS: u64 = 1_000_000;
/// The longest that a busy copy should wait for the log.
const MOST_WAIT: Duration = Duration::from_secs(5);

struct Shop {
    town: Town,
    copies: Vec<Holder>,
    customer: Holder,
}

impl Shop {
    fn new(copies: usize, message_time: Duration) -> Self {
        let mut town = Town::new(1, 7, &[(1, FUNDS), (2, FUNDS)]);
        let (customer, mut all) = (town.create(2), vec![town.create(1)]);
        all.extend((1..copies).map(|_| town.restore(1)));
        for copy in &all {
            town.serve(copy);
            if !message_time.is_zero() {
                town.world.set_message_time(copy.id, message_time);
            }
        }
        Self { town, copies: all, customer }
    }

    fn sell(&mut self, sales: u64) {
        shower(&mut self.town, &self.customer, &self.copies[0], sales as usize, 1);
    }

    /// Returns once the first copy has credited them all.
    fn collect(&mut self, sales: u64) {
        self.sell(sales);
        let has_all = |_: &_| {
            let balance = self.copies[0].wallet.balance();
            balance.spendable.0 + balance.pending.0 >= FUNDS + sales
        };
        assert!(self.town.world.run_until(PATIENCE, has_all));
    }

    fn payment_time(&mut self) -> Duration {
        let start = self.town.world.now();
        self.town.send(&self.copies[0], plain(&self.customer, 5)).unwrap();
        self.town.world.now() - start
    }

    /// The longest that one of a few attachments takes. An invoice is one.
    fn invoice_time(&mut self) -> Duration {
        let times = (0..4).zip(self.copies.iter().cycle()).map(|(number, copy)| {
            let took = self.town.attach(copy, &format!("invoice {number}"), 1);
            self.town.world.run_for(SECOND);
            took
        });
        times.max().unwrap()
    }
}

#[test]
fn two_busy_copies_make_invoices_in_time_as_one_does() {
    for sales in [5000, 4000, 6000] {
        let [alone, paired] = [1, 2].map(|copies| {
            let mut shop = Shop::new(copies, Duration::from_micros(500));
            shop.collect(sales);
            shop.invoice_time()
        });
        assert!(alone < MOST_WAIT, "the control failed, with {alone:?}");
        assert!(paired < MOST_WAIT, "an invoice waits {paired:?}, and at one copy {alone:?}");
    }
}

#[test]
fn a_shop_that_has_credited_a_rush_pays_about_as_soon_as_a_calm_one() {
    let open = || Shop::new(1, Duration::from_micros(300));
    let calm = open().payment_time();
    for sales in [3000, 2000, 4000] {
        let mut shop = open();
        shop.collect(sales);
        let took = shop.payment_time();
        assert!(took < 5 * calm, "it pays late: after {took:?}, and not {calm:?}");
    }
}

#[test]
fn a_shop_makes_invoices_in_time_after_a_rush_at_a_gateways_rate() {
    let [wide, narrow] = [1_000_000, 8000].map(|kbit_per_s| {
        let mut shop = Shop::new(1, Duration::ZERO);
        shop.town.world.narrow(&[shop.copies[0].id], Width { kbit_per_s, queue: SECOND });
        shop.sell(3000);
        shop.invoice_time()
    });
    assert!(wide < MOST_WAIT, "the control failed, with {wide:?}");
    assert!(narrow < MOST_WAIT, "an invoice waits {narrow:?}, and on a wide link {wide:?}");
}
