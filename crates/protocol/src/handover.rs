//! The messages with which nodes seal and release cells.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::{Hash, PublicKey, Signature, hash};
use thistle_money::NetworkId;
use thistle_overlay::{Cell, Position, Prefix, Stage, View};

use crate::Level;
use crate::limits::MAX_PAGE_ENTRIES;
use crate::replication::Cursor;

/// One step of a handover.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    /// Asks for a report, now and whenever it changes in the next moments.
    Ask(Ask),
    /// A node's state in a zone, in the asker's own view.
    Report(Box<Report>),
    /// The sender's view of the zone is not the asker's, so one of them lacks facts.
    Differs {
        /// The ask's id.
        id: u64,
        /// The prefix of the sender's view.
        scope: Prefix,
    },
    /// A leaver's last report, from itself or from a neighbour that kept it.
    Farewell(Box<Farewell>),
    /// The sender keeps the receiver's farewell durably.
    FarewellKept,
}

/// Opens a hearing.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ask {
    /// Unpredictable, and new for each view.
    pub id: u64,
    /// The zone asked about.
    pub zone: Prefix,
    /// The digest of the asker's view of it.
    pub view: Hash,
    /// From a node that wants to drop records: the end of its log, which members must copy.
    pub handing_over: Option<Cursor>,
    /// Nodes that left and have not answered, whose farewells the asker would like.
    #[borsh(deserialize_with = "crate::bounded::first::<MAX_PAGE_ENTRIES, _>")]
    pub missing: Vec<Position>,
    /// From a node that is leaving for good: report only once you hold this stage of mine.
    pub left: Option<Stage>,
    /// Cells that the asker could seal if the claims that it has were binding.
    pub sealable: Vec<Cell>,
    /// The asker's level. Only a node that has stored the same one reports.
    pub level: Level,
}

/// What a node owes in one cell.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Claim {
    /// The cell.
    pub cell: Cell,
    /// The views that it owes a hearing, oldest first, as indexes into [`Report::views`]. A node
    /// with a base that owes none is sealed.
    pub owed: Vec<u8>,
    /// The first of them is known to have been sealed.
    pub has_base: bool,
    /// It is sealed, and holds every record and mark there that the asker is handing over.
    pub holds_askers: bool,
    /// It will owe the present view too. Otherwise the claim counts towards no seal.
    pub is_binding: bool,
    /// The depth of the narrowest view that it has ever had anywhere in the cell.
    pub deepest: u8,
}

/// A node's answer at a hearing. It says nothing of a cell that it released in this view.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Report {
    /// The ask's id.
    pub id: u64,
    /// The sender answers for its incarnations from this one on: those that used its disk.
    pub since: Stage,
    /// The report counts once the asker has copied the sender's log up to here.
    pub cursor: Cursor,
    /// And only if the sender has dropped nothing meanwhile.
    pub drops: u64,
    /// The views that the claims name.
    pub views: Vec<View>,
    /// Disjoint cells of the zone.
    pub claims: Vec<Claim>,
}

/// The report that a leaver leaves behind, which counts in every later view.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Farewell {
    /// The leaver.
    pub key: PublicKey,
    /// As in [`Report::since`].
    pub since: Stage,
    /// The stage with which it left. It answers for no later one.
    pub left: Stage,
    /// Each view in which it was released, with the cells that it released. A view with no cells
    /// gives only a scope: the leaver once had a view there, narrower than that of its release.
    pub released: Vec<(View, Vec<Cell>)>,
    /// By the leaver, on [`Self::digest`].
    pub signature: Signature,
}

impl Farewell {
    /// What the leaver signs.
    pub fn digest(&self, network: NetworkId) -> Hash {
        hash("thistle/farewell", &(network, self.since, self.left, &self.released))
    }
}
