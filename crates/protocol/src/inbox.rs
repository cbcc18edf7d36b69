//! Inboxes: where payers leave notes that only the recipient can list or clear.
//!
//! The first half of an inbox's address is that of the key that lists it, and the second half that of the
//! key that clears it. So a wallet's view key lists notes that only its seed can clear. A listing also
//! shows the *plain* inbox, where one key does both, and where releases before 0.4.0 left their notes.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::{Hash, PublicKey, SecretKey, Signature, hash};
use thistle_money::{Address, Hint, NetworkId, Note, WalletAddress};

/// Names a note or a clearance within one inbox: half of its hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize)]
pub struct NoteId(pub [u8; 16]);

impl NoteId {
    /// The id of `note`.
    pub fn of(note: &Note) -> Self {
        Self::from_hash(hash("thistle/note-id", note))
    }

    fn from_hash(hash: Hash) -> Self {
        Self(std::array::from_fn(|index| hash.0[index]))
    }
}

/// Names the key that may clear an inbox: the second half of that key's address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Keeper(pub [u8; 16]);

impl Keeper {
    /// The name of `key`.
    pub fn of(key: &PublicKey) -> Self {
        Self::at(&Address::of(key))
    }

    /// The keeper of the inbox at `address`.
    pub fn at(address: &Address) -> Self {
        Self(std::array::from_fn(|index| address.0.0[16 + index]))
    }
}

/// Who lists an inbox, and who clears it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Inbox {
    /// It lists the inbox, and alone decides which group holds it.
    pub key: PublicKey,
    /// It clears the inbox.
    pub keeper: Keeper,
}

impl Inbox {
    /// Where payments to `address` are announced.
    pub fn of(address: &WalletAddress) -> Self {
        Self { key: address.inbox_key(), keeper: Keeper::of(&address.clearing_key()) }
    }

    /// Where its notes are kept.
    pub fn address(&self) -> Address {
        let mut address = Address::of(&self.key);
        address.0.0[16..].copy_from_slice(&self.keeper.0);
        address
    }
}

/// The plain inbox of a key.
impl From<PublicKey> for Inbox {
    fn from(key: PublicKey) -> Self {
        Self { key, keeper: Keeper::of(&key) }
    }
}

/// Lets one client read an inbox. It names the client's transport key, so it is useless to the
/// members that see it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Pass {
    /// The inbox's key.
    pub inbox: PublicKey,
    /// Which of that key's inboxes is read, beside the plain one.
    pub keeper: Keeper,
    /// By that key.
    pub signature: Signature,
}

impl Pass {
    /// A pass to the plain inbox, for the client whose transport key is `reader`.
    pub fn new(network: NetworkId, inbox: &SecretKey, reader: &PublicKey) -> Self {
        let signature = inbox.sign(&Self::digest(network, reader));
        Self { inbox: inbox.public(), keeper: Keeper::of(&inbox.public()), signature }
    }

    /// The addresses that it opens: the keeper's inbox, and the plain one. They may be the same.
    pub fn addresses(&self) -> [Address; 2] {
        [Inbox { key: self.inbox, keeper: self.keeper }.address(), Address::of(&self.inbox)]
    }

    fn digest(network: NetworkId, reader: &PublicKey) -> Hash {
        hash("thistle/inbox-pass", &(network, reader))
    }

    /// What to verify, for [`thistle_crypto::verify_batch`].
    pub fn batch_item(
        &self,
        network: NetworkId,
        reader: &PublicKey,
    ) -> (PublicKey, Hash, Signature) {
        (self.inbox, Self::digest(network, reader), self.signature)
    }
}

/// The owner's order to drop some notes. Members keep it and pass it on, so the notes stay gone.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Clearance {
    /// The key that clears the inbox.
    pub inbox: PublicKey,
    /// At most [`MAX_NOTE_IDS`](crate::limits::MAX_NOTE_IDS).
    pub ids: Vec<NoteId>,
    /// By that key.
    pub signature: Signature,
}

impl Clearance {
    /// Signs the order.
    pub fn new(network: NetworkId, inbox: &SecretKey, ids: Vec<NoteId>) -> Self {
        let signature = inbox.sign(&Self::digest(network, &ids));
        Self { inbox: inbox.public(), ids, signature }
    }

    fn digest(network: NetworkId, ids: &[NoteId]) -> Hash {
        hash("thistle/inbox-clearance", &(network, ids))
    }

    /// What to verify, for [`thistle_crypto::verify_batch`].
    pub fn batch_item(&self, network: NetworkId) -> (PublicKey, Hash, Signature) {
        (self.inbox, Self::digest(network, &self.ids), self.signature)
    }

    /// Whether the inbox's owner signed this.
    pub fn verify(&self, network: NetworkId) -> bool {
        self.inbox.verify(&Self::digest(network, &self.ids), &self.signature)
    }

    /// The name under which members keep it.
    pub fn id(&self) -> NoteId {
        NoteId::from_hash(hash("thistle/clearance-id", &self.ids))
    }
}

/// A keeper's signature on the ids of a [`Clearance`] of the plain inbox, so that one request clears both.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Countersignature {
    /// The keeper's key.
    pub keeper: PublicKey,
    /// By that key.
    pub signature: Signature,
}

impl Countersignature {
    /// Signs the ids of `plain`.
    pub fn new(network: NetworkId, keeper: &SecretKey, plain: &Clearance) -> Self {
        let signature = keeper.sign(&Clearance::digest(network, &plain.ids));
        Self { keeper: keeper.public(), signature }
    }

    /// The address of the keeper's inbox, and its clearance, which has yet to be verified.
    pub fn clearance(&self, plain: &Clearance) -> (Address, Clearance) {
        let Self { keeper, signature } = *self;
        let inbox = Inbox { key: plain.inbox, keeper: Keeper::of(&keeper) };
        (inbox.address(), Clearance { inbox: keeper, ids: plain.ids.clone(), signature })
    }
}

/// What the puzzle that pays for a note is about.
pub fn toll_subject(inbox: &Address, note: NoteId) -> Hash {
    hash("thistle/note-toll", &(inbox, note))
}

/// What the puzzle that pays for a hint is about.
pub fn hint_toll_subject(inbox: &Address, hint: &Hint) -> Hash {
    hash("thistle/hint-toll", &(inbox, hint))
}
