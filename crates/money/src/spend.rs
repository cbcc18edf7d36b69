//! Spends: as they are written, and as they are kept.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::{Hash, PublicKey, SecretKey, Signature, hash};

use crate::{
    Address, Genesis, Input, Lock, MAX_SHORTCUTS, NetworkId, OneTimeKey, Origin, Outcome, Parents,
    SpendError, Subtree, Summary, Transaction, TxId,
};

/// A key's signature of one transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Signed {
    /// The transaction.
    pub tx: TxId,
    /// The signature of [`Signed::digest`].
    pub signature: Signature,
}

impl Signed {
    /// Signs `tx`. Signing two transactions with one key burns it.
    pub fn new(network: NetworkId, tx: TxId, secret: &SecretKey) -> Signed {
        Signed { tx, signature: secret.sign(&digest(network, tx)) }
    }

    /// What the key signs.
    pub fn digest(&self, network: NetworkId) -> Hash {
        digest(network, self.tx)
    }

    /// Whether `key` made this signature on `network`.
    #[must_use]
    pub fn verify(&self, network: NetworkId, key: &OneTimeKey) -> bool {
        key.0.verify(&self.digest(network), &self.signature)
    }

    /// The same question as [`Signed::verify`], for [`thistle_crypto::verify_batch`].
    pub fn batch_item(&self, network: NetworkId, key: &OneTimeKey) -> (PublicKey, Hash, Signature) {
        (key.0, self.digest(network), self.signature)
    }
}

/// The id already depends on the network, but a burn proof shows only ids. Without the network here,
/// one honest spend on each of two networks would pass for a burn on both.
fn digest(network: NetworkId, tx: TxId) -> Hash {
    hash("thistle/spend", &(network, tx))
}

/// As much of a transaction as one of its spends carries.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Body {
    /// The first input's spend carries everything, so that the graph can be walked forward.
    Lead(Transaction),
    /// The others leave out the output list.
    Other {
        /// All the inputs.
        inputs: Vec<Input>,
        /// The root of the outputs.
        root: Subtree,
    },
}

/// One input's signature of a transaction, with all that its group needs to check it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Spend {
    /// The network that it is meant for.
    pub network: NetworkId,
    /// The input that signs.
    pub key: OneTimeKey,
    /// The transaction.
    pub body: Body,
    /// See [`Signed`].
    pub signature: Signature,
    /// Who paid `key`.
    pub origin: Origin,
    /// Unsigned hints at distant ancestors, kept only for the first input. See [`Trail`](crate::Trail).
    pub shortcuts: Vec<OneTimeKey>,
}

/// What is left to verify about a well-formed spend.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Checked {
    /// Not yet verified, so that many can be verified in one batch.
    pub signed: Signed,
    /// The transaction that paid the key. `None` for a genesis coin.
    pub parents: Option<Parents>,
}

impl Spend {
    /// The key that is spent.
    pub fn key(&self) -> OneTimeKey {
        self.key
    }

    /// Where it is kept.
    pub fn address(&self) -> Address {
        self.key.address()
    }

    /// The transaction, if this is the spend of its first input.
    pub fn transaction(&self) -> Option<&Transaction> {
        match &self.body {
            Body::Lead(transaction) => Some(transaction),
            Body::Other { .. } => None,
        }
    }

    /// All the transaction's inputs.
    pub fn inputs(&self) -> &[Input] {
        match &self.body {
            Body::Lead(transaction) => &transaction.inputs,
            Body::Other { inputs, .. } => inputs,
        }
    }

    /// Where the parents lie, given that `checked` is its check: the settles of the transaction that paid
    /// its key, or a draw's ticket, which has no settle.
    pub fn parent_addresses(&self, checked: &Checked) -> Vec<Address> {
        let is_draw = self.inputs()[0].is_of_draw();
        let address = |lock: Lock| if is_draw { lock.key.address() } else { lock.address() };
        checked.parents.iter().flat_map(Lock::all).map(address).collect()
    }

    /// Checks the transaction's shape and sums, and returns its id with the unverified signature.
    pub fn signed(&self) -> Result<Signed, SpendError> {
        let summary = match &self.body {
            Body::Lead(transaction) => transaction.summary()?,
            Body::Other { inputs, root } => Summary::new(inputs, Outcome::Pay(*root))?,
        };
        Ok(Signed { tx: summary.id(self.network), signature: self.signature })
    }

    /// Checks everything but the signature and the state of the parents.
    pub fn check(&self, genesis: &Genesis) -> Result<Checked, SpendError> {
        if self.network != genesis.id() {
            return Err(SpendError::WrongNetwork);
        }
        check_shortcuts(&self.shortcuts)?;
        if !self.origin.trail.landmarks.is_empty() {
            return Err(SpendError::TooManyHints);
        }
        let signed = self.signed()?;
        let position = self
            .inputs()
            .iter()
            .position(|input| input.key == self.key)
            .ok_or(SpendError::NotAnInput)?;
        if (position == 0) != matches!(self.body, Body::Lead(_)) {
            return Err(SpendError::MisplacedOutputs);
        }
        let parents = match &self.inputs()[position] {
            input if input.is_of_draw() => Some(self.origin.check_draw(input, genesis)?),
            input => self.origin.check(input, genesis)?,
        };
        Ok(Checked { signed, parents })
    }

    /// [`Spend::check`], and the signature too.
    pub fn verify(&self, genesis: &Genesis) -> Result<Checked, SpendError> {
        let checked = self.check(genesis)?;
        if checked.signed.verify(self.network, &self.key) {
            Ok(checked)
        } else {
            Err(SpendError::BadSignature)
        }
    }

    /// The form in which a saved spend is kept.
    ///
    /// It does not judge the spend: the compact form of a bad one fails [`Compact::verify`], unless only
    /// its origin was bad.
    pub fn compact(&self) -> Compact {
        match &self.body {
            Body::Lead(transaction) => Compact::Lead {
                transaction: transaction.clone(),
                signature: self.signature,
                shortcuts: self.shortcuts.clone(),
            },
            Body::Other { .. } => Compact::Other {
                key: self.key,
                signed: self.signed().unwrap_or(unsigned(self.signature)),
            },
        }
    }
}

fn check_shortcuts(shortcuts: &[OneTimeKey]) -> Result<(), SpendError> {
    if shortcuts.len() <= MAX_SHORTCUTS { Ok(()) } else { Err(SpendError::TooManyHints) }
}

/// Stands for a malformed transaction, which has no id.
fn unsigned(signature: Signature) -> Signed {
    Signed { tx: TxId(Hash::default()), signature }
}

/// A spend without its witness. The transaction is kept once, at its first input.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Compact {
    /// The spend of the first input.
    Lead {
        /// The whole transaction.
        transaction: Transaction,
        /// The first input's signature.
        signature: Signature,
        /// As in [`Spend::shortcuts`]. Two copies of one spend may differ here, so compare spends by id.
        shortcuts: Vec<OneTimeKey>,
    },
    /// The spend of any other input.
    Other {
        /// That input.
        key: OneTimeKey,
        /// Its signature.
        signed: Signed,
    },
}

impl Compact {
    /// The key that is spent. All zeros for a transaction without inputs, which fails [`Compact::check`].
    pub fn key(&self) -> OneTimeKey {
        match self {
            Compact::Lead { transaction, .. } => {
                transaction.inputs.first().map_or(OneTimeKey(PublicKey([0; 32])), |input| input.key)
            }
            Compact::Other { key, .. } => *key,
        }
    }

    /// The key's signature.
    pub fn signature(&self) -> Signature {
        match self {
            Compact::Lead { signature, .. } => *signature,
            Compact::Other { signed, .. } => signed.signature,
        }
    }

    /// The transaction, if this is the spend of its first input.
    pub fn transaction(&self) -> Option<&Transaction> {
        match self {
            Compact::Lead { transaction, .. } => Some(transaction),
            Compact::Other { .. } => None,
        }
    }

    /// Checks the transaction's shape and sums, and returns its id with the unverified signature.
    pub fn check(&self, network: NetworkId) -> Result<Signed, SpendError> {
        match self {
            Compact::Lead { transaction, signature, shortcuts } => {
                check_shortcuts(shortcuts)?;
                Ok(Signed { tx: transaction.id(network)?, signature: *signature })
            }
            Compact::Other { signed, .. } => Ok(*signed),
        }
    }

    /// [`Compact::check`], and the signature too.
    pub fn verify(&self, network: NetworkId) -> Result<Signed, SpendError> {
        let signed = self.check(network)?;
        if signed.verify(network, &self.key()) { Ok(signed) } else { Err(SpendError::BadSignature) }
    }

    /// [`Compact::check`] for a spend that has passed it before. A malformed one gets an id of all zeros.
    pub fn signed(&self, network: NetworkId) -> Signed {
        self.check(network).unwrap_or(unsigned(self.signature()))
    }
}
