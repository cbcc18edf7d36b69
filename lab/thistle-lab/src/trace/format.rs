//! The lines of a trace, as they are written.

use std::{collections::BTreeMap, fmt};

use serde::{Deserialize, Serialize};
use serde_json::{Number, Value};
use thistle_history::FaultKind;

/// A recipient's wallet number, and an amount in base units.
pub type Transfer = (u32, u64);

/// Fields that this version does not know. They are reported, not dropped in silence.
pub type Unknown = BTreeMap<String, Value>;

/// The name of a payment.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(untagged, expecting = "an id must be a whole number or a string")]
pub enum Id {
    Number(i64),
    Text(String),
}

impl fmt::Display for Id {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Number(number) => number.fmt(formatter),
            Self::Text(text) => write!(formatter, "{text:?}"),
        }
    }
}

/// One line of a trace.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "op", rename_all = "snake_case")]
pub enum Line {
    Setup {
        wallets: u32,
        balance: u64,
        #[serde(skip_serializing_if = "Option::is_none")]
        balances: Option<BTreeMap<String, u64>>,
        #[serde(skip_serializing_if = "Option::is_none")]
        phones: Option<bool>,
        #[serde(flatten)]
        unknown: Unknown,
    },
    Pay {
        id: Id,
        at_ms: Number,
        from: u32,
        to: Vec<Transfer>,
        #[serde(skip_serializing_if = "Option::is_none")]
        after: Option<Id>,
        #[serde(skip_serializing_if = "Option::is_none")]
        claim_after_ms: Option<Number>,
        #[serde(skip_serializing_if = "Option::is_none")]
        cold: Option<bool>,
        #[serde(flatten)]
        unknown: Unknown,
    },
    DoubleSpend {
        id: Id,
        at_ms: Number,
        from: u32,
        to: [Transfer; 2],
        #[serde(skip_serializing_if = "Option::is_none")]
        gap_ms: Option<Number>,
        #[serde(flatten)]
        unknown: Unknown,
    },
    Fault {
        at_ms: Number,
        kind: FaultKind,
        #[serde(skip_serializing_if = "Option::is_none")]
        fraction: Option<f64>,
        #[serde(skip_serializing_if = "Option::is_none")]
        machines: Option<u16>,
        #[serde(skip_serializing_if = "Option::is_none")]
        provider: Option<bool>,
        #[serde(flatten)]
        unknown: Unknown,
    },
    Stage {
        at_ms: Number,
        name: String,
        #[serde(flatten)]
        unknown: Unknown,
    },
    Flood {
        at_ms: Number,
        kind: FloodKind,
        per_s: u32,
        for_ms: Number,
        #[serde(flatten)]
        unknown: Unknown,
    },
}

/// What an abusive client sends to one cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FloodKind {
    /// Truly signed spends whose parents do not exist.
    JunkSpends,
    /// Reads of addresses that hold nothing.
    Reads,
    /// Notes for a few inboxes that nobody clears, with the toll of a quiet node.
    Notes,
    /// Valid payments from the client to itself.
    SelfPayments,
    /// Settles of spends that do not exist, with vouches that fail only by their signatures.
    Settles,
    /// Hints for a few inboxes, each with its toll.
    Hints,
}

impl Line {
    /// The fields of this line that mean nothing here.
    pub fn unknown(&self) -> &Unknown {
        let (Self::Setup { unknown, .. }
        | Self::Pay { unknown, .. }
        | Self::DoubleSpend { unknown, .. }
        | Self::Fault { unknown, .. }
        | Self::Stage { unknown, .. }
        | Self::Flood { unknown, .. }) = self;
        unknown
    }
}
