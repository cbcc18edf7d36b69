//! Signed acknowledgements, and the certificate that a majority of them makes.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::{Claim, Hash, PublicKey, SecretKey, Signature, hash, verify_batch};
use thistle_money::{Address, NetworkId, TxId};
use thistle_overlay::{Group, GroupId, Quorum, Stage};

use crate::limits::MAX_ACKNOWLEDGEMENT_BATCH;

/// What a member acknowledges: in `group`, it has marked `tx` at `address`, and knows no rival.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Statement {
    /// The address of the spent key, or of the settled lock.
    pub address: Address,
    /// The transaction that it signed.
    pub tx: TxId,
    /// The name of the group in which the member answers.
    pub group: GroupId,
}

/// A member's signature on a statement. One signature covers a Merkle tree of all the statements
/// that one fsync made durable, so a busy node signs far less than once a spend.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Acknowledgement {
    /// What is acknowledged.
    pub statement: Statement,
    /// The member.
    pub signer: PublicKey,
    /// Its incarnation. One incarnation never acknowledges two transactions at one address.
    pub stage: Stage,
    /// The siblings on the way from the statement to the signed root.
    #[borsh(deserialize_with = "crate::bounded::first::<{ MAX_DEPTH + 1 }, _>")]
    pub path: Vec<Hash>,
    /// On the network, the incarnation and the root.
    pub signature: Signature,
}

/// The first sibling of a vouch, and of no other acknowledgement: nobody knows what hashes to it. A vouch is
/// thus an acknowledgement like any other, which also shows that it answers a settle.
pub(crate) const VOUCH: Hash = Hash(*b"thistle: it vouches for a settle");
/// The most siblings of an acknowledgement, but for [`VOUCH`].
pub(crate) const MAX_DEPTH: usize = MAX_ACKNOWLEDGEMENT_BATCH.ilog2() as usize;

fn leaf(statement: &Statement) -> Hash {
    hash("thistle/ack-leaf", statement)
}

/// Children are hashed in sorted order, so that a path needs no directions.
fn branch(one: Hash, other: Hash) -> Hash {
    hash("thistle/ack-branch", &(one.min(other), one.max(other)))
}

fn root_digest(network: NetworkId, stage: Stage, root: Hash) -> Hash {
    hash("thistle/ack", &(network, stage, root))
}

impl Acknowledgement {
    /// One acknowledgement for each of `statements`, in order.
    pub fn sign_all(
        network: NetworkId,
        secret: &SecretKey,
        stage: Stage,
        statements: &[Statement],
    ) -> Vec<Self> {
        Self::sign_with_vouches(
            network,
            secret,
            stage,
            &Vec::from_iter(statements.iter().map(|it| (*it, false))),
        )
    }

    /// The same, where each statement says whether it is to be a [vouch](Self::is_vouch).
    pub fn sign_with_vouches(
        network: NetworkId,
        secret: &SecretKey,
        stage: Stage,
        statements: &[(Statement, bool)],
    ) -> Vec<Self> {
        let mut signed = Vec::with_capacity(statements.len());
        for batch in statements.chunks(MAX_ACKNOWLEDGEMENT_BATCH) {
            let start = |(statement, is_vouch): &(Statement, bool)| {
                let path = Vec::from_iter(is_vouch.then_some(VOUCH));
                (path.iter().copied().fold(leaf(statement), branch), path)
            };
            let (mut level, mut paths): (Vec<Hash>, Vec<_>) = batch.iter().map(start).unzip();
            let mut height = 0;
            while level.len() > 1 {
                for (index, path) in paths.iter_mut().enumerate() {
                    path.extend(level.get((index >> height) ^ 1));
                }
                let pairs = level.chunks(2);
                level = pairs.filter_map(|pair| pair.iter().copied().reduce(branch)).collect();
                height += 1;
            }
            let (signer, signature) =
                (secret.public(), secret.sign(&root_digest(network, stage, level[0])));
            signed.extend(batch.iter().zip(paths).map(|((statement, _), path)| Self {
                statement: *statement,
                signer,
                stage,
                path,
                signature,
            }));
        }
        signed
    }

    /// Whether the member gave it in answer to the spend's settle. No other request gets such a one, so a
    /// majority of them shows that the settle was sent before the key read as burnt.
    pub fn is_vouch(&self) -> bool {
        self.path.first() == Some(&VOUCH)
    }

    /// What to verify, for [`verify_batch`].
    pub fn batch_item(&self, network: NetworkId) -> Claim {
        (self.signer, self.digest(network), self.signature)
    }

    /// What the signature is on. Acknowledgements from one batch share it, so a verifier that
    /// remembers (signer, digest, signature) checks each batch once.
    pub fn digest(&self, network: NetworkId) -> Hash {
        let depth = MAX_DEPTH + usize::from(self.is_vouch());
        let root = self.path.iter().take(depth).copied().fold(leaf(&self.statement), branch);
        root_digest(network, self.stage, root)
    }

    /// Whether the two, if they verify, show one incarnation choosing two spends of one key.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        (self.signer, self.stage) == (other.signer, other.stage)
            && self.statement.address == other.statement.address
            && self.statement.tx != other.statement.tx
    }

    /// Whether it names a member of `group`, in the incarnation that it has there. A liar that named a new one
    /// each time could help two spends, and never be evicted.
    pub fn is_from(&self, group: &Group) -> bool {
        group.members().iter().any(|seat| (seat.key, seat.stage) == (self.signer, self.stage))
    }

    /// Whether `signer` signed this.
    pub fn verify(&self, network: NetworkId) -> bool {
        self.signer.verify(&self.digest(network), &self.signature)
    }
}

/// Acknowledgements of one spend by a majority of one group, of which none leaves out another: the spend is saved.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Certificate {
    /// What they all acknowledge, with the id of the group. Each has its own name for that.
    pub statement: Statement,
    /// One from each signer.
    pub acknowledgements: Vec<Acknowledgement>,
}

/// Why a certificate shows nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CertificateError {
    /// The group that it names is not one that the verifier knows at the address.
    #[error("the certificate names a group that is not known at this address")]
    UnknownGroup,
    /// Its acknowledgements name different groups, or one leaves out the signer of another.
    #[error("the certificate mixes acknowledgements from different groups")]
    MixedGroups,
    /// One of them is for another address or transaction.
    #[error("the certificate holds an acknowledgement of another spend")]
    OtherSpend,
    /// One of them is not from a member, or names another incarnation of it.
    #[error("the certificate holds an acknowledgement from outside its group")]
    Outsider,
    /// A member appears twice.
    #[error("the certificate repeats one member's acknowledgement")]
    Repeated,
    /// They are fewer than a majority.
    #[error("the certificate holds too few acknowledgements")]
    TooFew,
    /// One of them is forged.
    #[error("the certificate holds an acknowledgement with a bad signature")]
    BadSignature,
}

/// The name that leaves out whomever any of `acknowledgements` does.
pub(crate) fn narrowest(group: &Group, acknowledgements: &[Acknowledgement]) -> GroupId {
    let left_out = acknowledgements.iter().filter_map(|it| group.left_out(it.statement.group));
    group.name_without(left_out.flatten())
}

impl Certificate {
    /// Checks the certificate against `group`, which the caller must know by other means: any
    /// few colluders can make up a group and its certificate.
    pub fn verify(
        &self,
        network: NetworkId,
        quorum: Quorum,
        group: &Group,
    ) -> Result<(), CertificateError> {
        if group.id() != self.statement.group {
            return Err(CertificateError::UnknownGroup);
        }
        let (mut signatures, common) = (Vec::new(), narrowest(group, &self.acknowledgements));
        for acknowledgement in &self.acknowledgements {
            let (signer, statement) = (acknowledgement.signer, acknowledgement.statement);
            if !group.is_named(statement.group) {
                return Err(CertificateError::MixedGroups);
            } else if (Statement { group: group.id(), ..statement }) != self.statement {
                return Err(CertificateError::OtherSpend);
            } else if !acknowledgement.is_from(group) {
                return Err(CertificateError::Outsider);
            } else if !group.counts(common, &signer, statement.group) {
                return Err(CertificateError::MixedGroups);
            } else if signatures.iter().any(|(earlier, _, _)| *earlier == signer) {
                return Err(CertificateError::Repeated);
            }
            signatures.push(acknowledgement.batch_item(network));
        }
        if signatures.len() < quorum.majority() {
            Err(CertificateError::TooFew)
        } else if verify_batch(&signatures).contains(&false) {
            Err(CertificateError::BadSignature)
        } else {
            Ok(())
        }
    }
}
