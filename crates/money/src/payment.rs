//! Building a transaction from coins and a list of payees.

use borsh::{BorshDeserialize, BorshSerialize};
use rayon::prelude::*;
use thistle_crypto::{Hash, hash};

use crate::{
    Address, AddressError, Amount, Assembled, Coin, Delivery, Effect, Input, MAX_MEMO_BYTES,
    MAX_OUTPUTS, NetworkId, Note, NoteVersion, Origin, Output, Sealer, Source, SpendError,
    Transaction, ViewKeys, WalletAddress,
};

/// Fewer keys than this take under 5 ms to derive, which is not worth starting threads for.
const MIN_PARALLEL_PAYEES: usize = 64;

/// How many keys a payer may choose from for each output. Whoever looks for change tries them all.
pub const COUNTERS: u8 = 16;

/// Which of its possible keys each output of a payment gets.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Steering {
    /// No choice, and notes of version 1. It rebuilds the payments of releases that had no other.
    Version1,
    /// Notes of version 2, and a number below [`COUNTERS`] for each payee. Zeros at the end are left out.
    /// It rebuilds the payments of release 0.3.0, whose keys do not commit to their addresses.
    Counters(Vec<u8>),
    /// The same, and each key commits to the address that it pays: see [`Delivery::bind`]. It rebuilds
    /// the payments of release 0.4.0.
    Bound(Vec<u8>),
    /// The same, with notes of version 3.
    Direct(Vec<u8>),
}

impl Default for Steering {
    fn default() -> Self {
        Self::Direct(Vec::new())
    }
}

impl Steering {
    /// Goes before the stored counters of [`Self::Bound`]. No counter is this high.
    const BOUND: u8 = u8::MAX;
    /// The same for [`Self::Direct`].
    const DIRECT: u8 = u8::MAX - 1;

    /// Its stored form. [`Self::Version1`] has none.
    pub fn to_bytes(&self) -> Option<Vec<u8>> {
        match self {
            Self::Version1 => None,
            Self::Counters(counters) => Some(counters.clone()),
            Self::Bound(counters) => Some([&[Self::BOUND], &counters[..]].concat()),
            Self::Direct(counters) => Some([&[Self::DIRECT], &counters[..]].concat()),
        }
    }

    /// The reverse of [`Self::to_bytes`].
    pub fn from_bytes(bytes: &[u8]) -> Self {
        match bytes {
            [Self::BOUND, counters @ ..] => Self::Bound(counters.to_vec()),
            [Self::DIRECT, counters @ ..] => Self::Direct(counters.to_vec()),
            counters => Self::Counters(counters.to_vec()),
        }
    }

    fn choice(&self, position: usize) -> Choice {
        let (version, is_bound, counters) = match self {
            Self::Version1 => (NoteVersion::One, false, &[][..]),
            Self::Counters(counters) => (NoteVersion::Two, false, &counters[..]),
            Self::Bound(counters) => (NoteVersion::Two, true, &counters[..]),
            Self::Direct(counters) => (NoteVersion::Three, true, &counters[..]),
        };
        Choice { version, is_bound, counter: counters.get(position).copied().unwrap_or(0) }
    }
}

/// What a [`Steering`] says of one output.
#[derive(Clone, Copy)]
struct Choice {
    version: NoteVersion,
    is_bound: bool,
    counter: u8,
}

/// One output to make.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Payee {
    /// Another wallet, which learns of it by a note.
    Wallet {
        /// The recipient.
        address: WalletAddress,
        /// What it gets.
        amount: Amount,
        /// At most [`MAX_MEMO_BYTES`], for its eyes only.
        memo: String,
    },
    /// The paying wallet itself: change.
    Own(Amount),
    /// A given key, such as that of a node about to buy a ticket.
    Key(Output),
}

/// What became of a [`Payee`] of the same name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Paid {
    /// Another wallet's output.
    Wallet {
        /// The coin that the recipient gets.
        input: Input,
        /// What to leave in its inbox.
        note: Box<Note>,
        /// Proves the payment to a third party: see [`Delivery::bind`] and [`Delivery::proven`].
        secret: Hash,
        /// Seals more for the same recipient.
        sealer: Sealer,
    },
    /// A change coin.
    Own(Coin),
    /// What the key's owner needs in order to spend it.
    Key(Input, Origin),
}

/// An unsigned transaction, and what each payee needs.
#[derive(Clone, Debug)]
pub struct Payment {
    /// The transaction.
    pub assembled: Assembled,
    /// In the order of the payees, which is not that of the outputs.
    pub paid: Vec<Paid>,
}

/// Why a payment cannot be built. Nothing has been signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PayError {
    /// A payee is on another network.
    #[error(transparent)]
    Address(#[from] AddressError),
    /// A payee's keys are not curve points.
    #[error("the recipient's public keys are unusable")]
    UnusableKeys,
    /// A memo does not fit in a note.
    #[error("a memo is at most {MAX_MEMO_BYTES} bytes")]
    MemoTooLong,
    /// A note would carry another memo than its key commits to.
    #[error("the memo is not the one that the payment was made with")]
    OtherMemo,
    /// A counter is too high for the change to be found again.
    #[error("an output's counter must be below {COUNTERS}")]
    Counter,
    /// No key of the payee at this position avoids the addresses that are out of reach.
    #[error("every key that could pay recipient {0} is in a stalled cell")]
    Unreachable(usize),
    /// The transaction breaks a money rule.
    #[error(transparent)]
    Rule(#[from] SpendError),
}

/// The outputs of a [`Payment`]. They depend on no coin but the first, and only on its key.
pub struct PaidKeys {
    network: NetworkId,
    outputs: Vec<Output>,
    keyed: Vec<(u32, Keyed)>,
}

/// A [`Payment`] without its notes, which whoever rebuilds an old one seldom needs.
pub struct Draft {
    /// The transaction.
    pub assembled: Assembled,
    /// Each payee's, with the index of its output.
    keyed: Vec<(u32, Keyed)>,
}

/// A payee whose key is known.
enum Keyed {
    Wallet { delivery: Box<Delivery>, secret: Hash, memo: String },
    Own { tweak: Hash },
    Key,
}

impl ViewKeys {
    /// [`ViewKeys::pay_steered`], with no address to avoid.
    pub fn pay(
        &self,
        network: NetworkId,
        coins: &[Coin],
        payees: &[Payee],
        entropy: &Hash,
    ) -> Result<Payment, PayError> {
        self.pay_steered(network, coins, payees, entropy, &Steering::default())
    }

    /// The steering with which no output of the transaction named by `source` is at an address that
    /// `avoid` takes.
    pub fn steer(
        &self,
        network: NetworkId,
        source: Source,
        payees: &[Payee],
        entropy: &Hash,
        avoid: impl Fn(Address) -> bool + Sync,
    ) -> Result<Steering, PayError> {
        let first_clear = |&(index, position): &(u32, usize)| {
            for counter in 0..COUNTERS {
                let (output, _) = self.key_for(
                    &payees[position],
                    network,
                    source,
                    index,
                    entropy,
                    Choice { counter, ..Steering::default().choice(position) },
                )?;
                if !avoid(output.key.address()) {
                    return Ok((position, counter));
                }
            }
            Err(PayError::Unreachable(position))
        };
        let mut counters = vec![0; payees.len()];
        for chosen in map_all(&shuffle(payees, entropy)?, first_clear) {
            let (position, counter) = chosen?;
            counters[position] = counter;
        }
        while counters.pop_if(|counter| *counter == 0).is_some() {}
        Ok(Steering::Direct(counters))
    }

    /// Builds the transaction that pays `coins` to `payees`, whose amounts must add up to theirs.
    ///
    /// `entropy` must be secret and fresh: it hides the recipients, and shuffles the outputs so that
    /// no position gives away the change. The same arguments give the same transaction and notes, in
    /// every release, so a wallet may store the arguments in place of the result.
    pub fn pay_steered(
        &self,
        network: NetworkId,
        coins: &[Coin],
        payees: &[Payee],
        entropy: &Hash,
        steering: &Steering,
    ) -> Result<Payment, PayError> {
        let source = Source::Lead(coins.first().ok_or(SpendError::InputCount)?.input.key);
        let draft = self.paid_keys(network, source, payees, entropy, steering)?.draft(coins)?;
        Ok(Payment { paid: draft.paid(), assembled: draft.assembled })
    }

    /// The first and dearest step of that: the outputs of the transaction that `source` names.
    pub fn paid_keys(
        &self,
        network: NetworkId,
        source: Source,
        payees: &[Payee],
        entropy: &Hash,
        steering: &Steering,
    ) -> Result<PaidKeys, PayError> {
        let derive = |&(index, position): &(u32, usize)| {
            let choice = steering.choice(position);
            let (output, payee) =
                self.key_for(&payees[position], network, source, index, entropy, choice)?;
            Ok((output, (position, index, payee)))
        };
        let derived: Result<(Vec<Output>, Vec<_>), PayError> =
            map_all(&shuffle(payees, entropy)?, derive).into_iter().collect();
        let (outputs, mut keyed) = derived?;
        keyed.sort_by_key(|(position, ..)| *position);
        let is_too_long =
            |it: &Payee| matches!(it, Payee::Wallet { memo, .. } if memo.len() > MAX_MEMO_BYTES);
        if payees.iter().any(is_too_long) {
            return Err(PayError::MemoTooLong);
        }
        let keyed = keyed.into_iter().map(|(_, index, it)| (index, it)).collect();
        Ok(PaidKeys { network, outputs, keyed })
    }

    fn key_for(
        &self,
        payee: &Payee,
        network: NetworkId,
        source: Source,
        index: u32,
        entropy: &Hash,
        Choice { version, is_bound, counter }: Choice,
    ) -> Result<(Output, Keyed), PayError> {
        if counter >= COUNTERS {
            return Err(PayError::Counter);
        }
        Ok(match payee {
            Payee::Wallet { address, amount, memo } => {
                let to = address.keys_on(network)?;
                let secret = match version {
                    NoteVersion::One => Delivery::secret(entropy, index),
                    _ => Delivery::steered_secret(entropy, index, counter),
                };
                let seed = if is_bound { Delivery::bind(&secret, &to) } else { secret };
                let delivery = Delivery::derive(&to, &seed, source, index, *amount, version, memo)?;
                (
                    delivery.input().output(),
                    Keyed::Wallet { delivery: Box::new(delivery), secret, memo: memo.clone() },
                )
            }
            Payee::Own(amount) => {
                let (output, tweak) = self.own(source, index, *amount, counter);
                (output, Keyed::Own { tweak })
            }
            Payee::Key(output) => (*output, Keyed::Key),
        })
    }
}

/// Each output's index, in order, and the position of the payee that it pays.
fn shuffle(payees: &[Payee], entropy: &Hash) -> Result<Vec<(u32, usize)>, SpendError> {
    if payees.len() > MAX_OUTPUTS {
        return Err(SpendError::OutputCount);
    }
    let mut positions: Vec<usize> = (0..payees.len()).collect();
    positions.sort_by_cached_key(|&position| hash("thistle/shuffle", &(entropy, position as u32)));
    Ok((0..).zip(positions).collect())
}

/// Derives a key for each item, on all cores if they are many. The results are in order either way.
pub(crate) fn map_all<T: Sync, R: Send>(
    items: &[T],
    derive: impl Fn(&T) -> R + Sync + Send,
) -> Vec<R> {
    if items.len() < MIN_PARALLEL_PAYEES {
        items.iter().map(derive).collect()
    } else {
        items.par_iter().map(derive).collect()
    }
}

impl PaidKeys {
    /// The first of the `coins` must be the source that these were made for.
    pub fn draft(self, coins: &[Coin]) -> Result<Draft, PayError> {
        let inputs = coins.iter().map(|coin| coin.input).collect();
        let transaction = Transaction { inputs, effect: Effect::Pay(self.outputs) };
        let assembled =
            transaction.assemble_after(self.network, coins.iter().map(|it| &it.origin))?;
        Ok(Draft { assembled, keyed: self.keyed })
    }
}

impl Draft {
    /// The coin of the payee at this position, and if that is a wallet, the secret that [proves](Paid::Wallet) it.
    pub fn output(&self, position: usize) -> (Input, Option<Hash>) {
        let (index, keyed) = &self.keyed[position];
        let output = self.assembled.transaction().outputs()[*index as usize];
        let secret = if let Keyed::Wallet { secret, .. } = keyed { Some(*secret) } else { None };
        (output.as_input(self.assembled.source(), *index), secret)
    }

    /// The coins of the paying wallet itself, in the order of the payees.
    pub fn change(&self) -> Vec<Coin> {
        let own = self.keyed.iter().filter(|(_, it)| matches!(it, Keyed::Own { .. }));
        let coin = |it| if let Paid::Own(coin) = self.finish(it) { Some(coin) } else { None };
        own.filter_map(coin).collect()
    }

    /// What each payee needs, in their order.
    pub fn paid(&self) -> Vec<Paid> {
        map_all(&self.keyed, |it| self.finish(it))
    }

    fn finish(&self, (index, keyed): &(u32, Keyed)) -> Paid {
        let (input, origin) = self.assembled.output(*index).expect("each payee has an output");
        match keyed {
            Keyed::Wallet { delivery, secret, memo } => {
                let note =
                    delivery.note(origin, memo).expect("any origin fits beside a short memo");
                Paid::Wallet {
                    input,
                    note: Box::new(note),
                    secret: *secret,
                    sealer: delivery.sealer(),
                }
            }
            Keyed::Own { tweak } => {
                Paid::Own(Coin { input, origin, tweak: *tweak, address_number: 0 })
            }
            Keyed::Key => Paid::Key(input, origin),
        }
    }
}
