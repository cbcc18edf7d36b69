//! An order has one fate: it outlives its process, and once refused it is paid by no copy.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use thistle_money::Compact;
use thistle_protocol::{Held, Message, Reply, Request};
use thistle_wallet::{Kind, OrderState, Payment, SendError, Waiting};
use thistle_world::Verdict;

use crate::town::{Holder, ROUND_TRIP, Town, named, plain, request, settled};

pub const SECOND: Duration = Duration::from_secs(1);

/// Two copies of a wallet that has 100 units, a shop, and a bank that can pay the wallet more.
pub fn scene() -> (Town, [Holder; 4]) {
    scene_of(1)
}

pub fn scene_of(world_seed: u64) -> (Town, [Holder; 4]) {
    let mut town = Town::new(world_seed, 7, &[(1, 100), (3, 1000)]);
    let holders = [town.create(1), town.restore(1), town.create(2), town.create(3)];
    (town, holders)
}

/// As a server that answers 504 does.
pub fn ask_and_give_up(town: &mut Town, holder: &Holder, payment: Payment) {
    let (wallet, client) = (holder.wallet.clone(), town.world.client(holder.id));
    let asked = async move { client.timeout(SECOND, wallet.send(payment)).await };
    assert_eq!(town.world.block_on(holder.id, asked), None);
}

pub fn is_paid(town: &mut Town, holder: &Holder, id: &str) -> bool {
    let (wallet, id) = (holder.wallet.clone(), id.to_owned());
    town.world.block_on(holder.id, async move { wallet.is_paid(id).await }).unwrap()
}

pub fn assert_shop_has(town: &mut Town, copies: &[&Holder], shop: &Holder, units: u64) {
    town.world.run_for(30 * SECOND);
    for copy in copies {
        town.sync(copy);
        assert_eq!(copy.wallet.orders(), Ok(vec![]));
    }
    town.sync(shop);
    assert_eq!(shop.balance(), settled(units));
}

#[test]
fn an_order_under_way_is_listed_and_is_paid_once_after_a_crash_and_from_a_backup() {
    let (mut town, [payer, _, shop, _]) = scene();
    let payment = named("rent", &shop, 30);
    assert_eq!(payer.wallet.order("rent"), Ok(OrderState::Unknown));
    town.world.isolate(payer.id);
    ask_and_give_up(&mut town, &payer, payment.clone());
    town.crash(&payer);
    let backup = payer.disk.snapshot();
    let payer = town.open(1, payer.disk);
    let [order] = &payer.wallet.orders().unwrap()[..] else { panic!("one order is under way") };
    assert_eq!((&*order.id, order.waiting), ("rent", Waiting::Network));
    assert_eq!(order.recipients, payment.recipients);
    town.sync(&payer);
    assert!(matches!(payer.wallet.order("rent"), Ok(OrderState::Paid(_))));
    let old = town.open(1, backup);
    assert_shop_has(&mut town, &[&old, &payer], &shop, 30);
    assert_eq!(old.wallet.order("rent"), payer.wallet.order("rent"));
}

#[test]
fn an_order_is_on_disk_before_it_is_proposed() {
    let (mut town, [payer, _, shop, _]) = scene();
    town.go_online(&payer);
    // So quick that a Prepare is answered before the next fsync is due.
    let delay = Duration::from_micros(100);
    town.world.set_links(thistle_world::Links { delay, jitter: delay, ..Default::default() });
    payer.wallet.flush().unwrap();
    let is_proposed = Rc::new(RefCell::new(false));
    let seen = Rc::clone(&is_proposed);
    town.world.filter(move |envelope| {
        *seen.borrow_mut() |= matches!(request(envelope), Some(Request::Accept { .. }));
        Verdict::Pass
    });
    town.start(&payer, named("rent", &shop, 30));
    assert!(town.world.run_until(SECOND, |_| *is_proposed.borrow()));
    town.crash(&payer);
    assert_eq!(town.open(1, payer.disk).wallet.orders().unwrap().len(), 1);
}

#[test]
fn an_order_that_never_reached_the_network_is_not_paid_after_another_copy_refused_it() {
    for comeback in ["reconnects", "restarts", "is restored from a backup"] {
        let (mut town, [first, second, shop, bank]) = scene();
        let payment = named("rent", &shop, 500);
        town.world.isolate(first.id);
        ask_and_give_up(&mut town, &first, payment.clone());
        let backup = first.disk.snapshot();
        let refusal = town.send(&second, payment.clone()).unwrap_err();
        assert!(matches!(refusal, SendError::Insufficient { .. }) && refusal.is_refusal());
        assert_eq!(second.wallet.order("rent"), Ok(OrderState::Refused(refusal.clone())));
        town.send(&bank, plain(&first, 1000)).unwrap();
        town.world.reconnect(first.id);
        let first = match comeback {
            "reconnects" => first,
            _ => {
                town.crash(&first);
                town.open(1, if comeback == "restarts" { first.disk } else { backup })
            }
        };
        assert_shop_has(&mut town, &[&first, &second], &shop, 0);
        assert_eq!(first.wallet.order("rent"), Ok(OrderState::Refused(refusal)));

        assert!(!town.send(&second, payment).unwrap().repeated, "the first copy {comeback}");
        assert_shop_has(&mut town, &[&first, &second], &shop, 500);
    }
}

#[test]
fn a_refused_id_is_paid_when_it_is_asked_for_again_at_a_copy_that_knows_nothing_of_it() {
    let (mut town, [first, second, shop, bank]) = scene();
    for _ in 0..3 {
        assert!(town.send(&first, named("rent", &shop, 500)).unwrap_err().is_refusal());
    }
    town.send(&bank, plain(&first, 1000)).unwrap();
    let refusal = first.wallet.last_refusal("rent").unwrap();
    town.send_after(&second, named("rent", &shop, 500), refusal).unwrap();
    assert!(town.send(&first, named("rent", &shop, 500)).unwrap().repeated);
    assert_shop_has(&mut town, &[&first, &second], &shop, 500);
}

#[test]
fn a_caller_that_left_unnoticed_does_not_count_as_asking_again() {
    let (mut town, [first, second, shop, _]) = scene();
    town.world.isolate(first.id);
    let unheard = town.start(&first, named("rent", &shop, 30));
    town.world.run_for(5 * SECOND);
    assert!(!is_paid(&mut town, &second, "rent"));
    town.world.reconnect(first.id);
    assert_eq!(town.world.finish(unheard), Err(SendError::Withdrawn));
    assert_shop_has(&mut town, &[&first, &second], &shop, 0);
}

#[test]
fn an_id_that_is_said_to_be_unpaid_stays_so_however_many_members_accepted_its_intent() {
    for reached in [[2, 0, 0], [2, 2, 2], [0, 2, 2], [7, 2, 0], [7, 7, 0], [7, 7, 7]] {
        let (mut town, [payer, other, shop, _]) = scene();
        let (id, nodes) = (payer.id, town.world.nodes());
        let (members, homes) = (nodes.clone(), town.homes(1));
        let filter = town.world.filter(move |envelope| match request(envelope) {
            Some(accept @ Request::Accept { .. }) if envelope.from == id => {
                let home = homes.iter().position(|it| *it == accept.address());
                if members[..home.map_or(0, |home| reached[home])].contains(&envelope.to) {
                    Verdict::Pass
                } else {
                    Verdict::Drop
                }
            }
            Some(Request::Write { .. }) => Verdict::Drop,
            _ => Verdict::Pass,
        });
        // Members would pass the head on to each other.
        town.world.partition(&nodes[..2], &nodes[2..]);
        ask_and_give_up(&mut town, &payer, named("rent", &shop, 70));
        town.crash(&payer);
        town.world.lift(filter);
        // The question misses the members that hold a minority's proposal.
        town.world.partition(&[other.id], &nodes[..2]);
        let said = is_paid(&mut town, &other, "rent");
        // One whole home may be heard or not.
        assert!(said == (reached[1] == 7) || reached == [7, 2, 0], "{reached:?}");
        town.world.heal();
        let payer = town.open(1, payer.disk);
        let paid = if said { 70 } else { 0 };
        assert_shop_has(&mut town, &[&other, &payer], &shop, paid);
        town.drain(&payer, 100 - paid);
    }
}

#[test]
fn a_refusal_that_the_network_has_not_recorded_is_not_given() {
    let (mut town, [payer, _, shop, _]) = scene();
    let filter = town.world.filter(|envelope| match request(envelope) {
        Some(Request::Accept { .. }) => Verdict::Drop,
        _ => Verdict::Pass,
    });
    let asked = town.start(&payer, named("rent", &shop, 500));
    town.world.run_for(60 * SECOND);
    assert!(!asked.is_finished());
    assert_eq!(payer.wallet.orders().unwrap()[0].waiting, Waiting::Refusal);
    town.world.lift(filter);
    assert!(matches!(town.world.finish(asked), Err(SendError::Insufficient { .. })));
}

#[test]
fn an_order_that_waits_for_money_can_be_cancelled() {
    let (mut town, [_, _, shop, bank]) = scene();
    let config = thistle_wallet::Config { wait_for_funds: true, ..Default::default() };
    let payer = town.open_with(4, Default::default(), config);
    let asked = town.start(&payer, named("rent", &shop, 500));
    town.world.run_for(SECOND);
    assert_eq!(payer.wallet.orders().unwrap()[0].waiting, Waiting::Funds);
    assert!(!is_paid(&mut town, &payer, "rent"));
    assert_eq!(town.world.finish(asked), Err(SendError::Withdrawn));
    town.send(&bank, plain(&payer, 1000)).unwrap();
    assert_shop_has(&mut town, &[&payer], &shop, 0);
}

#[test]
fn a_repeat_after_a_lost_disk_brings_back_whom_it_paid_and_the_proof() {
    let (mut town, [payer, _, shop, _]) = scene();
    let key = town.send(&payer, named("rent", &shop, 30)).unwrap().outputs[0].key;
    let proof = payer.wallet.prove(&key).unwrap();
    assert!(proof.is_some());
    town.crash(&payer);
    let restored = town.restore(1);
    assert!(town.send(&restored, named("rent", &shop, 30)).unwrap().repeated);
    town.sync(&restored);
    assert_eq!(restored.wallet.prove(&key).unwrap(), proof);
    let entry = restored.history().pop().unwrap();
    let Kind::Sent { to, id, .. } = entry.kind else { panic!("{entry:?}") };
    assert_eq!((to, id.as_deref()), (Some(shop.wallet.address()), Some("rent")));
    assert_eq!(entry.memo, "rent");
}

#[test]
fn an_id_costs_a_payment_one_round_trip() {
    let (mut town, [payer, _, shop, _]) = scene();
    town.go_online(&payer);
    // A genesis coin has no parents to check, so it is quicker than any other.
    town.send(&payer, plain(&shop, 1)).unwrap();
    let [without, with] = [plain(&shop, 1), named("rent", &shop, 1)].map(|payment| {
        town.world.run_for(SECOND);
        let start = town.world.now();
        town.send(&payer, payment).unwrap();
        town.world.now() - start
    });
    assert!(with <= without + ROUND_TRIP + ROUND_TRIP / 16, "{with:?} against {without:?}");
}

#[test]
fn whom_it_paid_needs_no_repeat_once_the_archive_has_been_awaited() {
    let (mut town, [payer, _, shop, _]) = scene();
    town.go_online(&payer);
    let key = town.send(&payer, named("rent", &shop, 30)).unwrap().outputs[0].key;
    let wallet = payer.wallet.clone();
    town.world.block_on(payer.id, async move { wallet.await_archive().await }).unwrap();
    let proof = payer.wallet.prove(&key).unwrap().unwrap();
    town.crash(&payer);
    assert_eq!(town.restore(1).wallet.prove(&key), Ok(Some(proof)));
}

#[test]
fn a_repeat_that_waited_long_behind_a_refusal_does_not_count_as_asking_again() {
    let (mut town, [payer, _, shop, bank]) = scene();
    let id = payer.id;
    let filter = town.world.filter(move |envelope| match request(envelope) {
        Some(Request::Accept { .. }) if envelope.from == id => Verdict::Drop,
        _ => Verdict::Pass,
    });
    town.start(&payer, named("rent", &shop, 500));
    town.world.run_for(30 * SECOND);
    assert_eq!(payer.wallet.orders().unwrap()[0].waiting, Waiting::Refusal);
    let repeat = town.start(&payer, named("rent", &shop, 500));
    town.send(&bank, plain(&payer, 1000)).unwrap();
    town.world.run_for(5 * SECOND);
    town.world.lift(filter);
    assert_eq!(town.world.finish(repeat), Err(SendError::Withdrawn));
    assert_shop_has(&mut town, &[&payer], &shop, 0);
}

#[test]
fn a_liar_that_hides_the_outputs_does_not_get_a_paid_id_refused() {
    let (mut town, [payer, other, shop, _]) = scene();
    let key = town.world.genesis().output(0).unwrap().0.key;
    let receipt = town.send(&payer, named("rent", &shop, 30)).unwrap();
    let forged = Rc::new(RefCell::new(Vec::new()));
    let (queue, victim, network) = (Rc::clone(&forged), other.id, town.world.network().id());
    let filter = town.world.filter(move |envelope| {
        let mut message = envelope.message.clone();
        let Message::Reply { body: Reply::Record(Some(record)), .. } = &mut message else {
            return Verdict::Pass;
        };
        let (Held::Marked(spend @ Compact::Lead { .. }, _), true) =
            (&mut record.held, envelope.to == victim)
        else {
            return Verdict::Pass;
        };
        *spend = Compact::Other { key, signed: spend.signed(network) };
        queue.borrow_mut().push((envelope.from, message));
        Verdict::Drop
    });
    let (repeat, end) =
        (town.start(&other, named("rent", &shop, 30)), town.world.now() + 5 * SECOND);
    while town.world.now() < end {
        town.world.step();
        forged
            .take()
            .into_iter()
            .for_each(|(from, message)| town.world.send(from, victim, message));
    }
    town.world.lift(filter);
    assert_eq!(town.world.finish(repeat).unwrap().outputs, receipt.outputs);
}
