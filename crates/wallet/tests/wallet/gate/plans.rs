//! A signed plan is judged as it is logged.

use thistle_books::{Built, Keyring};
use thistle_money::{Counted, Effect};
use thistle_wallet::{Cancelled, SendError};

use super::*;
use crate::desks::new_desk;
use crate::payouts::{cancel, end};

const MARCH: &str = "2027-03";

fn is_void(answer: Result<bool, SubmitError>) -> bool {
    matches!(answer, Err(SubmitError::Void(_)))
}

#[test]
fn a_plan_of_a_request_is_void_once_another_id_has_paid_that() {
    let mut firm = Firm::new(1, 7);
    let rent = request(firm.payee(1), "rent");
    let signed = firm.plan(&rent, &Asking::default()).unwrap();
    firm.pay_otherwise(&rent);
    assert!(is_void(firm.submit(&signed)), "a paid request is paid again");

    let first = firm.office.history().into_iter().find(|it| it.memo == "rent").unwrap();
    let rest = Asking { counted: Counted::new([first.key]), is_command: true, ..Asking::default() };
    let signed = firm.plan(&rent, &rest).unwrap();
    assert_eq!((firm.submit(&signed), firm.count_paid("rent")), (Ok(false), 2));
}

#[test]
fn a_plan_that_was_called_void_stays_so_when_the_cause_has_gone() {
    let mut firm = Firm::new(1, 7);
    let signed = firm.plan(&request(firm.payee(1), "rent"), &Asking::default()).unwrap();
    firm.plan_payout(MARCH, &row(firm.payee(1), "rent"));
    assert!(is_void(firm.submit(&signed)));
    cancel(&mut firm.town, &firm.desk, MARCH);
    end(&mut firm.town, &firm.desk, MARCH);
    assert!(is_void(firm.submit(&signed)), "a void plan pays");
}

#[test]
fn a_cancelled_plan_of_a_request_is_void_and_a_new_one_pays() {
    let mut firm = Firm::new(1, 7);
    let rent = request(firm.payee(1), "rent");
    let (old, id) = (firm.plan(&rent, &Asking::default()).unwrap(), rent.id.clone().unwrap());
    firm.town.ask(&firm.desk, async move |it| it.cancel_by_name(&id).await).unwrap();
    assert!(is_void(firm.submit(&old)), "a plan outlives its cancel");

    let new = firm.plan(&rent, &Asking { is_command: true, ..Asking::default() }).unwrap();
    assert!(is_void(firm.submit(&old)));
    assert_eq!([firm.submit(&new), firm.submit(&old)], [Ok(false), Ok(true)]);
    assert_eq!(firm.count_paid("rent"), 1);
}

#[test]
fn a_refused_id_is_planned_and_paid_only_after_that_refusal() {
    let mut firm = Firm::new(1, 7);
    let rent = bill(firm.payee(1), "rent");
    let old = firm.plan(&rent, &Asking::default()).unwrap();
    let too_much = Payment { id: rent.id.clone(), ..Payment::to(firm.payee(1), Amount(1 << 40)) };
    assert!(firm.town.send(&firm.till, too_much).unwrap_err().is_refusal());
    assert!(is_void(firm.submit(&old)), "a refused id pays");
    let refused = firm.plan(&rent, &Asking::default()).err();
    assert_eq!(refused, Some(SendError::Withdrawn.into()), "a refused id is planned");

    let new = firm.plan(&rent, &firm.till.wallet.last_refusal("rent").unwrap().into()).unwrap();
    assert_eq!((firm.submit(&new), firm.count_paid("rent")), (Ok(false), 1));
}

#[test]
fn a_plan_of_an_expired_request_is_void_even_at_a_desk_whose_clock_is_slow() {
    let mut firm = Firm::new(1, 7);
    let asking = Asking { expires: firm.in_seconds(60), ..Asking::default() };
    let signed = firm.plan(&request(firm.payee(1), "late"), &asking).unwrap();
    let prompt = firm.plan(&request(firm.payee(1), "prompt"), &asking).unwrap();
    firm.town.world.run_for(60 * SECOND);
    for _ in 0..2 {
        assert_eq!(firm.submit(&signed), Err(SubmitError::Expired), "an expired request is paid");
    }
    // Its clock begins in 1970.
    let slow = firm.town.restore(1);
    let answers = [&signed, &prompt].map(|it| {
        let submitting = firm.start_at(&slow, it);
        firm.town.world.finish(submitting)
    });
    assert!(matches!(answers, [Err(SubmitError::Void(_)), Ok(false)]), "{answers:?}");
}

#[test]
fn so_is_a_payouts_plan_with_such_a_row_and_the_payout_is_held() {
    let mut firm = Firm::new(1, 7);
    let (mut rows, expires) = (row(firm.payee(1), "late"), firm.in_seconds(60));
    rows[0].request =
        Some(thistle_wallet::payout::Request { has_amount: true, has_memo: true, expires });
    let signed = firm.plan_payout(MARCH, &rows);
    firm.town.world.run_for(60 * SECOND);
    for _ in 0..2 {
        assert_eq!(firm.submit(&signed), Err(SubmitError::Expired), "an expired request is paid");
    }
    assert!(firm.desk.wallet.payout(MARCH).unwrap().unwrap().is_held);
}

#[test]
fn a_plan_that_is_wanted_beside_no_twin_is_neither_made_nor_paid_beside_one() {
    let mut firm = Firm::new(1, 7);
    let rent = bill(firm.payee(1), "rent");
    let signed = firm.plan(&rent, &unless_twin()).unwrap();
    firm.pay_otherwise(&rent);
    let twins = vec!["rival of rent".to_owned()];
    assert_eq!(firm.submit(&signed), Err(SubmitError::Twins(twins.clone())), "a twin is paid");
    let again = Payment { id: Some("again".into()), ..rent };
    assert_eq!(firm.plan(&again, &unless_twin()).err(), Some(SendError::Twins(twins).into()));
}

#[test]
fn a_cancel_that_an_earlier_run_has_stored_voids_a_plan_in_the_log() {
    for is_payout in [true, false] {
        let mut firm = Firm::new(1, 7);
        let rent = request(firm.payee(1), "rent");
        let signed = match is_payout {
            true => firm.plan_payout(MARCH, &row(firm.payee(1), "rent")),
            false => firm.plan(&rent, &Asking::default()).unwrap(),
        };
        let (wallet, id) = (firm.desk.wallet.clone(), signed.plan().purpose.id().to_owned());
        firm.town.world.isolate(firm.desk.id);
        let _cut =
            firm.town.world.spawn(firm.desk.id, async move { wallet.cancel_by_name(&id).await });
        firm.town.world.run_for(3 * SECOND);
        firm.town.crash(&firm.desk);
        firm.desk = open_desk(&mut firm.town, 1, firm.desk.disk.clone());
        assert!(is_void(firm.submit(&signed)), "a plan overtakes a stored cancel");
        firm.town.crash(&firm.desk);
        firm.desk = new_desk(&mut firm.town, 1);
        assert!(is_void(firm.submit(&signed)), "a void plan pays");
    }
}

/// The desk keeps its turn, and goes on sending the head that has the record.
#[test]
fn a_cancel_beats_a_submit_that_has_reached_no_node() {
    let mut firm = Firm::new(1, 7);
    let signed = firm.plan(&bill(firm.payee(1), "rent"), &Asking::default()).unwrap();
    firm.town.attach(&firm.desk, "turn", 1);
    firm.town.world.run_for(5 * SECOND);
    let cut = crate::freshness::drop_requests(&mut firm.town, &firm.desk, |it| {
        matches!(it, thistle_protocol::Request::Accept { .. })
    });
    let (submitting, wallet) = (firm.start_at(&firm.desk, &signed), firm.desk.wallet.clone());
    firm.town.world.run_for(SECOND);
    let cancelling =
        firm.town.world.spawn(firm.desk.id, async move { wallet.cancel_by_name("rent").await });
    firm.town.world.run_for(SECOND);
    firm.town.world.lift(cut);
    let answer = firm.town.world.finish(cancelling);
    assert_eq!(answer, Ok(Cancelled::Unpaid { batches: 0 }), "a plan overtakes a stored cancel");
    assert!(is_void(firm.town.world.finish(submitting)));
}

#[test]
fn of_submits_at_once_all_but_one_are_repeats() {
    for delay in (0..200).step_by(25) {
        let mut firm = Firm::new(delay, 7);
        let signed = firm.plan(&bill(firm.payee(1), "rent"), &Asking::default()).unwrap();
        let mut submits =
            vec![firm.start_at(&firm.desk, &signed), firm.start_at(&firm.desk, &signed)];
        firm.town.world.run_for(millis(1 + delay));
        submits.push(firm.start_at(&firm.till, &signed));
        let repeats = submits.into_iter().filter_map(|it| firm.town.world.finish(it).ok());
        assert_eq!(repeats.filter(|it| *it).count(), 2, "two submits have paid: {delay}");
    }
}

#[test]
fn a_plan_waits_for_a_stall_that_has_one_of_its_outputs() {
    let scene = |world_seed| {
        let mut firm = Firm::new(world_seed, 40);
        let signed = firm.plan(&bill(firm.payee(1), "rent"), &Asking::default()).unwrap();
        let keys = Keyring::of_seed(&seed(1), firm.town.world.network().id());
        let (plan, _) = signed.open(keys.network, &keys.view).unwrap().remove(0);
        let coin = plan.inputs[0].key.address();
        let built = Built::new(plan, &signed.plan().coins, &keys).unwrap();
        let Effect::Pay(outputs) = &built.assembled.transaction().effect else { panic!() };
        let stalls = firm.stall_one_of(outputs.iter().map(|it| it.key.address()))?;
        (!stalls.contains(&coin)).then_some((firm, signed))
    };
    let (mut firm, signed) = (0..).find_map(scene).unwrap();
    let mut submitting = firm.start_at(&firm.desk, &signed);
    firm.town.world.run_for(30 * SECOND);
    assert_eq!(submitting.try_take(), Some(Err(SubmitError::Stalled)), "a stall is paid into");
    let world = &firm.town.world;
    let lost = Vec::from_iter(world.nodes().into_iter().filter(|it| !world.is_running(*it)));
    firm.town.reopen(&lost);
    assert_eq!(firm.submit(&signed), Ok(false));
}
