//! The lines of a history. All times are microseconds on one clock.

use serde::{Deserialize, Serialize};
use thistle_crypto::{Hash, PublicKey, Signature};
use thistle_overlay::{GroupId, Position, Quorum, Stage};

/// The version of the format. Version 1 is of releases up to 0.4.0, which had no settles of locks.
pub const VERSION: u32 = 2;

/// One line. `Network` comes first; the others may come in any order.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
#[allow(missing_docs, reason = "docs/history.md defines every field")]
pub enum Event {
    /// What the history is of.
    Network { version: u32, network: Hash, f: Quorum, supply: u64, genesis: Option<Roots> },
    /// A node was first seen at this stage.
    Roster { at_us: u64, node: PublicKey, position: Position, stage: Stage },
    /// The members, in order of position, of a group that certificates name.
    Group { id: GroupId, members: Vec<(PublicKey, Stage)> },
    /// A client offered a spend.
    Write(Box<Write>),
    /// A client made a quorum read.
    Read(Box<Read>),
    /// A client wrote a settle, or read one.
    Settle(Box<Settle>),
    /// A client that knew only a settle's address waited there, and got its certificate.
    Awaited { start_us: u64, address: Hash, tx: Hash, certificate: Box<Certificate> },
    /// A recipient without caches checked that `parents` are all valid spends of `tx`.
    Verify { start_us: u64, end_us: u64, tx: Hash, parents: Vec<PublicKey>, valid: bool },
    /// A short read found that a majority speaks for this spend.
    Saved { at_us: u64, key: PublicKey, tx: Hash },
    /// A wallet showed the coin `key` as received.
    Credit { at_us: u64, wallet: u32, key: PublicKey, amount: u64 },
    /// An honest payment. `owed` says that the payer had the money.
    Payment { id: String, due_us: u64, final_us: Option<u64>, owed: bool },
    /// A wallet's spendable balance at the end, and the range that the payments allow.
    Balance {
        wallet: u32,
        spendable: u64,
        #[serde(default)]
        pending: u64,
        least: u64,
        most: u64,
    },
    /// A fault was complete at `at_us`. One that undoes another began then.
    Fault { at_us: u64, kind: FaultKind, nodes: Vec<PublicKey> },
    /// A node that is no founder and bought no ticket is in some node's roster.
    Intruder { at_us: u64, node: PublicKey },
    /// A node process ended without being told to.
    Crash { at_us: u64, node: PublicKey, cause: String },
    /// How long after `from_us` every working member, asked singly, showed `key` as burnt.
    Burn { key: PublicKey, from_us: u64, until_us: u64, done: bool },
    /// How long after a fault at `from_us` every member, asked singly, held `records` spends.
    Repair { cause: FaultKind, records: usize, from_us: u64, until_us: u64, done: bool },
    /// After all faults were over, no quorum would answer for a saved spend.
    Unreadable { at_us: u64, key: PublicKey },
    /// The product's audit found `spends` saved spends. Clients had seen `spends_known` before it began.
    Audit {
        done: bool,
        sound: bool,
        spends: u64,
        spends_known: u64,
        /// The cells that it could not read, if it found no fault. Each says whether it has a group
        /// that stayed beyond the premise.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        unverified: Vec<(String, bool)>,
    },
    /// The run ended.
    End { at_us: u64 },
}

/// What the network's id is the hash of, besides the supply.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Roots {
    /// A digest of the rules and the founders.
    pub charter: Hash,
    /// The hash at the root of the genesis outputs.
    pub root: Hash,
}

/// A node of a Merkle sum tree.
pub type Sum = (Hash, u64);

/// One attempt to save a spend.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "docs/history.md defines every field")]
pub struct Write {
    pub client: u64,
    /// The client stands with the nodes that a partition cuts off.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub far: bool,
    pub start_us: u64,
    pub end_us: u64,
    pub key: PublicKey,
    pub tx: Hash,
    pub signature: Signature,
    /// Whether an honest wallet signed it.
    pub honest: bool,
    /// Its settle was sent with it, so its acknowledgements are vouches.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_settle: bool,
    pub coin: Coin,
    /// The keys and amounts of all the transaction's inputs.
    pub inputs: Vec<(PublicKey, u64)>,
    /// For each input, the first key of the transaction that paid it (none for genesis), and its index.
    #[serde(default)]
    pub sources: Vec<(Option<PublicKey>, u32)>,
    /// The root of the outputs, in the spends that do not carry them.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub root: Option<Sum>,
    /// The digest of the seat that a ticket buys.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ticket: Option<Hash>,
    /// Only the spend of the first input carries them. A ticket's are empty.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub outputs: Option<Vec<(PublicKey, u64)>>,
    pub result: WriteResult,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cause: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub certificate: Option<Certificate>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub proof: Option<Proof>,
}

/// The output that a spend claims to spend.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Coin {
    /// The transaction that paid it, or none for genesis.
    pub source: Option<Hash>,
    /// The input keys of that transaction.
    pub parents: Vec<PublicKey>,
    /// Its place among that transaction's outputs.
    pub index: u32,
    /// Base units.
    pub amount: u64,
    /// For a genesis coin, the siblings on the way to the root, lowest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub path: Vec<Sum>,
}

/// Signed acknowledgements, as the client held them at `at_us`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "docs/history.md defines every field")]
pub struct Certificate {
    pub at_us: u64,
    pub group: GroupId,
    pub acknowledgements: Vec<Acknowledgement>,
}

/// One member's signature on the root of a tree that holds the write's statement.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "docs/history.md defines every field")]
pub struct Acknowledgement {
    pub node: PublicKey,
    pub stage: Stage,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub name: Option<GroupId>,
    pub path: Vec<Hash>,
    pub signature: Signature,
}

/// Two transaction ids, each with one key's signature.
pub type Proof = [(Hash, Signature); 2];

/// How a write ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WriteResult {
    /// A quorum confirmed that it is saved.
    Committed,
    /// The group gave a lasting reason against it.
    Refused,
    /// The key has signed another transaction.
    Burnt,
    /// It was never sent.
    Unavailable,
    /// It was sent, and no quorum answered.
    Unknown,
}

/// One quorum read.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "docs/history.md defines every field")]
pub struct Read {
    pub client: u64,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub far: bool,
    pub start_us: u64,
    pub end_us: u64,
    pub key: PublicKey,
    pub result: ReadResult,
    /// The group whose quorum answered.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub group: Option<GroupId>,
    /// The spend that is valid, pending, unsaved, or was saved before the burn.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tx: Option<Hash>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub proof: Option<Proof>,
}

/// How a read ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReadResult {
    /// A spend is saved.
    Valid,
    /// A spend is present, and may or may not be saved.
    Pending,
    /// A spend is present, and is not saved.
    Unsaved,
    /// A quorum holds no spend.
    Absent,
    /// The key has signed two transactions.
    Burnt,
    /// No quorum answered.
    Unavailable,
}

/// One write or read of the settle of `key`'s spend in `tx`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "docs/history.md defines every field")]
pub struct Settle {
    pub client: u64,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub far: bool,
    pub start_us: u64,
    pub end_us: u64,
    pub key: PublicKey,
    pub tx: Hash,
    /// False for a read, which gets no vouches.
    pub sent: bool,
    pub result: SettleResult,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub certificate: Option<Certificate>,
}

/// How the write or read of a settle ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SettleResult {
    /// It is saved.
    Saved,
    /// A quorum vouched for it, so its parent is saved.
    Vouched,
    /// A quorum denied it.
    Unsaved,
    /// A quorum denied it, and its parent too.
    Unpaid,
    /// A quorum denied it, and its parent's key is burnt.
    Burnt,
    /// A quorum answered, and showed none of those.
    Contested,
    /// No quorum answered.
    Unknown,
}

/// What can be done to nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    /// Ends the process abruptly, and keeps its disk.
    Kill,
    /// Undoes the last `Kill`.
    Restart,
    /// Freezes the process.
    Pause,
    /// Undoes the last `Pause`.
    Resume,
    /// Cuts nodes off from the rest, both ways.
    Partition,
    /// A one-way partition: the rest do not hear these nodes.
    Mute,
    /// A one-way partition: these nodes do not hear the rest.
    Deafen,
    /// Undoes the last partition of any kind.
    Heal,
    /// Every link loses a share of its datagrams, until the next `Loss`.
    Loss,
    /// Restarts a node with its key and an empty disk.
    Wipe,
    /// Restarts a node with an old copy of its disk.
    Rollback,
    /// New nodes buy tickets and join.
    Join,
    /// A node vanishes for good, unannounced.
    Leave,
    /// A node hands over its records and exits.
    Retire,
    /// A node lies from now on, together with all other liars.
    Lie,
}

impl FaultKind {
    /// The kind that ends this one, if any does.
    pub fn undone_by(self) -> Option<Self> {
        match self {
            Self::Kill => Some(Self::Restart),
            Self::Pause => Some(Self::Resume),
            Self::Partition | Self::Mute | Self::Deafen => Some(Self::Heal),
            _ => None,
        }
    }

    /// Whether this kind ends an earlier fault.
    pub fn is_undoing(self) -> bool {
        matches!(self, Self::Restart | Self::Resume | Self::Heal)
    }
}
