//! Where a log lies, and the keys that seal it.

use borsh::BorshSerialize;
use thistle_crypto::{Hash, PublicKey, SecretKey, hash};
use thistle_money::Address;
use thistle_protocol::position_of;

use crate::format::Name;

/// How many slots hold the head, and each page.
pub(crate) const PLACES: usize = 3;
/// Any two sets of this many share a slot.
pub(crate) const QUORUM: usize = 2;

const _: () = assert!(PLACES < 2 * QUORUM && QUORUM < PLACES);

/// Gives the secret of `owner.tweaked(tweak)`.
pub type Signer = Box<dyn Fn(&Hash) -> SecretKey>;

/// What leads to one wallet's log.
pub struct Keys {
    /// From the view key. It gives the slots' tweaks, the ciphers and the pages' names.
    pub secret: Hash,
    /// Slots' owners are tweaks of this key.
    pub owner: PublicKey,
    /// `None` at a copy that can only read.
    pub signer: Option<Signer>,
}

/// One slot. Each has a cipher of its own, so that nodes cannot match the copies of one value.
#[derive(Clone, Copy)]
pub(crate) struct Place {
    tweak: Hash,
    pub owner: PublicKey,
    pub cipher: Hash,
}

impl Place {
    pub fn address(&self) -> Address {
        Address::of(&self.owner)
    }
}

impl Keys {
    /// The addresses of the head's slots.
    pub fn homes(&self) -> [Address; 3] {
        self.home_places().map(|place| place.address())
    }

    pub(crate) fn home_places(&self) -> [Place; PLACES] {
        self.places("thistle/log-home", &())
    }

    pub(crate) fn page_places(&self, name: &Name) -> [Place; PLACES] {
        self.places("thistle/log-page", name)
    }

    pub(crate) fn name(&self, plain: &[u8]) -> Name {
        let digest = hash("thistle/log-name", &(self.secret, plain));
        std::array::from_fn(|index| digest.0[index])
    }

    pub(crate) fn signing_key(&self, place: &Place) -> SecretKey {
        self.signer.as_ref().expect("a copy that can only read is refused every write")(
            &place.tweak,
        )
    }

    /// The first candidates that lie in different quarters, so that one stalled cell hides one at most.
    fn places(&self, tag: &str, subject: &impl BorshSerialize) -> [Place; PLACES] {
        let (mut tries, mut is_taken) = (0u32, [false; 4]);
        std::array::from_fn(|_| {
            loop {
                let tweak = hash(tag, &(self.secret, subject, tries));
                tries += 1;
                // A malformed key has no tweaks, and no secret. Its log is empty wherever it lies.
                let owner = self.owner.tweaked(&tweak).unwrap_or(PublicKey(tweak.0));
                let quarter = position_of(&Address::of(&owner)).0 >> 62;
                if !std::mem::replace(&mut is_taken[quarter as usize], true) {
                    return Place { tweak, owner, cipher: hash("thistle/log-cipher", &tweak) };
                }
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_slots_and_ciphers_are_pinned() {
        let owner = SecretKey::from_seed(&[1; 32]).public();
        let keys = Keys { secret: Hash([2; 32]), owner, signer: None };
        let name = keys.name(b"page");
        let places = [keys.home_places(), keys.page_places(&name)];
        let all = places.map(|places| places.map(|place| (place.owner, place.cipher)));
        assert_eq!(hex::encode(name), "40f31cc71e8174b651e67cbe0c3b826d");
        assert_eq!(
            hex::encode(hash("pin", &all).0),
            "16418a6f45c4ba385cdc15dce04a54f5d21c41215e98dd8c80e1f62c58b1d636"
        );
    }

    #[test]
    fn a_malformed_owner_has_homes_too() {
        let owner =
            (0..).map(|byte| PublicKey([byte; 32])).find(|it| it.tweaked(&Hash([1; 32])).is_none());
        let [first, second, _] =
            Keys { secret: Hash([2; 32]), owner: owner.unwrap(), signer: None }.homes();
        assert_ne!(first, second);
    }
}
