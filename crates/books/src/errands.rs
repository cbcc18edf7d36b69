//! The upkeep that takes the seed, and that a desk sends along on a trip to the signer.
//!
//! Files keep these encodings: change nothing.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_client::{NoteId, spare_inbox};
use thistle_crypto::Signature;
use thistle_money::{Genesis, Note, OneTimeKey, WalletKeys};
use thistle_protocol::inbox::{Clearance, Countersignature};
use thistle_protocol::limits::MAX_NOTE_IDS;

/// The most notes of either kind that one trip takes. Each has about 1 KiB.
pub const MAX_ERRANDS: usize = 4096;

/// What a desk asks to have signed. None of it pays anybody.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Errands {
    /// Notes of releases up to 0.4.0 whose coins wait for their collection, each after its address's number.
    pub uncollected: Vec<(u32, Note)>,
    /// Notes that the desk has done with. They come whole, so that the signer can keep what a lying desk has it clear.
    pub uncleared: Vec<Uncleared>,
}

/// Notes of one inbox.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Uncleared {
    pub address_number: u32,
    pub is_spare: bool,
    pub notes: Vec<Note>,
}

/// What comes back. It may be used at any time, and again.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedErrands {
    /// Each paid key, and its signature of its collection.
    pub collections: Vec<(OneTimeKey, Signature)>,
    pub clearances: Vec<(Clearance, Countersignature)>,
}

impl Errands {
    pub fn collections(&self) -> usize {
        self.uncollected.len()
    }

    pub fn clearings(&self) -> usize {
        self.uncleared.iter().map(|inbox| inbox.notes.len()).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.collections() + self.clearings() == 0
    }

    /// `None` if no honest desk asks for these.
    ///
    /// A key commits to its note's version, so one that this signs for can sign nothing else, at any copy.
    pub fn sign(&self, keys: &WalletKeys, genesis: &Genesis) -> Option<SignedErrands> {
        if self.collections().max(self.clearings()).max(self.uncleared.len()) > MAX_ERRANDS {
            return None;
        }
        let (network, view, mut signed) = (genesis.id(), keys.view(), SignedErrands::default());
        for (number, note) in &self.uncollected {
            // A coin of genesis is spent as it is.
            let paid = view
                .receiver(*number)
                .open(note, genesis)
                .ok()
                .filter(|it| it.parents.is_some())?;
            let collection = view.collection(network, &paid.coin, paid.version).ok()??;
            let spend = keys.sign(&collection.assembled, &paid.coin).ok()?;
            signed.collections.push((spend.key, spend.signature));
        }
        for Uncleared { address_number, is_spare, notes } in &self.uncleared {
            let first = view.receiver(*address_number).inbox_secret(network);
            let inbox =
                if *is_spare { first.tweaked(&spare_inbox(&first.public()).0) } else { first };
            let keeper = keys.clearing_secret(*address_number, network);
            for notes in notes.chunks(MAX_NOTE_IDS) {
                let plain = Clearance::new(network, &inbox, notes.iter().map(NoteId::of).collect());
                let countersignature = Countersignature::new(network, &keeper, &plain);
                signed.clearances.push((plain, countersignature));
            }
        }
        Some(signed)
    }
}
