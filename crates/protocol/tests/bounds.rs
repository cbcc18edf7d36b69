//! What a message takes in memory is near what it takes on the wire, by which queues weigh it.

use thistle_crypto::{Hash, SecretKey};
use thistle_money::{Address, NetworkId, TxId};
use thistle_overlay::{GroupId, Stage};
use thistle_protocol::replication::Answer;
use thistle_protocol::{Acknowledgement, ShortAcknowledgement, Statement};

fn received<T: borsh::BorshSerialize + borsh::BorshDeserialize>(sent: &T) -> T {
    borsh::from_slice(&borsh::to_vec(sent).unwrap()).unwrap()
}

#[test]
fn a_padded_acknowledgement_arrives_short_and_still_convicts_its_signer() {
    let (network, secret) = (NetworkId(Hash([1; 32])), SecretKey::from_seed(&[1; 32]));
    let statements = Vec::from_iter((0..32).map(|it| {
        let (address, tx) = (Address(Hash([it; 32])), TxId(Hash([it; 32])));
        (Statement { address, tx, group: GroupId::NONE }, it == 0)
    }));
    let signed = Acknowledgement::sign_with_vouches(network, &secret, Stage::FOUNDER, &statements);
    for mut sent in signed.into_iter().take(2) {
        assert_eq!(received(&sent), sent);
        sent.path.resize(4200, Hash([9; 32]));
        let whole = received(&sent);
        let short = ShortAcknowledgement { member: 0, path: sent.path, signature: sent.signature };
        assert!(whole.path.len().max(received(&short).path.len()) <= 6, "the padding is kept");
        assert!(whole.verify(network));
    }
}

#[test]
fn an_answer_of_empty_places_is_cut_to_what_can_be_asked() {
    let places = 200_000;
    for sent in [
        Answer::Items(vec![None; places]),
        Answer::Versions(vec![None; places]),
        Answer::Recalled { since: None, spends: vec![None; places] },
    ] {
        assert!(borsh::object_length(&received(&sent)).unwrap() < 600, "it swells in memory");
    }
}
