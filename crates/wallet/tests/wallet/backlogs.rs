//! What passes a shop's unlogged income, and what two copies make of the same sales.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use thistle_protocol::{Message, Reply, Request};
use thistle_wallet::{Payment, Trade};
use thistle_world::{PATIENCE, Verdict, Width};

use crate::town::{Holder, Town, plain, recipient, request};

const SECOND: Duration = Duration::from_secs(1);
const SALES: usize = 900;
const INVOICE: &str = "invoice:last";

/// A shop on a narrow link has credited many small sales, and then 1,000 and 2,000 for one invoice. Its log lacks most.
fn shop_with_a_backlog() -> (Town, Holder, Holder) {
    shop_with_a_backlog_for(Duration::ZERO)
}

fn shop_with_a_backlog_for(age: Duration) -> (Town, Holder, Holder) {
    let mut town = Town::new(1, 7, &[(2, 1_000_000)]);
    let (shop, customer) = (town.create(1), town.create(2));
    town.serve(&shop);
    let (id, homes, to) = (shop.id, town.homes(1), shop.wallet.address());
    let no_pages = town.world.filter(move |it| match request(it) {
        Some(page @ Request::Accept { .. })
            if it.from == id && !homes.contains(&page.address()) =>
        {
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    let small = vec![recipient(to, 1, ""); SALES];
    for recipients in
        [small, vec![recipient(to, 1000, INVOICE)], vec![recipient(to, 2000, INVOICE)]]
    {
        let count = shop.history().len() + recipients.len();
        town.send(&customer, Payment { id: None, recipients }).unwrap();
        assert!(town.world.run_until(PATIENCE, |_| shop.wallet.last_sequence() >= count as u64));
    }
    town.world.run_for(age);
    town.world.narrow(&[shop.id], Width { kbit_per_s: 8000, queue: SECOND });
    town.world.lift(no_pages);
    (town, shop, customer)
}

fn has_backlog(shop: &Holder) -> bool {
    !shop.wallet.is_logged(&shop.history()[SALES - 1].key).unwrap()
}

/// The amounts of the sales in the log's order, with 0 for an attachment.
fn trade(copy: &Holder) -> Vec<u64> {
    let units = |it| if let Trade::Sale(entry) = it { entry.amount.0 } else { 0 };
    copy.wallet.trades_after(0, 10).unwrap().into_iter().map(units).collect()
}

#[test]
fn an_invoice_passes_all_income_but_its_own() {
    let (mut town, shop, _) = shop_with_a_backlog();
    town.attach(&shop, INVOICE, 1);
    assert!(has_backlog(&shop), "it waited for all income");
    assert_eq!(trade(&shop), [1000, 2000, 0]);
}

#[test]
fn a_payment_passes_all_income_but_its_coin_and_the_earlier_sales_of_that_invoice() {
    let (mut town, shop, customer) = shop_with_a_backlog();
    town.send(&shop, plain(&customer, 1500)).unwrap();
    assert!(has_backlog(&shop), "it waited for all income");
    assert_eq!(trade(&shop), [1000, 2000]);
    town.crash(&shop);
    let balance = town.restore(1).balance();
    assert_eq!((balance.spendable.0, balance.pending.0), (SALES as u64 + 1500, 0));
}

#[test]
fn a_payment_that_needs_a_merge_does_not_wait_for_all_income() {
    // By then it has proposed merges as upkeep.
    let (mut town, shop, customer) = shop_with_a_backlog_for(8 * SECOND);
    town.send(&shop, plain(&customer, 3050)).unwrap();
    assert!(has_backlog(&shop), "it waited for all income");
    town.crash(&shop);
    let balance = town.restore(1).balance();
    assert_eq!(balance.spendable.0 + balance.pending.0, SALES as u64 - 50);
}

#[test]
fn a_standby_leaves_the_log_to_a_busy_copy_and_the_inbox_is_cleared() {
    let mut town = Town::new(1, 7, &[(2, 1_000_000)]);
    let (shop, standby, customer) = (town.create(1), town.restore(1), town.create(2));
    [&shop, &standby].into_iter().for_each(|copy| town.serve(copy));
    let (id, bids) = (standby.id, Rc::new(Cell::new(0)));
    let counted = Rc::clone(&bids);
    town.world.filter(move |it| {
        let is_bid = matches!(request(it), Some(Request::Prepare { .. }));
        counted.update(|count| count + usize::from(is_bid && it.from == id));
        Verdict::Pass
    });
    for round in 0..20 {
        let memo = format!("invoice:{round}");
        town.attach(&shop, &memo, 1);
        let recipients = vec![recipient(shop.wallet.address(), 1, &memo); 150];
        town.send(&customer, Payment { id: None, recipients }).unwrap();
        // Until then it took itself for the leader.
        if round == 2 {
            bids.set(0);
        }
    }
    assert_eq!(bids.get(), 0, "the standby took the turn");
    town.crash(&shop);
    town.world.run_for(SECOND * 70);
    assert_eq!(standby.received().len(), 3000);
    let (fresh, notes_left) = (town.seed_only(1), Rc::new(Cell::new(0)));
    let (id, counted) = (fresh.id, Rc::clone(&notes_left));
    town.world.filter(move |it| {
        if let Message::Reply { body: Reply::Notes(notes), .. } = &it.message
            && it.to == id
        {
            counted.update(|count| count + notes.len());
        }
        Verdict::Pass
    });
    town.sync(&fresh);
    assert_eq!((fresh.received().len(), notes_left.get()), (3000, 0));
}
