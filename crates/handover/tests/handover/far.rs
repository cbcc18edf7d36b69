//! A fact that is called far changes nothing that a node follows.

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use thistle_crypto::{Hash, PublicKey, hash};
use thistle_handover::{Handover, Me};
use thistle_money::NetworkId;
use thistle_overlay::{Position, Prefix, Quorum, Roster, Seat, Stage};
use thistle_store::MemoryStore;

#[test]
fn following_a_far_fact_changes_nothing() {
    let (mut random, mut far, mut near) = (ChaCha8Rng::seed_from_u64(1), 0, 0);
    for _ in 0..12 {
        // One prefix is nearly empty, so its groups reach far.
        let desert = Prefix::of(Position(random.random()), random.random_range(4..8));
        let seat = |random: &mut ChaCha8Rng| {
            let mut position = Position(random.random());
            if desert.contains(position) && !random.random_ratio(1, 30) {
                position = Position(random.random());
            }
            let (key, address) = (PublicKey(hash("key", &position).0), ([10, 0, 0, 1], 1).into());
            Seat { position, key, stage: Stage::FOUNDER, address }
        };
        let mut roster = Roster::new(Quorum::default(), (0..3000).map(|_| seat(&mut random)));
        let own = *roster.live().choose(&mut random).unwrap();
        let is_retiring = random.random();
        let me = Me { position: own.position, since: Some(own.stage), is_retiring };
        let mut store = MemoryStore::new();
        Handover::found(&mut store, &roster, own.position);
        roster.merge(Seat { stage: if is_retiring { own.stage.left() } else { own.stage }, ..own });
        let secret = crate::node::secret(0);
        let mut handover = Handover::open(&store, NetworkId(Hash([1; 32])), secret, me, 0).unwrap();
        handover.follow(&roster, me);
        for _ in 0..300 {
            let leaver =
                Seat { stage: own.stage.left(), ..*roster.live().choose(&mut random).unwrap() };
            let fact = if random.random() { leaver } else { seat(&mut random) };
            roster.merge(fact);
            let is_far = handover.is_far(&roster, fact.position);
            let has_changed = handover.follow(&roster, me);
            assert!(!(is_far && has_changed), "{fact:?} is not far from {me:?}");
            (far, near) = (far + u32::from(is_far), near + u32::from(has_changed));
        }
    }
    assert!(far > 1000 && near > 30, "{far} far facts, and {near} near ones");
}
