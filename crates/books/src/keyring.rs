//! The wallet's keys, and those of its log.

use thistle_crypto::hash;
use thistle_money::{NetworkId, ViewKeys, WalletAddress, WalletKeys};

use crate::WalletError;

/// The secret from which a whole wallet follows: the entropy of its 24 seed words.
#[derive(Clone)]
pub struct Seed(pub [u8; 32]);

impl Seed {
    /// The rest is their hash, which a seed of an earlier release matches once in 2^64.
    const RANDOM_BYTES: usize = 24;

    /// A new seed, from the first 192 of these bits.
    pub fn generate(mut random: [u8; 32]) -> Self {
        let (kept, mark) = random.split_at_mut(Self::RANDOM_BYTES);
        mark.copy_from_slice(&hash("thistle/new-seed", &&*kept).0[Self::RANDOM_BYTES..]);
        Self(random)
    }

    /// Whether [`Seed::generate`] made it. If so, no release before 0.5.0 has kept anything under it.
    pub fn is_new(&self) -> bool {
        Self::generate(self.0).0 == self.0
    }
}

/// The main address of the wallet with this seed.
pub fn address_of(seed: &Seed, network: NetworkId) -> WalletAddress {
    WalletKeys::from_seed(&seed.0).view().address(network)
}

pub struct Keyring {
    pub network: NetworkId,
    pub view: ViewKeys,
    /// `None` in a watch-only wallet.
    pub spending: Option<WalletKeys>,
    /// See [`Seed::is_new`]. A watch-only wallet has it from its view key.
    pub is_new_seed: bool,
}

impl Keyring {
    pub fn spending(&self) -> Result<&WalletKeys, WalletError> {
        self.spending.as_ref().ok_or(WalletError::WatchOnly)
    }

    pub fn is_watch_only(&self) -> bool {
        self.spending.is_none()
    }

    /// The signer comes from the spend key, so a watch-only copy can read the log but never write it.
    pub fn log_keys(&self) -> thistle_log::Keys {
        let signer = |keys: WalletKeys| Box::new(move |tweak: &_| keys.secret_of(0, tweak)) as _;
        thistle_log::Keys {
            secret: self.view.derive("thistle/log", &self.network),
            owner: self.view.public().spend,
            signer: self.spending.clone().map(signer),
        }
    }
}
