//! Showing a third party that an address was paid.

use std::fmt;
use std::str::FromStr;

use futures_util::future::{join_all, try_join_all};
use thistle_books::{Cause, Direction, Posting, WalletError};
use thistle_client::{Client, Reading};
use thistle_crypto::Hash;
use thistle_money::{
    Amount, Assembled, Compact, Delivery, Input, Note, NoteVersion, OneTimeKey, PublicKeys, Source,
    TxId, WalletAddress,
};
use thistle_protocol::ShortId;

use super::Transfers;
use crate::context::{Finality, Result, finality};

/// Then comes a version, and a colon.
const TEXT_PREFIX: &str = "thistleproof";

/// Shows that one output paid one address. It reveals nothing else of either wallet, and it does not
/// say who paid: anyone who is given it can show it again.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PaymentProof {
    /// Who was paid.
    pub to: WalletAddress,
    /// The output, with its amount and its key.
    pub output: Input,
    /// The payer's memo. `None` for a payment with a note of version 1, whose memo cannot be proved.
    pub memo: Option<String>,
    secret: Hash,
    /// Whether the paid key commits to `to`, as those of release 0.3.0 and earlier do not.
    is_bound: bool,
    /// What paid it, which its first key no longer shows once it is burnt. Proofs of earlier releases have none.
    transaction: Option<TxId>,
}

/// Why a [`PaymentProof`] was not accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    /// The text is not a proof.
    #[error("this is not a whole payment proof: one begins with `{TEXT_PREFIX}`; copy it again")]
    Text,
    /// The output's key does not come from the address.
    #[error(
        "the proof is false: its output does not belong to that address and memo on this network"
    )]
    False,
    /// It is for another address than the expected one.
    #[error("the proof is for another address")]
    OtherAddress,
    /// Anyone can make such a proof for some address, which may begin like a true one.
    #[error(
        "this proof is of release 0.3.0 or earlier, and holds only for an address that you know to be true; \
         name the address that should have been paid"
    )]
    NeedsAddress,
    /// No saved transaction has the output.
    #[error("the payment is not saved on this network, so the recipient does not have the money")]
    Unpaid,
    /// The payer destroyed the payment in time.
    #[error(
        "the payer burnt the payment before it was final; the recipient does not have the money"
    )]
    Burnt,
    /// The recipient's own key is burnt, and no spend of this payment is known to have come first.
    #[error("the recipient has burnt the payment by signing with its key twice")]
    Forfeited,
    /// There is no majority either way.
    #[error("too few nodes answered alike, so the proof is neither good nor bad; try again")]
    Unavailable,
}

impl Transfers {
    pub fn prove(&self, key: &OneTimeKey) -> Result<Option<PaymentProof>> {
        Ok(self.proof_and_memo(key)?.map(|(proof, _)| proof))
    }

    pub async fn find_proof(&self, key: &OneTimeKey) -> Result<Option<PaymentProof>> {
        if let Some(proof) = self.prove(key)? {
            return Ok(Some(proof));
        }
        let read = self.read_archive().await;
        let is_under_way = || {
            let pays = |it: &Assembled| it.transaction().outputs().iter().any(|it| it.key == *key);
            self.unsaved().iter().any(|it| pays(&it.built.assembled))
        };
        if is_under_way() {
            // Another transaction's cell may be the silent one.
            let _ = self.check_transfers().await;
        }
        match self.prove(key)? {
            None if is_under_way() => Err(WalletError::Unavailable),
            None => read.map(|()| None),
            proof => Ok(proof),
        }
    }

    pub fn sent_to(&self, key: &OneTimeKey) -> Result<Option<Posting>> {
        self.read(|books| {
            books.sequence_of(Direction::Out, key)?.map(|it| books.posting(it)).transpose()
        })
    }

    pub async fn note(&self, key: &OneTimeKey) -> Result<Option<Note>> {
        let Some((proof, memo)) = self.proof_and_memo(key)? else { return Ok(None) };
        proof.note_with(&self.client(), &memo).await.map(Some).map_err(|_| WalletError::Unavailable)
    }

    fn proof_and_memo(&self, key: &OneTimeKey) -> Result<Option<(PaymentProof, String)>> {
        Ok(self.sent_to(key)?.and_then(|posting| match posting.cause {
            Cause::Sent { to: Some((keys, secret)), transaction, .. } => {
                let to = keys.address(self.keys.network);
                let (output, memo) = (posting.output, Some(posting.memo.clone()));
                let forms = [(memo.clone(), true), (memo, false), (None, false)];
                let mut proofs = forms.into_iter().map(|(memo, is_bound)| PaymentProof {
                    to,
                    output,
                    memo,
                    secret,
                    is_bound,
                    transaction: None,
                });
                let (version, proof) =
                    proofs.find_map(|it| Some((it.delivery(&keys)?.version(), it)))?;
                let transaction = (version == NoteVersion::Three).then_some(transaction);
                Some((PaymentProof { transaction, ..proof }, posting.memo))
            }
            _ => None,
        }))
    }
}

impl PaymentProof {
    /// Checks the proof against the network. Returns whether the payment is final; if it is not, it is
    /// saved but nobody has settled it, and the payer could still destroy it.
    pub async fn check(&self, client: &Client) -> Result<bool, ProofError> {
        self.check_for(client, None).await
    }

    /// The same, but only a payment to `expected` passes. Proofs of earlier releases need that.
    pub async fn check_for(
        &self,
        client: &Client,
        expected: Option<WalletAddress>,
    ) -> Result<bool, ProofError> {
        match expected {
            Some(expected) if expected != self.to => return Err(ProofError::OtherAddress),
            None if !self.is_bound => return Err(ProofError::NeedsAddress),
            _ => {}
        }
        let (_, assembled) = self.find(client).await?;
        if self.is_final(client, &assembled).await? {
            return Ok(true);
        }
        let inputs = &assembled.transaction().inputs;
        let parents = try_join_all(inputs.iter().map(|input| read(client, input.key))).await?;
        let network = client.network().id();
        let may_pay = |(spend, is_burnt): &(Option<Compact>, bool)| {
            spend.as_ref().map_or(*is_burnt, |spend| spend.signed(network).tx == assembled.id())
        };
        if !parents.iter().all(may_pay) {
            Err(ProofError::Unpaid)
        } else if parents.iter().any(|(_, is_burnt)| *is_burnt) {
            // It may have become final between the first question and the burn.
            if self.is_final(client, &assembled).await? { Ok(true) } else { Err(ProofError::Burnt) }
        } else {
            Ok(false)
        }
    }

    async fn is_final(&self, client: &Client, paying: &Assembled) -> Result<bool, ProofError> {
        let settles = join_all(paying.locks().map(|lock| client.is_settled(lock))).await;
        if settles.iter().all(|it| *it == Ok(true))
            || self.transaction.is_none() && self.was_collected(client, paying).await?
        {
            return Ok(true);
        }
        if settles.contains(&Ok(false)) { Ok(false) } else { Err(ProofError::Unavailable) }
    }

    /// Earlier releases made a payment final this way, with no settle.
    async fn was_collected(&self, client: &Client, paying: &Assembled) -> Result<bool, ProofError> {
        match finality(client, self.output.key).await {
            Finality::Final(_) => self.is_what_was_spent(client, paying).await,
            Finality::NotYet => Ok(false),
            // Only the recipient can sign with that key, and doing so again takes no payment back.
            Finality::Forfeited => {
                let was_spent = self.is_what_was_spent(client, paying).await?;
                was_spent.then_some(true).ok_or(ProofError::Forfeited)
            }
            Finality::Unknown => Err(ProofError::Unavailable),
        }
    }

    /// Whether the paid key's saved spend is of this payment. Anyone can pay the same key another coin, and
    /// its spend shows nothing about a transaction that was never finished.
    async fn is_what_was_spent(
        &self,
        client: &Client,
        paying: &Assembled,
    ) -> Result<bool, ProofError> {
        let key = self.output.key;
        if let Some(parent) = client.parent_of(key).await.map_err(|_| ProofError::Unavailable)? {
            let is_child = parent == ShortId::of(paying.id());
            let outputs = paying.transaction().outputs().iter().filter(|it| it.key == key);
            if !is_child || outputs.count() == 1 {
                return Ok(is_child);
            }
        }
        // A mark does not say which of two outputs to one key was spent. Those from before release 0.3.0
        // name no parent, nor do those of genesis coins.
        let (spend, is_burnt) = read(client, key).await?;
        let spend =
            spend.ok_or(if is_burnt { ProofError::Forfeited } else { ProofError::Unavailable })?;
        Ok(spend.transaction().is_some_and(|it| it.inputs.first() == Some(&self.output)))
    }

    fn delivery(&self, to: &PublicKeys) -> Option<Delivery> {
        let seed = if self.is_bound { Delivery::bind(&self.secret, to) } else { self.secret };
        Delivery::proven(to, &seed, &self.output, self.memo.as_deref())
    }

    /// Derives the output's key again, and reads the transaction that pays it.
    async fn find(&self, client: &Client) -> Result<(Delivery, Assembled), ProofError> {
        let network = client.network().id();
        let Input { source, index, .. } = self.output;
        let to = self.to.keys_on(network).map_err(|_| ProofError::False)?;
        let (Some(delivery), Source::Lead(lead)) = (self.delivery(&to), source) else {
            return Err(ProofError::False);
        };
        let spend = match read(client, lead).await? {
            (None, true) => Some(self.spend_of_burnt(client, lead).await?),
            (spend, _) => spend,
        };
        let transaction = spend.as_ref().and_then(Compact::transaction);
        let paying = transaction
            .filter(|it| it.outputs().get(index as usize) == Some(&self.output.output()));
        let assembled = paying.and_then(|it| it.clone().assemble(network).ok());
        Ok((delivery, assembled.ok_or(ProofError::Unpaid)?))
    }

    /// The spend of a burnt key that the proof names, or else the mark of the paid key's own spend.
    async fn spend_of_burnt(
        &self,
        client: &Client,
        lead: OneTimeKey,
    ) -> Result<Compact, ProofError> {
        let paying = match self.transaction {
            Some(transaction) => ShortId::of(transaction),
            None => {
                let child = client.parent_of(self.output.key).await;
                child.map_err(|_| ProofError::Unavailable)?.ok_or(ProofError::Burnt)?
            }
        };
        let marked = client.marked(lead, paying).await.map_err(|_| ProofError::Unavailable)?;
        Ok(marked
            .ok_or(if self.transaction.is_some() { ProofError::Burnt } else { ProofError::Unpaid })?
            .spend)
    }

    /// The payment's note, for a recipient that has only the proof.
    pub async fn note(&self, client: &Client) -> Result<Note, ProofError> {
        self.note_with(client, self.memo.as_deref().unwrap_or("")).await
    }

    async fn note_with(&self, client: &Client, memo: &str) -> Result<Note, ProofError> {
        let (delivery, assembled) = self.find(client).await?;
        let (_, origin) = assembled.output(self.output.index).ok_or(ProofError::Unpaid)?;
        delivery.note(origin, memo).map_err(|_| ProofError::False)
    }

    /// Whether the paid key is of an earlier release's kind, which its recipient collects.
    pub(crate) fn needs_collection(&self) -> bool {
        self.transaction.is_none()
    }

    /// What was paid.
    pub fn amount(&self) -> Amount {
        self.output.amount
    }
}

/// The spend of a key that is known to be saved, and whether the key is burnt.
async fn read(client: &Client, key: OneTimeKey) -> Result<(Option<Compact>, bool), ProofError> {
    Ok(match client.read(key).await.map_err(|_| ProofError::Unavailable)? {
        Reading::Valid(spend) => (Some(spend), false),
        Reading::Burnt { saved, .. } => (saved, true),
        Reading::Unsaved(_) | Reading::Absent => (None, false),
        Reading::Undecided(_) => return Err(ProofError::Unavailable),
    })
}

impl fmt::Display for PaymentProof {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let shown = (self.to, self.output, self.secret);
        let (version, bytes) = match (&self.memo, self.transaction) {
            (None, _) => (1, borsh::to_vec(&shown)),
            (Some(memo), None) => {
                (if self.is_bound { 3 } else { 2 }, borsh::to_vec(&(shown, memo)))
            }
            (Some(memo), Some(transaction)) => (4, borsh::to_vec(&(shown, memo, transaction))),
        };
        write!(formatter, "{TEXT_PREFIX}{version}:{}", hex::encode(bytes.map_err(|_| fmt::Error)?))
    }
}

impl FromStr for PaymentProof {
    type Err = ProofError;

    fn from_str(text: &str) -> Result<Self, ProofError> {
        let parts = text.strip_prefix(TEXT_PREFIX).and_then(|rest| rest.split_once(':'));
        let (version, digits) = parts.ok_or(ProofError::Text)?;
        let bytes = hex::decode(digits).map_err(|_| ProofError::Text)?;
        let decoded = match version {
            "1" => borsh::from_slice(&bytes).map(|shown| (shown, None, None)),
            "2" | "3" => borsh::from_slice(&bytes).map(|(shown, memo)| (shown, Some(memo), None)),
            "4" => borsh::from_slice(&bytes).map(|(shown, memo, tx)| (shown, Some(memo), Some(tx))),
            _ => return Err(ProofError::Text),
        };
        let ((to, output, secret), memo, transaction) = decoded.map_err(|_| ProofError::Text)?;
        Ok(Self { to, output, memo, secret, is_bound: matches!(version, "3" | "4"), transaction })
    }
}
