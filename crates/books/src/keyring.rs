//! The wallet's keys, and those of its log.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::{Hash, PublicKey, SecretKey, hash};
use thistle_log::{NextKey, Opening};
use thistle_money::{DeskSecret, NetworkId, ViewKeys, WalletAddress, WalletKeys};

use crate::WalletError;
use crate::log::{Plain, Record};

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

/// All that a *desk* needs: a copy that keeps the log and sends what was signed elsewhere, and cannot spend.
///
/// People keep its encoding: change nothing.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DeskKey {
    /// The one network that it is for.
    pub network: NetworkId,
    view: (Hash, PublicKey),
    secret: DeskSecret,
    /// Only a [new](Seed::is_new) seed has one. Any other must import its past before its log moves.
    opening: Option<Opening>,
}

impl DeskKey {
    /// It takes no network, and is the same each time.
    pub fn new(seed: &Seed, network: NetworkId) -> Self {
        let (keys, secret) =
            (Keyring::of_seed(seed, network), WalletKeys::from_seed(&seed.0).desk());
        let sign = || keys.log_keys().sign_opening(network, &move_to(secret).encode());
        Self { network, view: keys.view.export(), secret, opening: seed.is_new().then(sign) }
    }

    /// `None` if the key is not one that [`DeskKey::new`] makes.
    pub fn view(&self) -> Option<ViewKeys> {
        ViewKeys::import(self.view.0, self.view.1)
    }

    /// See [`Seed::is_new`].
    pub fn is_of_new_seed(&self) -> bool {
        self.opening.is_some()
    }
}

/// The log's first keys give away the spend key. This one gives away nothing.
fn log_key(secret: DeskSecret) -> SecretKey {
    SecretKey::from_seed(&secret.derive("thistle/log-key", &()).0)
}

fn move_to(secret: DeskSecret) -> Record {
    Record::Moved(log_key(secret).public())
}

/// What a copy may do.
#[derive(Clone)]
pub enum Power {
    /// Only read.
    Watch,
    /// Also write the log, once that has moved.
    Desk(Box<DeskKey>),
    /// Also sign.
    Spend(Box<WalletKeys>),
}

pub struct Keyring {
    pub network: NetworkId,
    pub view: ViewKeys,
    pub power: Power,
    /// See [`Seed::is_new`]. A watch-only wallet has it from its view key.
    pub is_new_seed: bool,
}

impl Keyring {
    pub fn of_seed(seed: &Seed, network: NetworkId) -> Self {
        let keys = Box::new(WalletKeys::from_seed(&seed.0));
        let view = keys.view().clone();
        Self { network, view, power: Power::Spend(keys), is_new_seed: seed.is_new() }
    }

    pub fn of_desk(key: &DeskKey) -> Option<Self> {
        let (power, is_new_seed) = (Power::Desk(Box::new(key.clone())), key.is_of_new_seed());
        Some(Self { network: key.network, view: key.view()?, power, is_new_seed })
    }

    /// For what takes the seed.
    pub fn spending(&self) -> Result<&WalletKeys, WalletError> {
        match &self.power {
            Power::Watch => Err(WalletError::WatchOnly),
            Power::Desk(_) => Err(WalletError::Desk),
            Power::Spend(keys) => Ok(keys),
        }
    }

    /// For what a desk may do too.
    pub fn logging(&self) -> Result<DeskSecret, WalletError> {
        match &self.power {
            Power::Watch => Err(WalletError::WatchOnly),
            Power::Desk(key) => Ok(key.secret),
            Power::Spend(keys) => Ok(keys.desk()),
        }
    }

    pub fn is_watch_only(&self) -> bool {
        matches!(self.power, Power::Watch)
    }

    pub fn is_desk(&self) -> bool {
        matches!(self.power, Power::Desk(_))
    }

    /// The record after which a desk can write the log.
    pub fn moving_record(&self) -> Result<Plain, WalletError> {
        self.logging().map(|secret| Plain::Moved(log_key(secret).public()))
    }

    pub fn next_log_key(&self) -> Option<NextKey> {
        let secret = self.logging().ok()?;
        let opening = match &self.power {
            Power::Desk(key) => key.opening.map(|it| (move_to(secret).encode(), it)),
            _ => None,
        };
        Some(NextKey { secret: log_key(secret), opening })
    }

    /// The log's first keys. The signer comes from the spend key, so any other copy can only read there.
    pub fn log_keys(&self) -> thistle_log::Keys {
        let signer = |keys: WalletKeys| Box::new(move |tweak: &_| keys.secret_of(0, tweak)) as _;
        thistle_log::Keys {
            secret: self.view.derive("thistle/log", &self.network),
            owner: self.view.public().spend,
            signer: self.spending().ok().cloned().map(signer),
        }
    }
}
