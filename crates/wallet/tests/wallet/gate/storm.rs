//! Every way of paying is cut off at a random moment, and something happens meanwhile.
//!
//! The model needs no look inside. Once the link is cut, the office has a head decided. A payment that the office then
//! lacks can count only by being proposed anew, after all that follows. So it must pay once if that allows it, and
//! otherwise never. The town checks that no key signs twice.

use thistle_crypto::hash;
use thistle_protocol::Request;
use thistle_wallet::payout;
use thistle_world::Links;

use super::*;
use crate::freshness::drop_requests;
use crate::town::seeds;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Terms {
    Plain,
    Request,
    UnlessTwin,
    /// A payout's rows.
    Rows,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Way {
    /// The till pays.
    Send(Terms),
    /// The desk submits a signed plan.
    Submit(Terms),
    /// The till opens a held payout, and pays it.
    Open,
    /// The till proposes one more row for a held payout.
    Propose,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Event {
    Nothing,
    /// The copy that is cut off stores a cancel.
    CancelHere,
    CancelThere,
    Refusal,
    PaidOtherwise,
    Expiry,
    Approval,
    Stall,
}

/// Each way with all that can happen to it, but a stall.
fn cases() -> Vec<(Way, Event)> {
    use Event::*;
    let mut cases = vec![(Way::Propose, Nothing), (Way::Propose, Approval)];
    cases.extend(
        [Nothing, CancelHere, CancelThere, PaidOtherwise, Expiry].map(|it| (Way::Open, it)),
    );
    for terms in [Terms::Plain, Terms::Request, Terms::UnlessTwin, Terms::Rows] {
        let events = match terms {
            Terms::Rows => &[Nothing, CancelHere, CancelThere][..],
            _ => &[Nothing, CancelHere, CancelThere, Refusal, PaidOtherwise, Expiry],
        };
        cases.extend(
            events.iter().flat_map(|it| [(Way::Send(terms), *it), (Way::Submit(terms), *it)]),
        );
    }
    cases
}

/// The model: whether the event forbids a payment that the log does not have yet.
fn forbids(event: Event, way: Way) -> bool {
    match (event, way) {
        (Event::Nothing | Event::Stall, _) => false,
        (Event::PaidOtherwise, Way::Send(terms) | Way::Submit(terms)) => terms != Terms::Plain,
        // An order that was placed in time stands.
        (Event::Expiry, Way::Send(_)) => false,
        _ => true,
    }
}

/// One payment, with a payee and a memo of its own.
struct Episode {
    way: Way,
    event: Event,
    memo: String,
    payment: Payment,
    asking: Asking,
    rows: Vec<Row>,
}

impl Episode {
    fn new(firm: &Firm, number: u32, (way, event): (Way, Event)) -> Self {
        let (to, memo) = (firm.payee(1 + number), format!("bill {number}"));
        let expires = firm.in_seconds(30).filter(|_| event == Event::Expiry);
        let (payment, asking) = match way {
            Way::Send(Terms::Request) | Way::Submit(Terms::Request) | Way::Open => {
                (request(to, &memo), Asking::default())
            }
            Way::Send(Terms::UnlessTwin) | Way::Submit(Terms::UnlessTwin) => {
                (bill(to, &memo), unless_twin())
            }
            _ => (bill(to, &memo), Asking::default()),
        };
        let mut rows = row(to, &memo);
        rows[0].request =
            expires.map(|_| payout::Request { has_amount: false, has_memo: true, expires });
        if way == Way::Propose {
            let approved = Row { line: 1, ..row(firm.payee(1000 + number), "approved").remove(0) };
            rows.insert(0, approved);
        }
        Self { way, event, memo, payment, asking: Asking { expires, ..asking }, rows }
    }

    fn is_payout(&self) -> bool {
        matches!(
            self.way,
            Way::Open | Way::Propose | Way::Send(Terms::Rows) | Way::Submit(Terms::Rows)
        )
    }

    /// What a cancel names.
    fn id(&self) -> String {
        self.payment.id.clone().filter(|_| !self.is_payout()).unwrap_or(self.memo.clone())
    }

    fn payer<'a>(&self, firm: &'a Firm) -> &'a Holder {
        if matches!(self.way, Way::Submit(_)) { &firm.desk } else { &firm.till }
    }

    /// All that comes before the step that is cut off.
    fn prepare(&self, firm: &mut Firm) -> Option<Signed> {
        match self.way {
            Way::Submit(Terms::Rows) => return Some(firm.plan_payout(&self.memo, &self.rows)),
            Way::Submit(_) => return Some(firm.plan(&self.payment, &self.asking).unwrap()),
            Way::Open | Way::Propose => firm.run((&self.memo, &self.rows[..1]), Aim::Hold).unwrap(),
            Way::Send(_) => {}
        }
        firm.town.sync(&firm.till);
        None
    }

    fn start(&self, firm: &Firm, signed: Option<&Signed>) {
        let (payout, till) = ((self.memo.as_str(), &self.rows[..]), &firm.till);
        let (wallet, payment, asking) =
            (till.wallet.clone(), self.payment.clone(), self.asking.clone());
        match (signed, self.way) {
            (Some(signed), _) => drop(firm.start_at(&firm.desk, signed)),
            (_, Way::Propose) => drop(firm.start_run(till, payout, Aim::Amend, true)),
            _ if self.is_payout() => drop(firm.start_run(till, payout, Aim::Pay, false)),
            _ => drop(
                firm.town
                    .world
                    .spawn(till.id, async move { wallet.send_chosen(payment, asking).await }),
            ),
        }
    }

    /// Whether the office has the step after which the event is too late.
    fn is_logged(&self, firm: &Firm) -> bool {
        let wallet = &firm.office.wallet;
        if !self.is_payout() {
            return wallet.is_id_taken(&self.id()).unwrap();
        }
        let payout = wallet.payouts().unwrap().into_iter().find(|it| it.name.as_str() == self.memo);
        payout.is_some_and(|it| match (self.way, self.event) {
            (Way::Propose, _) => it.unpaid + it.committed + it.paid == 2,
            (Way::Open, Event::PaidOtherwise | Event::Expiry) => !it.is_held,
            _ => it.committed + it.paid == 1,
        })
    }

    /// Returns how often the office has paid the memo itself.
    fn happen(&self, firm: &mut Firm, is_logged: bool) -> usize {
        let id = self.id();
        match self.event {
            Event::Nothing | Event::Stall => {}
            Event::CancelHere | Event::CancelThere => {
                let copy =
                    if self.event == Event::CancelHere { self.payer(firm) } else { &firm.office };
                let wallet = copy.wallet.clone();
                drop(
                    firm.town.world.spawn(copy.id, async move { wallet.cancel_by_name(&id).await }),
                );
                firm.town.world.run_for(2 * SECOND);
            }
            Event::Refusal => {
                drop(firm.town.ask(&firm.office, async move |it| it.is_paid(id).await))
            }
            Event::PaidOtherwise if self.way == Way::Open => {
                return usize::from(firm.town.send(&firm.office, self.payment.clone()).is_ok());
            }
            Event::PaidOtherwise => {
                firm.pay_otherwise(&self.payment);
                return 1;
            }
            Event::Expiry => firm.town.world.run_for(30 * SECOND),
            Event::Approval => {
                let rows = &self.rows[..1 + usize::from(is_logged)];
                firm.run((&self.memo, rows), Aim::Pay).unwrap();
            }
        }
        0
    }

    /// Returns whether the model has forbidden the payment.
    fn play(&self, firm: &mut Firm, [delay, outage, turn, cut, ..]: [u8; 32], name: &str) -> bool {
        let (signed, payer) = (self.prepare(firm), self.payer(firm).id);
        if turn % 2 == 0 {
            let copy = if signed.is_some() { &firm.desk } else { &firm.till };
            firm.town.attach(copy, &self.memo, 1);
        }
        self.start(firm, signed.as_ref());
        let most = if self.is_payout() { 500 } else { 250 };
        firm.town.world.run_for(millis(most * u64::from(delay).pow(2) / 255 / 255));
        // As a rule it gets as far as its next head, which is lost.
        if cut % 4 > 0 {
            let copy = if signed.is_some() { &firm.desk } else { &firm.till };
            let lost =
                drop_requests(&mut firm.town, copy, |it| matches!(it, Request::Accept { .. }));
            firm.town.world.run_for(millis(500));
            firm.town.world.lift(lost);
        }
        firm.town.world.isolate(payer);
        firm.town.world.run_for(millis(100));
        firm.take_turn();
        let is_logged = self.is_logged(firm);
        let rivals = self.happen(firm, is_logged);
        let stalls = (self.event == Event::Stall).then(|| {
            firm.stall_one_of((0..).map(|it: u32| Address(hash("place", &(name, it))))).unwrap()
        });
        firm.town.world.run_for(millis(50 * u64::from(outage)));
        firm.town.world.reconnect(payer);
        firm.town.world.run_for(30 * SECOND);
        if let Some(stalls) = stalls {
            let history = self.payer(firm).history();
            let is_lost =
                history.iter().any(|it| it.memo == self.memo && stalls.contains(&it.key.address()));
            assert!(is_logged || !is_lost, "{name}: a stall is paid into");
            let waits = self.payer(firm).wallet.orders().unwrap();
            assert!(is_logged || waits.is_empty(), "{name}: a frozen coin is taken: {waits:?}");
            return false;
        }
        let is_forbidden = !is_logged && forbids(self.event, self.way);
        if self.way == Way::Propose {
            firm.town.sync(&firm.office);
            assert_eq!(self.is_logged(firm), !is_forbidden, "{name}: the model is broken");
        } else {
            let paid = firm.count_paid(&self.memo) - rivals;
            assert_eq!(paid, usize::from(!is_forbidden), "{name}: the model is broken");
        }
        is_forbidden
    }
}

/// Returns how many payments the model has forbidden.
fn storm(world_seed: u64) -> usize {
    let (mut firm, mut cases) = (Firm::new(world_seed, 30), cases());
    let links = Links { delay: millis(20), jitter: millis(20), loss: 0.01, ..Links::default() };
    firm.town.world.set_links(links);
    // Any three seeds in a row have every case.
    let share = cases.len().div_ceil(3);
    cases.sort_by_key(|it| hash("order", &(world_seed / 3, format!("{it:?}"))));
    let mut cases =
        Vec::from_iter(cases.into_iter().skip(world_seed as usize % 3 * share).take(share));
    let last = [Way::Send(Terms::Plain), Way::Submit(Terms::Plain), Way::Submit(Terms::Rows)];
    cases.push((last[world_seed as usize % 3], Event::Stall));
    let mut forbidden = 0;
    for (number, case) in (0..).zip(cases) {
        let (dice, name) =
            (hash("dice", &(world_seed, number)).0, format!("seed {world_seed}, {case:?}"));
        forbidden += usize::from(Episode::new(&firm, number, case).play(&mut firm, dice, &name));
    }
    forbidden
}

#[test]
fn whatever_happens_while_a_payment_is_cut_off_it_pays_only_if_that_is_still_allowed() {
    assert!(seeds("THISTLE_GATE_SEEDS", 0..6).map(storm).sum::<usize>() > 0);
}
