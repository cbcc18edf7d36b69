//! A change to a payout is judged as it is logged.

use thistle_protocol::Request;
use thistle_wallet::payout::{self, Objection};

use super::*;
use crate::freshness::drop_requests;
use crate::payouts::{book, cancel};

const MARCH: &str = "2027-03";

impl Firm {
    /// Starts a run at the till, and lets it come as far as its first head.
    fn hold_up_run(
        &mut self,
        rows: &[Row],
        aim: Aim,
    ) -> (Task<Result<(), PayoutError>>, thistle_world::Filter) {
        self.town.sync(&self.till);
        let cut =
            drop_requests(&mut self.town, &self.till, |it| matches!(it, Request::Accept { .. }));
        let running = self.start_run(&self.till, (MARCH, rows), aim, aim != Aim::Pay);
        self.town.world.run_for(2 * SECOND);
        (running, cut)
    }
}

#[test]
fn a_payout_that_opens_while_another_copy_pays_its_request_does_not_pay_that_too() {
    let mut firm = Firm::new(1, 7);
    let rows = row(firm.payee(1), "rent");
    firm.run((MARCH, &rows), Aim::Hold).unwrap();
    firm.take_turn();
    let (running, cut) = firm.hold_up_run(&rows, Aim::Pay);
    firm.town.send(&firm.office, request(firm.payee(1), "rent")).unwrap();
    firm.town.world.lift(cut);
    let answer = firm.town.world.finish(running);
    assert_eq!(firm.count_paid("rent"), 1, "a paid request is paid again");
    assert!(matches!(answer, Err(PayoutError::Refused(Objection::Repeats { .. }))), "{answer:?}");
}

#[test]
fn a_payout_does_not_open_once_a_request_of_it_has_expired() {
    let mut firm = Firm::new(1, 7);
    let mut rows = row(firm.payee(1), "rent");
    let expires = firm.in_seconds(30);
    rows[0].request = Some(payout::Request { has_amount: true, has_memo: true, expires });
    firm.run((MARCH, &rows), Aim::Hold).unwrap();
    firm.take_turn();
    let (running, cut) = firm.hold_up_run(&rows, Aim::Pay);
    firm.town.world.run_for(30 * SECOND);
    firm.take_turn();
    firm.town.world.lift(cut);
    let answer = firm.town.world.finish(running);
    assert_eq!(firm.count_paid("rent"), 0, "an expired request is paid");
    assert!(matches!(answer, Err(PayoutError::Refused(Objection::Expired { .. }))), "{answer:?}");
}

#[test]
fn a_proposal_changes_a_payout_only_until_that_is_first_opened() {
    let mut firm = Firm::new(1, 7);
    let wage = |number| (firm.payee(number), UNITS, format!("wage {number}"));
    let rows = crate::payouts::rows((1..=4).map(wage));
    let propose = |firm: &mut Firm, count: usize, aim| {
        let running = firm.start_run(&firm.till, (MARCH, &rows[..count]), aim, true);
        firm.town.world.finish(running)
    };
    assert_eq!(propose(&mut firm, 1, Aim::Hold), Ok(()));
    assert_eq!(propose(&mut firm, 2, Aim::Amend), Ok(()));
    cancel(&mut firm.town, &firm.office, MARCH);
    assert_eq!(propose(&mut firm, 3, Aim::Amend), Ok(()));
    firm.town.sync(&firm.office);
    book(&mut firm.town, &firm.office, &rows[..3], MARCH, Aim::Pay).unwrap();
    assert_eq!(propose(&mut firm, 4, Aim::Amend), Err(PayoutError::Opened));
    cancel(&mut firm.town, &firm.office, MARCH);
    let answer = propose(&mut firm, 4, Aim::Amend);
    assert_eq!(answer, Err(PayoutError::Opened), "an opened payout is changed");
}

#[test]
fn a_proposal_that_waits_does_not_change_a_payout_that_was_opened_meanwhile() {
    let mut firm = Firm::new(1, 7);
    let rows = crate::payouts::rows([1, 2].map(|it| (firm.payee(it), UNITS, "wage".to_owned())));
    firm.run((MARCH, &rows), Aim::Hold).unwrap();
    firm.take_turn();
    // It only drops a row, so its first record is the change.
    let (running, cut) = firm.hold_up_run(&rows[..1], Aim::Amend);
    book(&mut firm.town, &firm.office, &rows, MARCH, Aim::Pay).unwrap();
    firm.town.world.lift(cut);
    let answer = firm.town.world.finish(running);
    assert_eq!(answer, Err(PayoutError::Opened), "an opened payout is changed");
    assert_eq!((firm.run((MARCH, &rows), Aim::Pay), firm.count_paid("wage")), (Ok(()), 2));
}

#[test]
fn a_proposal_waits_for_an_approval_that_its_own_copy_has_under_way() {
    let mut firm = Firm::new(1, 7);
    let rows = crate::payouts::rows([1, 2].map(|it| (firm.payee(it), UNITS, "wage".to_owned())));
    firm.run((MARCH, &rows), Aim::Hold).unwrap();
    firm.take_turn();
    let (approving, cut) = firm.hold_up_run(&rows, Aim::Pay);
    let proposing = firm.start_run(&firm.till, (MARCH, &rows[..1]), Aim::Amend, true);
    firm.town.world.run_for(SECOND);
    firm.take_turn();
    firm.town.world.lift(cut);
    let answer = firm.town.world.finish(proposing);
    assert_eq!(answer, Err(PayoutError::Opened), "an opened payout is changed");
    assert_eq!((firm.town.world.finish(approving), firm.count_paid("wage")), (Ok(()), 2));
}

#[test]
#[should_panic(expected = "a proposal bars a send")] // Known bug: proposal-blocks-a-request
fn a_proposal_that_was_never_opened_bars_no_send() {
    let mut firm = Firm::new(1, 7);
    let mut rows = row(firm.payee(1), "rent");
    rows[0].request = Some(payout::Request { has_amount: true, has_memo: true, expires: None });
    let proposing = firm.start_run(&firm.till, (MARCH, &rows), Aim::Hold, true);
    firm.town.world.finish(proposing).unwrap();
    firm.town.send(&firm.till, request(firm.payee(1), "rent")).expect("a proposal bars a send");
}
