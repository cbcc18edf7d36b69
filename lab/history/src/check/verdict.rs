//! What a checker finds.

use std::{collections::BTreeMap, fmt};

use serde::Serialize;

/// Enough to see a pattern; a broken run can break one rule millions of times.
const EXAMPLES_PER_RULE: u64 = 10;

/// A promise, or one part of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Rule {
    /// A certificate holds true acknowledgements from a quorum of the closest nodes.
    Certificate,
    /// Once a spend is saved, every read returns it or a burn.
    Durability,
    /// No value is made or spent twice.
    Supply,
    /// At most one spend of a key is ever accepted.
    DoubleSpend,
    /// A burn has a proof, shows within 60 seconds of healing, and never goes away.
    Burn,
    /// No spend or settle is accepted whose parent is missing, unsaved or burnt.
    Parents,
    /// Nothing is answered without a quorum of running nodes.
    Quorum,
    /// Full replication is back within 10 minutes.
    Repair,
    /// No one-time key is paid twice.
    KeyReuse,
    /// An honest wallet never signs two transactions with one key.
    HonestBurn,
    /// A wallet shows a coin as received once, and only when its payment is final.
    Finality,
    /// Every wallet ends with what it was paid less what it paid.
    Balance,
    /// Every honest payment ends up final, and no node crashes.
    Progress,
}

/// One breach.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Violation {
    /// What was broken.
    pub rule: Rule,
    /// Where and how.
    pub detail: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}: {}", self.rule, self.detail)
    }
}

/// The result of checking a history.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Verdict {
    /// How many breaches there are in all.
    pub violations: u64,
    /// How many there are of each rule.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub violations_by_rule: BTreeMap<Rule, u64>,
    /// The first few of each rule.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub examples: Vec<Violation>,
    /// Lines checked.
    pub events: u64,
    /// Signatures verified.
    pub signatures_checked: u64,
    /// Honest payments.
    pub payments_offered: u64,
    /// Those that became final for all their recipients.
    pub payments_final: u64,
    /// Distinct spends that a client saw saved.
    pub spends_saved: u64,
    /// Distinct settles that a client saw saved.
    pub settles_saved: u64,
    /// The longest time for a conflict to show as burnt.
    pub burn_s_max: Option<f64>,
    /// The longest time for full replication to return.
    pub repair_s_max: Option<f64>,
    /// The longest time after a change of the roster at which a write began that an outdated group saved.
    pub roster_lag_s_max: Option<f64>,
}

impl Verdict {
    pub(super) fn breach(&mut self, rule: Rule, detail: fmt::Arguments<'_>) {
        self.violations += 1;
        let count = self.violations_by_rule.entry(rule).or_default();
        *count += 1;
        if *count <= EXAMPLES_PER_RULE {
            self.examples.push(Violation { rule, detail: detail.to_string() });
        }
    }
}

/// Records a breach of `rule` unless the condition holds.
macro_rules! require {
    ($verdict:expr, $rule:ident, $holds:expr, $($detail:tt)+) => {{
        let holds: bool = $holds;
        if !holds {
            $verdict.breach($crate::Rule::$rule, format_args!($($detail)+));
        }
    }};
}
pub(super) use require;
