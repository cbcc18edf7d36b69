//! The little of the history that a run needs while it plays.

use serde::{Deserialize, Serialize};
use thistle_crypto::{Hash, PublicKey};
use thistle_history::Event;
use thistle_money::{Address, Lock, OneTimeKey, TxId};
use thistle_overlay::Position;
use thistle_protocol::position_of;

/// An operation that takes this long is told of. A wait of 5 s has at most three in a row.
const SLOW_US: u64 = 1_500_000;

#[derive(Serialize, Deserialize)]
pub enum Sighting {
    Saved(SavedSpend),
    /// The settle of this key's spend is saved.
    Settled(PublicKey),
    Slow(Operation),
}

#[derive(Serialize, Deserialize)]
pub struct SavedSpend {
    pub key: PublicKey,
    /// Where its settle lies.
    pub settle: Position,
    pub is_honest: bool,
    pub parents: Vec<PublicKey>,
    /// Only the first input's spend has these two.
    pub inputs: Vec<PublicKey>,
    pub outputs: Vec<PublicKey>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Operation {
    /// A thread of wallets has its number.
    pub client: u64,
    pub kind: String,
    pub at: Position,
    pub start_us: u64,
    pub end_us: u64,
}

fn place_of_settle(key: PublicKey, tx: Hash) -> Position {
    position_of(&Lock { key: OneTimeKey(key), tx: TxId(tx) }.address())
}

impl Sighting {
    pub fn of(event: &Event) -> impl Iterator<Item = Self> {
        let slow =
            |client, (start_us, end_us): (u64, u64), what: &dyn Fn() -> (String, Position)| {
                let (kind, at) = (end_us.saturating_sub(start_us) >= SLOW_US).then(what)?;
                Some(Self::Slow(Operation { client, kind, at, start_us, end_us }))
            };
        let keys = |coins: &[(PublicKey, u64)]| coins.iter().map(|(key, _)| *key).collect();
        let found = match event {
            Event::Write(it) => [
                it.certificate.as_ref().map(|_| {
                    Self::Saved(SavedSpend {
                        key: it.key,
                        settle: place_of_settle(it.key, it.tx),
                        is_honest: it.honest,
                        parents: it.coin.parents.clone(),
                        inputs: keys(if it.outputs.is_some() { &it.inputs } else { &[] }),
                        outputs: keys(it.outputs.as_deref().unwrap_or_default()),
                    })
                }),
                slow(it.client, (it.start_us, it.end_us), &|| {
                    (format!("write {:?}", it.result), position_of(&Address::of(&it.key)))
                }),
            ],
            Event::Settle(it) => [
                it.certificate.as_ref().map(|_| Self::Settled(it.key)),
                slow(it.client, (it.start_us, it.end_us), &|| {
                    (format!("settle {:?}", it.result), place_of_settle(it.key, it.tx))
                }),
            ],
            Event::Read(it) => [
                None,
                slow(it.client, (it.start_us, it.end_us), &|| {
                    (format!("read {:?}", it.result), position_of(&Address::of(&it.key)))
                }),
            ],
            _ => [None, None],
        };
        found.into_iter().flatten()
    }
}
