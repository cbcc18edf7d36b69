//! The history of what clients sent and got back, for the checker that real runs use too.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use thistle_client::{Error, Operation, Report};
use thistle_crypto::PublicKey;
use thistle_history::{Checker, Event, FaultKind, Recorder};
use thistle_money::{Lock, Spend};
use thistle_overlay::{Prefix, Roster, Stage};
use thistle_protocol::{Message, Network, Request, Time};
use thistle_world::{Id, Verdict, World};

use crate::failure::{Checked, require};
use crate::oracle::settle_in;

/// A shared handle on one trial's history.
#[derive(Clone)]
pub struct Journal(Rc<RefCell<Pages>>);

struct Pages {
    recorder: Recorder,
    events: Vec<Event>,
    stages: BTreeMap<PublicKey, Stage>,
}

impl Journal {
    pub fn new(network: &Network) -> Self {
        // Until the storm ends, the checker must not expect conflicts to meet.
        let storm = Event::Fault { at_us: 0, kind: FaultKind::Partition, nodes: Vec::new() };
        let pages = Pages {
            recorder: Recorder::new(network),
            events: vec![storm],
            stages: BTreeMap::new(),
        };
        Self(Rc::new(RefCell::new(pages)))
    }

    pub fn add(&self, event: Event) {
        self.0.borrow_mut().events.push(event);
    }

    fn record(&self, report: &Report<'_>) {
        let Pages { recorder, events, .. } = &mut *self.0.borrow_mut();
        recorder.record(report, |event| events.push(event));
    }

    /// Records all that a client does, until it next restarts.
    pub fn follow(&self, world: &World, client: Id) {
        let journal = self.clone();
        world.host(client).observe(move |report| journal.record(report));
    }

    /// Records each spend and settle as a wallet's machine first sends it, since a crash would hide the write.
    pub fn overhear(&self, world: &mut World, wallet: Id) {
        let (journal, mut seen) = (self.clone(), BTreeSet::new());
        let mut settles = BTreeSet::new();
        world.filter(move |envelope| {
            if let Message::Request { body: Request::Write { spend, .. }, .. } = &envelope.message
                && envelope.from == wallet
                && seen.insert(spend.signature)
            {
                journal.begin_write(envelope.sent_at, spend, 0);
            }
            if let Message::Request { body, .. } = &envelope.message
                && envelope.from == wallet
                && let Some(lock) = settle_in(body).filter(|lock| settles.insert(*lock))
            {
                journal.begin_settle(envelope.sent_at, lock);
            }
            Verdict::Pass
        });
    }

    /// Records that a cheat offers `spend`, and may not wait for the answer.
    pub fn offer(&self, world: &World, spend: &Spend) {
        self.begin_write(world.now(), spend, Recorder::CHEAT);
    }

    /// Records that someone sends a settle, and may not wait for the answer.
    pub fn begin_settle(&self, now: Duration, Lock { key, tx }: Lock) {
        let now = Time(now.as_micros() as u64);
        let operation = Operation::Settle { tx, result: &Err(Error::Unknown) };
        self.record(&Report { label: 0, key, start: now, end: now, group: None, operation });
    }

    fn begin_write(&self, now: Duration, spend: &Spend, label: u64) {
        let (now, tx) = (Time(now.as_micros() as u64), spend.signed().expect("the sums agree").tx);
        let operation =
            Operation::Write { has_settle: false, spend, tx, result: &Err(Error::Unavailable) };
        self.record(&Report {
            label,
            key: spend.key,
            start: now,
            end: now,
            group: None,
            operation,
        });
    }

    /// Records the facts of an honest node's roster that are new.
    pub fn observe(&self, world: &World, roster: &Roster) {
        let Pages { events, stages, .. } = &mut *self.0.borrow_mut();
        for seat in roster.seats_under(Prefix::ROOT) {
            let known = stages.entry(seat.key).or_insert(Stage::ABSENT);
            if seat.stage > *known {
                *known = seat.stage;
                let at_us = world.now().as_micros() as u64;
                events.push(Event::Roster {
                    at_us,
                    node: seat.key,
                    position: seat.position,
                    stage: seat.stage,
                });
            }
        }
    }

    /// How many changes of the roster there were.
    pub fn facts(&self) -> u64 {
        let is_change = |event: &&Event| matches!(event, Event::Roster { stage, .. } if *stage > Stage::FOUNDER);
        self.0.borrow().events.iter().filter(is_change).count() as u64
    }

    pub fn check(&self, network: &Network) -> Checked {
        let mut checker =
            Checker::new(network.id().0, network.quorum(), network.genesis().supply.0);
        self.0.borrow().events.iter().for_each(|event| checker.observe(event.clone()));
        let verdict = checker.finish();
        require!("history", verdict.violations == 0, "{}", verdict.examples[0]);
        Ok(())
    }
}
