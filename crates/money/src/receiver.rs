//! The secrets behind one of a wallet's addresses.

use thistle_crypto::{Hash, PublicKey, SecretKey};

use crate::{
    Address, Coin, Genesis, Hint, NetworkId, Note, NoteError, NoteVersion, OneTimeKey, Output,
    Parents, PublicKeys, WalletAddress, address::network_tag, delivery::payment_tweak,
};

/// What a note says. Nothing in it shows that the payer's spends were saved.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Received {
    /// The coin. It is money once the settles of `parents` are saved.
    pub coin: Coin,
    /// The payer's spends. `None` for a genesis coin.
    pub parents: Option<Parents>,
    /// The payer's own words, to be shown as text only.
    pub memo: String,
    /// When the payer says that it paid. The key does not commit to this.
    pub unix_ms: Option<u64>,
    /// The note's, which [`ViewKeys::collection`](crate::ViewKeys::collection) needs. The key commits to it.
    pub version: NoteVersion,
}

/// Reads the notes sent to one address. It cannot spend.
#[derive(Clone, Debug)]
pub struct Receiver {
    pub(crate) number: u32,
    pub(crate) scan: SecretKey,
    /// Always a curve point.
    pub(crate) spend: PublicKey,
}

impl Receiver {
    /// What payers need. Genesis pays these, since no address exists before the network does.
    pub fn public(&self) -> PublicKeys {
        PublicKeys { scan: self.scan.public(), spend: self.spend }
    }

    /// The address to give out.
    pub fn address(&self, network: NetworkId) -> WalletAddress {
        self.public().address(network)
    }

    /// The secret half of [`WalletAddress::inbox_key`].
    pub fn inbox_secret(&self, network: NetworkId) -> SecretKey {
        self.scan.tweaked(&self.public().inbox_tweak(&network_tag(network)))
    }

    /// Decrypts a note, and checks that the transaction in it pays the key that it leads to.
    pub fn open(&self, note: &Note, genesis: &Genesis) -> Result<Received, NoteError> {
        let version = note.version()?;
        let (shared, contents) = note.decrypt(&self.scan)?;
        let source = contents.origin.source().ok_or(NoteError::Malformed)?;
        let tweak = payment_tweak(
            &shared,
            source,
            contents.index,
            contents.amount,
            version,
            &contents.memo,
        );
        let input = Output { key: self.key(&tweak), amount: contents.amount }
            .as_input(source, contents.index);
        let parents = contents.origin.check(&input, genesis).map_err(NoteError::Unpaid)?;
        let coin = Coin { input, origin: contents.origin, tweak, address_number: self.number };
        Ok(Received { coin, parents, memo: contents.memo, unix_ms: contents.unix_ms, version })
    }

    /// The address in a hint, if that is for this receiver.
    pub fn open_hint(&self, hint: &Hint) -> Option<Address> {
        hint.open(&self.scan)
    }

    /// Another note of the same payment. An inbox takes it although it has cleared `note`.
    pub fn reseal(&self, note: &Note, entropy: [u8; 8]) -> Result<Note, NoteError> {
        note.reseal(&self.scan, entropy)
    }

    /// The one-time key that `tweak` makes of this address.
    pub fn key(&self, tweak: &Hash) -> OneTimeKey {
        OneTimeKey(self.spend.tweaked(tweak).expect("the spend key is a curve point"))
    }
}
