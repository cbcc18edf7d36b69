//! What passes between a run and its wallets. Times are microseconds on the run's clock.

use std::{fmt, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use thistle_crypto::Hash;
use thistle_fleet::Usage;
use thistle_money::{Input, Note, OneTimeKey, Origin, Source, TxId, WalletAddress};
use thistle_overlay::Peer;

/// A line of the trace that moves money.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Label {
    Payment(usize),
    DoubleSpend(usize),
}

/// What a payer writes to a recipient, so that each coin names its payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Memo {
    pub label: Label,
    /// The recipient is offline for this coin until then.
    pub claim_us: u64,
}

impl fmt::Display for Memo {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (kind, index) = match self.label {
            Label::Payment(index) => ('p', index),
            Label::DoubleSpend(index) => ('d', index),
        };
        write!(formatter, "{kind}{index}@{}", self.claim_us)
    }
}

impl Memo {
    pub fn parse(text: &str) -> Option<Self> {
        let (name, claim_us) = text.split_once('@')?;
        let label = match name.split_at_checked(1)? {
            ("p", index) => Label::Payment(index.parse().ok()?),
            ("d", index) => Label::DoubleSpend(index.parse().ok()?),
            _ => return None,
        };
        Some(Self { label, claim_us: claim_us.parse().ok()? })
    }
}

/// What a thread of wallets is told.
#[derive(Serialize, Deserialize)]
pub enum Cue {
    /// Comes before any other cue for the wallet.
    Open { wallet: u32, seed: Hash, genesis_note: Option<Encoded<Box<Note>>> },
    /// Each of these pays all that it has to itself, in so many coins, and syncs. Later cues wait for that.
    PayThemselves { wallets: Vec<u32>, coins: u64 },
    /// From now on each wallet is a phone, which is open only while it has a reason to be online.
    BecomePhones,
    /// To the thread of one phone: tidy up, and end.
    Close,
    /// Close the phones that are still open. They are ordinary wallets again.
    PutAway,
    /// One more reason to be online. With `cold_seeds`, the wallet forgets its routes.
    Arrive { wallet: u32, at_us: u64, cold_seeds: Option<Vec<Peer>> },
    /// One reason fewer.
    Depart { wallet: u32, at_us: u64 },
    /// A coin for which the wallet was made cold has come.
    Warm { wallet: u32 },
    /// The recipients are few enough for one transaction.
    Pay { wallet: u32, at_us: u64, memo: Memo, to: Vec<(Encoded<WalletAddress>, u64)> },
    /// Pays the key of a double spend.
    Fund { wallet: u32, index: usize, key: OneTimeKey, amount: u64 },
    /// Half of a double spend, handed over directly.
    Import { wallet: u32, note: Encoded<Box<Note>> },
    /// Tell what the thread has used so far.
    Measure,
    /// The payments are over: spends that are saved from now on are not on the run's list.
    Intermission,
    /// Saved spends to read in the end.
    ReadBack(Vec<OneTimeKey>),
    /// Check the balances, read the spends back, and end. Each check may take `limit`, and each step `budget`.
    Finish { limit: Duration, budget: Option<Duration> },
}

/// When a payment passed each point in its payer's wallet.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Milestones {
    /// The wallet was told to pay.
    pub ordered_us: u64,
    /// It began to write the first spend.
    pub signed_us: u64,
    /// The last write ended.
    pub written_us: u64,
}

/// How a payer stood when one of its payments had been unsaved for 5 s.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Standing {
    pub spendable: u64,
    pub pending: u64,
    pub frozen: u64,
    /// How many of its log's three homes were in its host's list of stalled cells.
    pub homes_listed: usize,
}

/// What a thread of wallets tells.
#[derive(Serialize, Deserialize)]
pub enum Tidings {
    /// The thread with this number has done a `PayThemselves`, but for these failures.
    PaidThemselves(usize, Vec<String>),
    /// A `PutAway` is done.
    PutAway,
    /// The spends of a `Pay` are saved.
    Paid {
        wallet: u32,
        at_us: u64,
        index: usize,
        amount: u64,
        tx: TxId,
        lead: Encoded<Source>,
        milestones: Option<Milestones>,
    },
    /// The payment with this index is taking long.
    Stuck(usize, Standing),
    /// The spends of a `Fund` are saved.
    Funded {
        wallet: u32,
        index: usize,
        coin: Encoded<Box<(Input, Origin)>>,
    },
    /// A wallet showed a coin as received. On another machine, that may have been as late as `latest_us`.
    Credit {
        wallet: u32,
        at_us: u64,
        latest_us: u64,
        label: Label,
        key: OneTimeKey,
        amount: u64,
    },
    /// Anything is pending only if the wallet could not finish its sync.
    Balance {
        wallet: u32,
        spendable: u64,
        pending: u64,
        frozen: u64,
        has_synced: bool,
        /// Some of its coins, if any are frozen.
        coins: Vec<OneTimeKey>,
    },
    Unreadable(OneTimeKey),
    /// How many of the last checks were made.
    Checked {
        /// The thread's number, and its host's list of stalled cells after the last syncs.
        listed: (usize, Vec<String>),
        wallets_synced: usize,
        spends_reread: usize,
    },
    /// For the report's notes.
    Remark(String),
    /// What the thread with this number had used at a `Measure`.
    Used(usize, Usage),
    /// The thread with this number has ended.
    Ended(usize, Result<(), String>),
}

/// A value that has a borsh form, as hex.
pub struct Encoded<T>(pub T);

impl<T: BorshSerialize> Serialize for Encoded<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&hex::encode(
            borsh::to_vec(&self.0).expect("encoding into memory succeeds"),
        ))
    }
}

impl<'de, T: BorshDeserialize> Deserialize<'de> for Encoded<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = hex::decode(<String as Deserialize>::deserialize(deserializer)?)
            .map_err(D::Error::custom)?;
        borsh::from_slice(&bytes).map(Self).map_err(D::Error::custom)
    }
}
