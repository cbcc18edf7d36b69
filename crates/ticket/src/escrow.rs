//! Hands a signed draw to its group so that either the honest members get it, or nobody does.
//!
//! A signed draw that only liars hold is a weapon: they can wait until it has been replaced and burn
//! the replacement, or get it saved once it can no longer be opened. So the joiner first sends it
//! sealed, under a key that any `f+1` trustees can recover. An honest trustee gives up its share only
//! while its own [`Stamp`] is young, and then shows the escrow to all the others.
//!
//! Each share that comes with an escrow buys it one more [`STEP`]. So however late liars show it to one
//! honest trustee, that one's relay is in time everywhere, and `f` shares buy only so much.

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::{Hash, PublicKey, SecretKey, Signature, hash, sealed};
use thistle_money::{Input, NetworkId, Spend};
use thistle_overlay::Quorum;

use crate::{Dealing, Share, Ticket, sharing::recover, waiver::is_second};

/// Longer than one round of approvals, by which stamps can differ, and a trustee's relay together.
pub const STEP: Duration = Duration::from_secs(12);

/// A moment by one member's own clock, which nobody else needs to agree with.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Stamp {
    /// Names the clock. A reboot of its machine begins another.
    pub run: u64,
    /// What that clock showed.
    pub milliseconds: u64,
}

impl Stamp {
    /// How long before `now` it was, if that is the same clock.
    pub fn age(self, now: Self) -> Option<Duration> {
        let age = now.milliseconds.checked_sub(self.milliseconds)?;
        (self.run == now.run).then(|| Duration::from_millis(age))
    }
}

/// A signed draw, sealed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Escrow {
    /// What the draw's ticket has destroyed.
    pub coin: Input,
    /// The key that the ticket names, if the draw is its second key's.
    pub waived_key: Option<PublicKey>,
    /// In the order of the dealing's holders.
    stamps: Vec<Stamp>,
    /// The draw's key deals the secret that unseals the spend.
    dealing: Dealing,
    sealed: Vec<u8>,
    /// Covers all of that, or a liar could swap the spend and still collect the shares.
    signature: Signature,
    salt: [u8; 32],
}

/// The shares of an escrow that have been given up, by trustee.
pub type Shares = BTreeMap<PublicKey, Share>;

/// Takes the place of a draw's key in the dealing. Nobody has its secret key, so no share of a real
/// draw can be had through an escrow, nor one of an escrow through a draw.
fn subject(salt: &[u8; 32]) -> PublicKey {
    PublicKey(hash("thistle/draw/escrow-subject", salt).0)
}

fn sealing_key(secret: Share) -> Hash {
    hash("thistle/draw/escrow-key", &secret)
}

impl Escrow {
    /// Seals `spend`, which `drawer` has signed, for the trustees that gave `stamps`.
    pub fn new(
        drawer: &SecretKey,
        quorum: Quorum,
        coin: Input,
        spend: &Spend,
        stamps: &BTreeMap<PublicKey, Stamp>,
    ) -> Self {
        let (network, trustees) = (spend.network, Vec::from_iter(stamps.keys().copied()));
        let salt = drawer.derive("thistle/draw/escrow-salt", &(spend, stamps)).0;
        let (dealing, secret) =
            Dealing::with_secret(drawer, network, quorum, &subject(&salt), &trustees);
        let bytes = borsh::to_vec(spend).expect("encoding into memory cannot fail");
        let (stamps, sealed) =
            (stamps.values().copied().collect(), sealed::seal(&sealing_key(secret), &bytes));
        let ticket = spend.transaction().and_then(Ticket::claimed_by);
        let waived_key = ticket.and_then(|ticket| ticket.form.waived_key());
        let mut escrow =
            Self { coin, waived_key, stamps, dealing, sealed, signature: Signature([0; 64]), salt };
        escrow.signature = drawer.sign(&escrow.digest(network));
        escrow
    }

    /// The draw's key.
    pub fn key(&self) -> PublicKey {
        self.dealing.dealer
    }

    /// Those who hold its shares.
    pub fn trustees(&self) -> impl Iterator<Item = PublicKey> {
        self.dealing.holders()
    }

    /// Names it.
    pub fn digest(&self, network: NetworkId) -> Hash {
        let Self { coin, waived_key, stamps, dealing, sealed, salt, .. } = self;
        hash("thistle/draw/escrow", &(network, coin, waived_key, stamps, dealing, sealed, salt))
    }

    /// Whether the draw's key made it, and it is no larger than a real one.
    pub fn is_well_formed(&self, network: NetworkId, quorum: Quorum) -> bool {
        let dealing_bytes = 128 + 32 * quorum.witnesses() + 80 * quorum.size();
        self.dealing.has_shape(quorum)
            && self.stamps.len() == self.dealing.shares.len()
            && self.sealed.len() <= 2048 + quorum.size() * dealing_bytes
            && self.waived_key.is_none_or(|first| is_second(&self.key(), &first))
            && self.key().verify(&self.digest(network), &self.signature)
    }

    /// After this long, no honest trustee does anything for an escrow.
    pub fn lifetime(quorum: Quorum) -> Duration {
        STEP * quorum.witnesses() as u32 + STEP / 2
    }

    /// The stamp that `trustee` gave.
    pub fn stamp_of(&self, trustee: &PublicKey) -> Option<Stamp> {
        self.stamps.get(self.dealing.index_of(trustee)?).copied()
    }

    /// Adds the true ones of `shown` to `shares`, until there are enough.
    pub fn take_shares(&self, shares: &mut Shares, shown: &Shares) {
        let commitments = &self.dealing.commitments;
        for (index, trustee) in self.trustees().enumerate() {
            if let Some(share) = shown.get(&trustee)
                && shares.len() < commitments.len()
                && !shares.contains_key(&trustee)
                && share.matches(index, commitments)
            {
                shares.insert(trustee, *share);
            }
        }
    }

    /// The share of the owner of `secret`, if it may give that up at `now`, having seen the true `shares`.
    pub fn release(
        &self,
        secret: &SecretKey,
        network: NetworkId,
        now: Stamp,
        shares: &Shares,
    ) -> Option<Share> {
        let age = self.stamp_of(&secret.public())?.age(now)?;
        let steps = 1 + shares.len().min(self.dealing.commitments.len().saturating_sub(1));
        let is_in_time = age < STEP * steps as u32;
        is_in_time.then(|| self.share_of(secret, network))?
    }

    /// The same at any time, for a trustee that knows that `2f+1` have taken the escrow.
    pub fn share_of(&self, secret: &SecretKey, network: NetworkId) -> Option<Share> {
        self.dealing.open(secret, network, &subject(&self.salt))
    }

    /// The spend, if the true `shares` are enough.
    pub fn open(&self, shares: &Shares) -> Option<Spend> {
        let indexed = shares.iter().map(|(key, share)| Some((self.dealing.index_of(key)?, *share)));
        let secret = recover(&indexed.collect::<Option<Vec<_>>>()?);
        let spend: Spend =
            borsh::from_slice(&sealed::open(&sealing_key(secret), &self.sealed)?).ok()?;
        (spend.key.0 == self.key()).then_some(spend)
    }
}
