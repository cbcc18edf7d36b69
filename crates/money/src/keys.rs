//! A wallet's secrets, and the coins that they lead to.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::{Hash, PublicKey, SecretKey, hash};

use crate::address::network_tag;
use crate::delivery::collection_tweak;
use crate::payment::map_all;
use crate::{
    Amount, Assembled, COUNTERS, Effect, Genesis, Input, NetworkId, Note, NoteError, NoteVersion,
    Origin, Output, PublicKeys, Received, Receiver, Source, Spend, SpendError, Transaction, TxId,
    WalletAddress,
};

/// An output that a wallet can sign for. It holds no secret that spends, but links the key to the wallet.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Coin {
    /// The output, as a transaction lists it.
    pub input: Input,
    /// The transaction that paid it.
    pub origin: Origin,
    /// What turns the wallet's spend key into this coin's key.
    pub tweak: Hash,
    /// The wallet's address that was paid: see [`ViewKeys::receiver`]. 0 for change.
    pub address_number: u32,
}

/// The one transaction that a key of version 1 or 2 may sign, and the coin that results. Releases before
/// 0.5.0 signed it with no word to other copies, and called it the settle.
#[derive(Clone, Debug)]
pub struct Collection {
    /// One input, one output.
    pub assembled: Assembled,
    /// Spendable once that is saved.
    pub coin: Coin,
}

/// Enough to find all of a wallet's coins, but not to spend them.
#[derive(Clone)]
pub struct ViewKeys {
    scan_seed: Hash,
    main: Receiver,
}

/// All of a wallet's secrets. They are the same on every network.
#[derive(Clone)]
pub struct WalletKeys {
    view: ViewKeys,
    spend: SecretKey,
    desk: DeskSecret,
}

/// What a copy needs beside the view key to finish payments that were signed elsewhere. It cannot spend, and no view
/// key leads to it.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DeskSecret(Hash);

impl DeskSecret {
    /// What [salts](crate::Sealer::salt) the notes of a transaction.
    pub fn note_salt(&self, tx: TxId) -> [u8; 8] {
        let Hash(bytes) = self.derive("thistle/note-salt", &tx);
        std::array::from_fn(|position| bytes[position])
    }

    /// A secret for some other purpose.
    pub fn derive(&self, tag: &str, context: &impl BorshSerialize) -> Hash {
        hash(tag, &(self.0, context))
    }
}

impl fmt::Debug for ViewKeys {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("ViewKeys").finish_non_exhaustive()
    }
}

impl fmt::Debug for WalletKeys {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("WalletKeys").finish_non_exhaustive()
    }
}

impl WalletKeys {
    /// Derives the keys from a secret of any length, such as a BIP-39 seed.
    pub fn from_seed(seed: &[u8]) -> WalletKeys {
        let spend = SecretKey::from_seed(&hash("thistle/spend-key", seed).0);
        let view = ViewKeys::with(Self::scan_secret(seed), spend.public());
        WalletKeys { view, spend, desk: DeskSecret(hash("thistle/salt-seed", seed)) }
    }

    /// What the [view keys](Self::view) of this seed scan with. It takes no work on the curve.
    pub fn scan_secret(seed: &[u8]) -> Hash {
        hash("thistle/scan-key", seed)
    }

    /// The part that cannot spend.
    pub fn view(&self) -> &ViewKeys {
        &self.view
    }

    /// The secret of a coin's key. Never export it: with the tweak, which the payer knows, it gives away
    /// the wallet's spend key.
    pub fn secret(&self, coin: &Coin) -> SecretKey {
        self.secret_of(coin.address_number, &coin.tweak)
    }

    /// The spend key of one of the wallet's addresses, tweaked. See [`WalletKeys::secret`].
    pub fn secret_of(&self, address_number: u32, tweak: &Hash) -> SecretKey {
        match address_number {
            0 => self.spend.tweaked(tweak),
            number => self.spend.tweaked(&self.view.address_tweak(number)).tweaked(tweak),
        }
    }

    /// The secret half of [`WalletAddress::clearing_key`]. See [`WalletKeys::secret`].
    pub fn clearing_secret(&self, address_number: u32, network: NetworkId) -> SecretKey {
        let keys = self.view.receiver(address_number).public();
        self.secret_of(address_number, &keys.clearing_tweak(&network_tag(network)))
    }

    /// The part that a desk has beside the view key.
    pub fn desk(&self) -> DeskSecret {
        self.desk
    }

    /// See [`DeskSecret::note_salt`].
    pub fn note_salt(&self, tx: TxId) -> [u8; 8] {
        self.desk.note_salt(tx)
    }

    /// The spend of `coin` in `assembled`. Signing one coin into two transactions burns it.
    pub fn sign(&self, assembled: &Assembled, coin: &Coin) -> Result<Spend, SpendError> {
        assembled.spend(&self.secret(coin), coin.origin.clone())
    }
}

impl ViewKeys {
    /// A watch-only wallet, from [`ViewKeys::export`]. `None` if `spend` is not a usable key.
    pub fn import(scan_seed: Hash, spend: PublicKey) -> Option<ViewKeys> {
        spend.is_well_formed().then(|| ViewKeys::with(scan_seed, spend))
    }

    fn with(scan_seed: Hash, spend: PublicKey) -> ViewKeys {
        ViewKeys {
            scan_seed,
            main: Receiver { number: 0, scan: SecretKey::from_seed(&scan_seed.0), spend },
        }
    }

    /// The scan secret and the spend public key.
    pub fn export(&self) -> (Hash, PublicKey) {
        (self.scan_seed, self.main.spend)
    }

    /// The keys of the wallet's address `number`. Addresses cannot be linked to each other, and each has
    /// its own inbox. Number 0 is the main one.
    pub fn receiver(&self, number: u32) -> Receiver {
        if number == 0 {
            return self.main.clone();
        }
        let scan = SecretKey::from_seed(&self.derive("thistle/numbered-scan-key", &number).0);
        Receiver { number, scan, spend: self.main.key(&self.address_tweak(number)).0 }
    }

    fn address_tweak(&self, number: u32) -> Hash {
        self.derive("thistle/numbered-spend-key", &number)
    }

    /// [`Receiver::public`] of the main address.
    pub fn public(&self) -> PublicKeys {
        self.main.public()
    }

    /// The main address.
    pub fn address(&self, network: NetworkId) -> WalletAddress {
        self.main.address(network)
    }

    /// [`Receiver::inbox_secret`] of the main address.
    pub fn inbox_secret(&self, network: NetworkId) -> SecretKey {
        self.main.inbox_secret(network)
    }

    /// [`Receiver::open`] at the main address.
    pub fn open(&self, note: &Note, genesis: &Genesis) -> Result<Received, NoteError> {
        self.main.open(note, genesis)
    }

    /// A secret for some other purpose, known to watch-only copies too.
    pub fn derive(&self, tag: &str, context: &impl BorshSerialize) -> Hash {
        hash(tag, &(self.scan_seed, context))
    }

    /// The collection of a coin that came by a note of `version`, if it needs one.
    /// Its id depends on the paid key alone, which
    /// commits to all the rest, and must never change between releases: two copies of a wallet that
    /// disagreed would burn the coin.
    pub fn collection(
        &self,
        network: NetworkId,
        received: &Coin,
        version: NoteVersion,
    ) -> Result<Option<Collection>, SpendError> {
        let Input { key, amount, .. } = received.input;
        let (address_number, tweak) = match version {
            NoteVersion::One => (0, self.own_tweak(Source::Lead(key), 0, amount, 0)),
            NoteVersion::Two => (received.address_number, collection_tweak(&received.tweak)),
            NoteVersion::Three => return Ok(None),
        };
        let output = Output { key: self.receiver(address_number).key(&tweak), amount };
        let transaction =
            Transaction { inputs: vec![received.input], effect: Effect::Pay(vec![output]) };
        let assembled = transaction.assemble_after(network, [&received.origin])?;
        let (input, origin) = assembled.output(0).expect("it has one output");
        Ok(Some(Collection { assembled, coin: Coin { input, origin, tweak, address_number } }))
    }

    /// An output that pays this wallet and needs no note, such as a genesis coin.
    pub fn own_output(&self, source: Source, index: u32, amount: Amount) -> Output {
        self.own(source, index, amount, 0).0
    }

    /// The coin, if `input` is change or was made by [`ViewKeys::own_output`].
    pub fn own_coin(&self, input: Input, origin: Origin) -> Option<Coin> {
        let own = |counter| self.own(input.source, input.index, input.amount, counter);
        let (_, tweak) = (0..COUNTERS).map(own).find(|(output, _)| output.key == input.key)?;
        Some(Coin { input, origin, tweak, address_number: 0 })
    }

    /// Whether these keys lead to the coin, and its origin pays it that amount. Only the network can tell whether
    /// that origin is final.
    pub fn owns(&self, coin: &Coin, genesis: &Genesis) -> bool {
        let Coin { input, origin, tweak, address_number } = coin;
        let is_ours = self.receiver(*address_number).key(tweak) == input.key;
        is_ours && origin.check(input, genesis).is_ok()
    }

    /// The outputs of `assembled` that [`ViewKeys::own_coin`] takes.
    pub fn own_coins(&self, assembled: &Assembled) -> Vec<Coin> {
        let outputs: Vec<_> = (0..).map_while(|index| assembled.output(index)).collect();
        let coins = map_all(&outputs, |(input, origin)| self.own_coin(*input, origin.clone()));
        coins.into_iter().flatten().collect()
    }

    fn own_tweak(&self, source: Source, index: u32, amount: Amount, counter: u8) -> Hash {
        match counter {
            0 => self.derive("thistle/own-key", &(source, index, amount)),
            _ => self.derive("thistle/own-key/2", &(source, index, amount, counter)),
        }
    }

    pub(crate) fn own(
        &self,
        source: Source,
        index: u32,
        amount: Amount,
        counter: u8,
    ) -> (Output, Hash) {
        let tweak = self.own_tweak(source, index, amount, counter);
        (Output { key: self.main.key(&tweak), amount }, tweak)
    }
}
