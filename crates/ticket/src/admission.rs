//! The evidence that a node key paid for a position.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::{Hash, PublicKey, Signature, hash, verify_batch};
use thistle_money::{
    Address, Amount, Genesis, Input, OneTimeKey, Outcome, SpendError, Summary, TxId,
};
use thistle_overlay::{Position, Quorum};

use crate::{
    Share,
    dealing::signed_digest,
    ticket::{draw_digest, record_digest},
};

/// A ticket with its draw opened.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Admission {
    /// The joiner.
    pub node: PublicKey,
    pub(crate) coin: Input,
    pub(crate) dealings: Vec<Revealed>,
    /// If the draw has a record of its own: its key, and the hash of its bytes.
    pub(crate) record: Option<(PublicKey, Hash)>,
}

/// Release 0.1.0 stored admissions without a `record` or a version. An empty list of dealings,
/// which was never valid, marks the longer format.
impl BorshSerialize for Admission {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.node, self.coin).serialize(writer)?;
        if let Some(record) = self.record {
            (Vec::<Revealed>::new(), record).serialize(writer)?;
        }
        self.dealings.serialize(writer)
    }
}

impl BorshDeserialize for Admission {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (node, coin, dealings): (_, _, Vec<_>) = BorshDeserialize::deserialize_reader(reader)?;
        if !dealings.is_empty() {
            return Ok(Self { node, coin, dealings, record: None });
        }
        let (record, dealings) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self { node, coin, dealings, record: Some(record) })
    }
}

/// A dealing, reduced to its secret and what else its signature covers.
///
/// Each secret is opened by itself. If only their sum were, a dealer could commit to a value that
/// cancels the others', and know the result in advance.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Revealed {
    pub dealer: PublicKey,
    pub secret: Share,
    pub body: Hash,
    pub signature: Signature,
}

/// What a sound admission claims. The caller has yet to check that `tx` is saved at `address`, and,
/// unless it `is_vetted`, that `f+1` of `dealers` are in one known group of that address.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Admitted {
    /// The place that was drawn.
    pub position: Position,
    /// Where the draw is fixed.
    pub address: Address,
    /// The transaction that fixes it.
    pub tx: TxId,
    /// Distinct keys, from `f+1` to `3f+1` of them.
    pub dealers: Vec<PublicKey>,
    /// The draw has its own record, so those who saved it have checked the dealers and the payment.
    pub is_vetted: bool,
}

/// Why an admission buys nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AdmissionError {
    /// The coin belongs to another key.
    #[error("the ticket was bought for another node key")]
    OtherKey,
    /// The coin is worth too little.
    #[error("the ticket destroyed {paid}, but this network's price is {price}")]
    Underpaid {
        /// The coin's amount.
        paid: Amount,
        /// The network's price.
        price: Amount,
    },
    /// Too few or too many dealings, or a dealer twice.
    #[error("the draw needs from f+1 to 3f+1 dealings, each from a different dealer")]
    Dealers,
    /// A secret or a signature is false.
    #[error("a revealed secret is not one that its dealer signed for this node and network")]
    FalseSecret,
    /// The ticket is not a valid transaction.
    #[error("the ticket is malformed: {0}")]
    Ticket(#[from] SpendError),
}

/// Whether `coin` can buy a ticket for `node`.
pub fn check_coin(coin: &Input, node: &PublicKey, price: Amount) -> Result<(), AdmissionError> {
    if coin.key.0 != *node {
        return Err(AdmissionError::OtherKey);
    }
    if coin.amount < price {
        return Err(AdmissionError::Underpaid { paid: coin.amount, price });
    }
    Ok(())
}

impl Admission {
    /// The position that this claims. Believe it only through [`Admission::verify`].
    pub fn position(&self) -> Position {
        let secrets: Vec<Share> = self.dealings.iter().map(|dealing| dealing.secret).collect();
        Position::of(&hash("thistle/draw/position", &(self.node, secrets)))
    }

    /// Checks all that can be checked without the network.
    pub fn verify(
        &self,
        genesis: &Genesis,
        quorum: Quorum,
        price: Amount,
    ) -> Result<Admitted, AdmissionError> {
        check_coin(&self.coin, &self.node, price)?;
        let dealers: Vec<PublicKey> = self.dealings.iter().map(|dealing| dealing.dealer).collect();
        if !(quorum.witnesses()..=quorum.size()).contains(&dealers.len())
            || (1..dealers.len()).any(|index| dealers[..index].contains(&dealers[index]))
        {
            return Err(AdmissionError::Dealers);
        }
        let (network, draw_key) = (genesis.id(), self.record.map_or(self.node, |(key, _)| key));
        let signed = |Revealed { dealer, secret, body, signature }: &Revealed| {
            let digest = signed_digest(network, &draw_key, dealer, &secret.commitment()?, body);
            Some((*dealer, digest, *signature))
        };
        let signed: Option<Vec<_>> = self.dealings.iter().map(signed).collect();
        let signed = signed
            .filter(|signed| !verify_batch(signed).contains(&false))
            .ok_or(AdmissionError::FalseSecret)?;
        let digest = draw_digest(signed.iter().map(|(_, digest, _)| *digest));
        let (input, outcome) = match self.record {
            None => (self.coin, Outcome::Ticket(digest)),
            Some((key, bytes)) => (
                Input::of_draw(OneTimeKey(key), self.coin.key),
                Outcome::of_draw(record_digest(self.coin, digest), bytes),
            ),
        };
        Ok(Admitted {
            position: self.position(),
            address: input.key.address(),
            tx: Summary::new(&[input], outcome)?.id(network),
            dealers,
            is_vetted: self.record.is_some(),
        })
    }
}
