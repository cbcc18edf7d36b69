//! What the home that no quorum needs is told, since a rescue may have no other.

use super::*;
use crate::completeness::inboxes;

/// The homes that will freeze are the quickest, so they are the quorum.
fn slow_the_last_home(scene: &mut Scene) {
    let last = scene.homes[2];
    scene.town.world.filter(move |it| match request(it) {
        Some(request) if request.address() == last => Verdict::Delay(ROUND_TRIP / 4),
        _ => Verdict::Pass,
    });
}

#[test]
fn the_words_find_the_payments_of_commands_and_of_a_server_whose_first_coin_is_frozen() {
    for is_served in [false, true] {
        let mut scene = Scene::new();
        slow_the_last_home(&mut scene);
        coin_in_the_first_home(&mut scene);
        let units = scene.owner.balance().spendable.0;
        if is_served {
            scene.town.serve(&scene.owner);
        }
        for (id, units) in [("a", units - 30), ("b", 10), ("c", 10)] {
            scene.town.send(&scene.owner, named(id, &scene.bank, units)).unwrap();
            if is_served {
                scene.town.world.run_for(2 * SECOND);
            } else {
                scene.town.ask(&scene.owner, async |it| it.archive().await).unwrap();
                scene.owner = scene.reopened();
            }
        }
        scene.town.crash(&scene.owner);
        scene.freeze();
        let words = survivor(&mut scene, true);
        let report = scene.rescue(&words);
        assert_eq!(report.moved.0 + report.unknown.0, 10, "the change is left: {report:?}");
        assert!(
            report.moved.0 > 0 && words.wallet.receipt("c").unwrap().is_some(),
            "the change is left"
        );
    }
}

#[test]
fn income_that_another_copy_took_in_while_the_last_home_was_silent_is_moved() {
    let mut scene = Scene::new();
    let phone = scene.town.restore(scene.owner.name);
    silence(&mut scene.town, &phone, scene.homes[2..].to_vec());
    scene.town.send(&scene.bank, plain(&phone, 500)).unwrap();
    assert_eq!(scene.town.sync(&phone).received, 1);
    scene.town.crash(&phone);
    scene.freeze();
    let laptop = scene.reopened();
    let report = scene.rescue(&laptop);
    assert_eq!((report.moved.0, report.is_whole()), (7500, true), "income is left: {report:?}");
}

#[test]
fn such_a_note_is_cleared_once_that_home_answers_or_is_listed_as_stalled() {
    for (is_served, is_listed) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut scene = Scene::new();
        let (owner, clears) = (scene.reopened(), Rc::new(Cell::new(0)));
        let (id, seen) = (owner.id, Rc::clone(&clears));
        scene.town.world.filter(move |it| {
            let is_clear = it.from == id && matches!(request(it), Some(Request::Clear { .. }));
            seen.update(|count| count + u32::from(is_clear));
            Verdict::Pass
        });
        let silent = silence(&mut scene.town, &owner, scene.homes[2..].to_vec());
        if is_served {
            scene.town.serve(&owner);
        }
        scene.town.send(&scene.bank, plain(&owner, 500)).unwrap();
        let collect = |scene: &mut Scene| match is_served {
            true => scene.town.world.run_for(90 * SECOND),
            false => _ = scene.town.sync(&owner),
        };
        collect(&mut scene);
        assert_eq!((owner.balance().spendable.0, clears.get()), (7500, 0));
        match is_listed {
            true => _ = scene.town.make_stall(scene.homes[2]),
            false => scene.town.world.lift(silent),
        }
        collect(&mut scene);
        assert!(clears.get() > 0, "the note stays: {is_served} {is_listed}");
    }
}

#[test]
fn income_at_an_address_that_the_last_home_lacks_is_moved() {
    for unused in [0, 2 * 16] {
        let mut scene = Scene::new();
        let phone = scene.town.restore(scene.owner.name);
        silence(&mut scene.town, &phone, scene.homes[2..].to_vec());
        let lost = scene.victims();
        let works = |town: &Town, it| {
            town.world.group(it).iter().filter(|id| lost.contains(id)).count() < 3
        };
        let is_apt =
            |number: &u32| works(&scene.town, inboxes(&scene.town, phone.name, *number)[0]);
        let number = (unused + 1..).find(is_apt).unwrap();
        let fresh = |_| scene.town.ask(&phone, async |it| it.fresh_address().await).unwrap();
        let address = Vec::from_iter((0..number).map(fresh)).pop().unwrap();
        scene.town.crash(&phone);
        scene.freeze();
        scene.town.sync(&scene.bank);
        scene.town.send(&scene.bank, Payment::to(address, Amount(500))).unwrap();
        let laptop = scene.reopened();
        assert_eq!(scene.rescue(&laptop).moved.0, 7500, "income is left");
    }
}
