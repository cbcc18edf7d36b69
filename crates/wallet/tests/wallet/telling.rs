//! A payment's success means that its recipient can find the money.

use thistle_protocol::Request;
use thistle_wallet::{OrderState, Waiting};
use thistle_world::{Filter, Verdict};

use crate::completeness::inboxes;
use crate::orders::{SECOND, ask_and_give_up, scene};
use crate::town::{Holder, Town, named, request, settled};

fn mute_inboxes(town: &mut Town, of: &Holder) -> Filter {
    let places = inboxes(town, of.name, 0).map(|it| it.0.0[..16].to_vec());
    town.world.filter(move |it| match request(it) {
        Some(post @ Request::Post { .. })
            if places.contains(&post.address().0.0[..16].to_vec()) =>
        {
            Verdict::Drop
        }
        _ => Verdict::Pass,
    })
}

#[test]
fn no_copy_gives_a_receipt_before_the_recipient_is_told() {
    let (mut town, [first, second, shop, bank]) = scene();
    let filter = mute_inboxes(&mut town, &shop);
    let sends = [&first, &second].map(|copy| town.start(copy, named("rent", &shop, 30)));
    town.world.run_for(60 * SECOND);
    for (copy, send) in [&first, &second].into_iter().zip(&sends) {
        let Ok(OrderState::UnderWay(order)) = copy.wallet.order("rent") else { panic!("it ended") };
        assert_eq!((order.waiting, send.is_finished()), (Waiting::Telling, false));
        let key = copy.wallet.sent_receipt("rent").unwrap().expect("it is final").outputs[0].key;
        assert!(copy.wallet.prove(&key).unwrap().is_some());
    }
    // Its change is free, and other recipients do not wait.
    town.send(&first, named("gas", &bank, 70)).unwrap();
    town.world.lift(filter);
    sends.into_iter().for_each(|send| drop(town.world.finish(send).unwrap()));
    [&first, &second].into_iter().for_each(|copy| town.crash(copy));
    town.drain(&shop, 30);
}

#[test]
fn a_slow_inbox_holds_up_no_other_order_of_its_transaction() {
    let (mut town, [payer, _, shop, bank]) = scene();
    let filter = mute_inboxes(&mut town, &shop);
    let [slow, quick] =
        [("a", &shop), ("b", &bank)].map(|(id, to)| town.start(&payer, named(id, to, 5)));
    let quick = town.world.finish(quick).unwrap();
    town.world.lift(filter);
    assert_eq!(town.world.finish(slow).unwrap().transaction, quick.transaction);
}

#[test]
fn any_later_run_of_any_copy_finishes_the_telling() {
    for copy in ["the same disk", "a backup", "the seed"] {
        for run in ["a repeat", "another send", "a cancel", "a sync", "a server"] {
            let (mut town, [payer, backup, shop, bank]) = scene();
            let filter = mute_inboxes(&mut town, &shop);
            ask_and_give_up(&mut town, &payer, named("rent", &shop, 30));
            town.crash(&payer);
            town.world.lift(filter);
            town.world.run_for(60 * SECOND);
            let later = match copy {
                "the same disk" => town.open(1, payer.disk),
                "a backup" => town.run_again(&backup),
                _ => town.seed_only(1),
            };
            match run {
                "a repeat" => assert!(town.send(&later, named("rent", &shop, 30)).is_ok()),
                "another send" => assert!(town.send(&later, named("gas", &bank, 5)).is_ok()),
                "a cancel" => assert_eq!(
                    town.ask(&later, async |it| it.cancel("rent".into()).await),
                    Ok(true)
                ),
                "a sync" => _ = town.sync(&later),
                _ => {
                    town.go_online(&later);
                    town.world.run_for(SECOND);
                }
            }
            town.crash(&later);
            town.sync(&shop);
            assert_eq!(shop.balance(), settled(30), "after {run} from {copy}");
        }
    }
}

#[test]
fn a_server_that_takes_its_turn_back_finishes_what_a_killed_command_left() {
    let mut town = Town::new(1, 7, &[(1, 100), (1, 10)]);
    let (server, command, shop) = (town.create(1), town.restore(1), town.create(2));
    town.go_online(&server);
    town.world.run_for(5 * SECOND);
    let filter = mute_inboxes(&mut town, &shop);
    ask_and_give_up(&mut town, &command, named("rent", &shop, 30));
    town.crash(&command);
    town.world.lift(filter);
    server.wallet.attach("name".into(), vec![1]).unwrap();
    town.world.run_for(5 * SECOND);
    town.crash(&server);
    town.drain(&shop, 30);
}
