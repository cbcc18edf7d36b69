//! Deriving the keys of later intents on other cores, while the fold writes earlier ones.

use std::cell::RefCell;

use rayon::prelude::*;
use thistle_money::{NetworkId, PaidKeys, ViewKeys};
use thistle_store::encode;

use super::Books;
use crate::log::Record;
use crate::plan::Plan;

/// A narrower plan is not worth a thread.
const MIN_LINES: usize = 64;

/// Plans that the fold will soon come to, as the books make them out now.
pub struct Foresight {
    plans: Vec<Plan>,
    view: ViewKeys,
    network: NetworkId,
}

/// Their encodings, with their keys. The fold takes only those of the very plan that it has.
#[derive(Default)]
pub struct Foreseen(RefCell<Vec<(Vec<u8>, PaidKeys)>>);

impl Foresight {
    /// Derives the keys while this thread does the `work`.
    pub fn beside<T>(self, work: impl FnOnce() -> T) -> (Foreseen, T) {
        if self.plans.is_empty() {
            return (Foreseen::default(), work());
        }
        let derive = |plan: &Plan| Some((encode(plan), plan.keys(&self.view, self.network)?));
        let mut keys = Vec::new();
        let result = rayon::in_place_scope(|scope| {
            scope.spawn(|_| keys = self.plans.par_iter().filter_map(derive).collect());
            work()
        });
        (Foreseen(keys.into()), result)
    }
}

impl Foreseen {
    pub(super) fn take(&self, plan: &Plan) -> Option<PaidKeys> {
        let mut all = self.0.borrow_mut();
        let encoded = (!all.is_empty()).then(|| encode(plan))?;
        all.extract_if(.., |(it, _)| *it == encoded).next().map(|(_, keys)| keys)
    }
}

impl Books {
    /// Whatever is wrong with an entry is left for the fold to find.
    pub fn foresee(&self, entries: &[Vec<u8>]) -> Foresight {
        let plan = |entry: &Vec<u8>| match Record::decode(entry) {
            Ok(Record::Intent(intent)) => self.plan_of(&intent).ok(),
            _ => None,
        };
        let is_wide =
            |it: &Plan| it.orders.iter().map(|it| it.lines.len()).sum::<usize>() >= MIN_LINES;
        let plans = entries.iter().filter_map(plan).filter(is_wide).collect();
        Foresight { plans, view: self.keys.view.clone(), network: self.network }
    }

    /// It replaces the last.
    pub fn expect(&mut self, foreseen: Foreseen) {
        self.foreseen = foreseen;
    }
}
