//! The things that a group promises to keep.

use thistle_money::{Address, TxId};
use thistle_node::Node;
use thistle_protocol::inbox::NoteId;
use thistle_protocol::replication::{Item, Key, Kind};
use thistle_protocol::slot::{Ballot, Slot};
use thistle_protocol::{Record, ShortId};

/// Something that members vouch for one by one, and that is *saved* once a majority has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Subject {
    Spend(Address, TxId),
    /// The value proposed for a slot at this ballot, such as a wallet's intent.
    Intent(Address, Ballot),
    Note(Address, NoteId),
}

impl Subject {
    pub fn address(self) -> Address {
        let (Self::Spend(address, _) | Self::Intent(address, _) | Self::Note(address, _)) = self;
        address
    }

    /// Whether `node` would tell a reader of this, or of something that rightly replaces it.
    pub fn is_known_to(self, node: &Node) -> bool {
        match self {
            Self::Spend(address, tx) => record(node, address)
                .is_some_and(|record| record.tx == tx || record.rival.is_some()),
            Self::Intent(address, ballot) => {
                let is_past = |slot: &Slot| {
                    slot.accepted_ballot() >= Some(ballot)
                        || slot
                            .highest()
                            .is_some_and(|highest| highest.generation > ballot.generation)
                };
                matches!(item(node, address, Kind::Slot), Some(Item::Slot(slot)) if is_past(&slot))
                    || record(node, address).is_some()
            }
            Self::Note(address, id) => item(node, address, Kind::Note(id)).is_some(),
        }
    }
}

/// What `node` holds of the key at `address`.
pub fn record(node: &Node, address: Address) -> Option<Record> {
    match item(node, address, Kind::Spend) {
        Some(Item::Spend(record)) => Some(record),
        _ => None,
    }
}

/// Whether `node` has marked the spend of `tx`, in its key's record or beside it.
pub fn has_mark(node: &Node, address: Address, tx: TxId) -> bool {
    [Kind::Spend, Kind::Marked(ShortId::of(tx))].into_iter().any(|kind| {
        matches!(item(node, address, kind), Some(Item::Spend(it)) if it.is_marked() && it.tx == tx)
    })
}

fn item(node: &Node, address: Address, kind: Kind) -> Option<Item> {
    node.item(&Key { address, kind }).expect("a virtual disk can be read")
}
