//! Paying a stranger: the one-time key, and the note that tells of it.

use std::sync::OnceLock;

use rayon::prelude::*;
use thistle_crypto::{Hash, PublicKey, SecretKey, hash};

use crate::note::Contents;
use crate::{
    Amount, COUNTERS, Input, MAX_MEMO_BYTES, Note, NoteVersion, OneTimeKey, Origin, PayError,
    PublicKeys, Sealer, Source, SpendError,
};

/// A one-time key made for a recipient, before the transaction that pays it is complete.
#[derive(Clone)]
pub struct Delivery {
    input: Input,
    version: NoteVersion,
    secret: Hash,
    shared: Hash,
    /// Only the note needs it, and it costs a third of the key.
    ephemeral: OnceLock<PublicKey>,
    /// What the key commits to. `None` in version 1.
    memo: Option<String>,
}

impl Delivery {
    /// Derives a version 1 key for output `index` of the transaction named by `source`. Genesis grants
    /// have such keys. New payments use [`Delivery::with_memo`].
    ///
    /// `secret` must be unpredictable. Whoever is shown it can repeat this call, and so sees that the
    /// output paid `to`, but cannot spend it.
    pub fn new(
        to: &PublicKeys,
        secret: &Hash,
        source: Source,
        index: u32,
        amount: Amount,
    ) -> Result<Self, PayError> {
        Self::derive(to, secret, source, index, amount, NoteVersion::One, "")
    }

    /// Like [`Delivery::new`], but of version 3: the key commits to `memo`.
    pub fn with_memo(
        to: &PublicKeys,
        secret: &Hash,
        source: Source,
        index: u32,
        amount: Amount,
        memo: &str,
    ) -> Result<Self, PayError> {
        Self::derive(to, secret, source, index, amount, NoteVersion::Three, memo)
    }

    /// The secret that a payment to `to` is made with, from the one that its proof shows.
    ///
    /// A tweak does not otherwise depend on the spend key, so for any output and memo one could subtract
    /// it from the paid key, and name the result as the address.
    pub fn bind(shown: &Hash, to: &PublicKeys) -> Hash {
        hash("thistle/ephemeral/3", &(shown, to.scan, to.spend))
    }

    /// The delivery behind `output`, if it was made for `to` with `secret`. A key of version 2 or 3 is shown
    /// only with its `memo`, and one of version 1 only without.
    ///
    /// That proves a payment to `to` only if `secret` comes from [`Delivery::bind`], or `to` is known
    /// by other means to be a true address.
    pub fn proven(
        to: &PublicKeys,
        secret: &Hash,
        output: &Input,
        memo: Option<&str>,
    ) -> Option<Self> {
        let versions: &[_] = if memo.is_some() {
            &[NoteVersion::Three, NoteVersion::Two]
        } else {
            &[NoteVersion::One]
        };
        let Input { source, index, amount, .. } = *output;
        let derive = |version: &NoteVersion| {
            Self::derive(to, secret, source, index, amount, *version, memo.unwrap_or("")).ok()
        };
        versions.iter().filter_map(derive).find(|delivery| delivery.input == *output)
    }

    /// The secret with which a transaction of this `entropy` paid `output` to `to`, whatever its version
    /// and its steering were.
    pub fn find_secret(
        to: &PublicKeys,
        entropy: &Hash,
        output: &Input,
        memo: &str,
    ) -> Option<Hash> {
        let steered =
            (0..COUNTERS).map(|it| (Self::steered_secret(entropy, output.index, it), Some(memo)));
        let mut candidates = steered.chain([(Self::secret(entropy, output.index), None)]);
        let found = candidates.find(|(secret, memo)| {
            let seeds = [Self::bind(secret, to), *secret];
            seeds.iter().any(|seed| Self::proven(to, seed, output, *memo).is_some())
        });
        found.map(|(secret, _)| secret)
    }

    pub(crate) fn derive(
        to: &PublicKeys,
        secret: &Hash,
        source: Source,
        index: u32,
        amount: Amount,
        version: NoteVersion,
        memo: &str,
    ) -> Result<Self, PayError> {
        let shared =
            SecretKey::shared_by_seed(&secret.0, &to.scan).ok_or(PayError::UnusableKeys)?;
        let tweak = payment_tweak(&shared, source, index, amount, version, memo);
        let key = to.spend.tweaked(&tweak).ok_or(PayError::UnusableKeys)?;
        Ok(Delivery {
            input: Input { key: OneTimeKey(key), source, index, amount },
            version,
            secret: *secret,
            shared,
            ephemeral: OnceLock::new(),
            memo: (version != NoteVersion::One).then(|| memo.to_owned()),
        })
    }

    /// A genesis output for each grant, in order, derived on all cores. `entropy` must be unpredictable.
    pub fn to_all(
        grants: &[(PublicKeys, Amount)],
        entropy: &Hash,
    ) -> Result<Vec<Delivery>, PayError> {
        let deliver = |(index, (to, amount)): (usize, &(PublicKeys, Amount))| {
            let index = u32::try_from(index).map_err(|_| SpendError::OutputCount)?;
            let secret = Self::secret(entropy, index);
            // Their notes are made on one core.
            Delivery::new(to, &secret, Source::Genesis, index, *amount)
                .inspect(|it| _ = it.sealer())
        };
        grants.par_iter().enumerate().map(deliver).collect()
    }

    /// Each output has its own secret, or the notes of one transaction could be linked.
    pub(crate) fn secret(entropy: &Hash, index: u32) -> Hash {
        hash("thistle/ephemeral", &(entropy, index))
    }

    /// The counter reaches the paid key through the secret, so a note needs no room for it.
    pub(crate) fn steered_secret(entropy: &Hash, index: u32, counter: u8) -> Hash {
        hash("thistle/ephemeral/2", &(entropy, index, counter))
    }

    /// The coin that the recipient will hold. [`Input::output`] is what the transaction must pay.
    pub fn input(&self) -> Input {
        self.input
    }

    /// How its key was made.
    pub fn version(&self) -> NoteVersion {
        self.version
    }

    pub(crate) fn sealer(&self) -> Sealer {
        let ephemeral =
            self.ephemeral.get_or_init(|| SecretKey::from_seed(&self.secret.0).public());
        Sealer { shared: self.shared, ephemeral: *ephemeral }
    }

    /// The note, once the paying transaction is complete and `origin` is known.
    pub fn note(&self, origin: Origin, memo: &str) -> Result<Note, PayError> {
        if memo.len() > MAX_MEMO_BYTES {
            return Err(PayError::MemoTooLong);
        }
        if self.memo.as_ref().is_some_and(|bound| bound != memo) {
            return Err(PayError::OtherMemo);
        }
        let Input { index, amount, .. } = self.input;
        let contents = Contents { index, amount, origin, memo: memo.to_owned(), unix_ms: None };
        Ok(Note::seal(self.version, &self.sealer(), contents, &[])?)
    }
}

/// Binding the key to all that an [`Input`] says of it, and to the version that says whether it is collected,
/// leaves one way to treat each key. No set of notes can make a wallet sign twice.
pub(crate) fn payment_tweak(
    shared: &Hash,
    source: Source,
    index: u32,
    amount: Amount,
    version: NoteVersion,
    memo: &str,
) -> Hash {
    match version {
        NoteVersion::One => hash("thistle/payment-key", &(shared, source, index, amount)),
        NoteVersion::Two => hash("thistle/payment-key/2", &(shared, source, index, amount, memo)),
        NoteVersion::Three => hash("thistle/payment-key/3", &(shared, source, index, amount, memo)),
    }
}

/// Turns the paid address's spend key into the key that a collection of version 2 pays.
pub(crate) fn collection_tweak(payment_tweak: &Hash) -> Hash {
    hash("thistle/settle-key/2", payment_tweak)
}
