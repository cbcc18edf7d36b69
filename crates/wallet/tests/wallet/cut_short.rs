//! The lab's last look at a shop, cut short at each moment. Its rows are the evidence in
//! `journal/full-size.md`.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use thistle_money::Amount;
use thistle_protocol::Request;
use thistle_wallet::{Kind, Payment};
use thistle_world::Verdict;

use crate::town::{Town, recipient, request};

const COINS: u64 = 3600;
/// A shop stays online after the load until its turn comes, and begins to merge by itself.
const QUIET: Duration = Duration::from_secs(20);
const LOOK: Duration = Duration::from_secs(30);
const STEP: Duration = Duration::from_millis(40);

/// The largest shortfall, with the spends that the shop had sent by then, and the moments that were short.
fn look(is_lost: fn(&Request) -> bool, has_collected: bool) -> ((u64, usize), u32) {
    let mut town = Town::new(1, 7, &[(1, 10_000)]);
    let (payer, shop) = (town.create(1), town.create(2));
    for batch in vec![recipient(shop.wallet.address(), 1, ""); COINS as usize].chunks(1000) {
        town.send(&payer, Payment { id: None, recipients: batch.to_vec() }).unwrap();
    }
    if has_collected {
        town.sync(&shop);
    }
    let written = Rc::new(RefCell::new(BTreeSet::new()));
    let (id, seen) = (shop.id, Rc::clone(&written));
    town.world.filter(move |envelope| match request(envelope).filter(|_| envelope.from == id) {
        Some(request) if is_lost(request) => Verdict::Drop,
        Some(Request::Write { spend, .. }) => {
            seen.borrow_mut().insert(spend.key);
            Verdict::Pass
        }
        _ => Verdict::Pass,
    });
    let (wallet, client) = (shop.wallet.clone(), town.world.client(shop.id));
    let _syncs = town.world.spawn(shop.id, async move {
        wallet.go_online();
        client.sleep(QUIET).await;
        wallet.go_offline();
        while wallet.sync().await.is_err() || wallet.balance().pending != Amount::ZERO {}
    });
    let (mut credited, mut read, mut worst, mut moments) = (0, 0, (0, 0), 0);
    for _ in 0..(QUIET + LOOK).div_duration_f64(STEP) as u32 {
        town.world.run_for(STEP);
        shop.wallet.flush().unwrap();
        for entry in shop.wallet.history(read, usize::MAX).unwrap() {
            credited += u64::from(matches!(entry.kind, Kind::Received { .. }));
            read = entry.sequence;
        }
        let balance = shop.balance();
        let short = credited - balance.spendable.0;
        assert_eq!(short, balance.pending.0, "money is in neither amount");
        moments += u32::from(short > 0);
        if short > worst.0 {
            worst = (short, written.borrow().len());
        }
    }
    assert_eq!(credited > 0, has_collected);
    (worst, moments)
}

#[test]
fn a_shop_has_all_that_it_was_credited_wherever_its_last_sync_is_cut_short() {
    let rows = [
        ("nothing is lost", look(|_| false, true)),
        ("its Accepts are lost", look(|it| matches!(it, Request::Accept { .. }), true)),
        ("its spends are lost", look(|it| matches!(it, Request::Write { .. }), true)),
        ("its notes are parked", look(|it| matches!(it, Request::Settle { .. }), false)),
    ];
    for (name, ((short, written), moments)) in rows {
        println!("{name}: short at {moments} moments, by up to {short} with {written} spends sent");
    }
    assert!(rows.iter().all(|(_, (_, moments))| *moments == 0));
}
