//! Paxos among copies of a wallet.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::join_all;
use thistle_client::{Accepted, Ballot, Decision, Peeked, Prepared};
use thistle_protocol::Reply;
use thistle_protocol::slot::{Proposal, Slot};

use crate::stage::{ROUND_TRIP, secret, warm};

#[test]
fn a_prepared_or_authored_slot_is_decided_in_one_round_trip() {
    let (mut stage, ..) = warm();
    let Ok(Prepared::Free(prepared)) =
        stage.run(async |client| client.prepare(&secret("slot", 0), 0).await)
    else {
        panic!("not free")
    };
    for (slot, ballot) in [(0, prepared), (1, stage.client().author_ballot())] {
        let decide = async move |client: thistle_client::Client| {
            client.decide(&secret("slot", slot), 0, Some(ballot), b"a").await
        };
        assert_eq!(stage.timed(decide), (Ok(Decision::Decided(b"a".to_vec())), ROUND_TRIP));
        let peeked =
            stage.run(async move |client| client.peek(secret("slot", slot).public()).await);
        assert_eq!(
            peeked,
            Ok(Peeked::Value { generation: 0, value: b"a".to_vec(), decided: true })
        );
    }
}

#[test]
fn racing_copies_agree_under_loss_while_two_members_hide_what_they_accepted() {
    let (mut stage, spend, _) = warm();
    stage.loss = 0.1;
    for (index, member) in stage.group(spend.address()).into_iter().enumerate() {
        member.delay = Duration::from_millis(3 * index as u64);
        if index < 2 {
            member.lie(|request, honest| match request {
                thistle_protocol::Request::Prepare { owner, promise, .. } => {
                    let slot = Box::new(Slot { promised: Some(*promise), ..Slot::empty(*owner) });
                    vec![Reply::Slot { slot, spent: None }]
                }
                thistle_protocol::Request::Accept { .. } => vec![Reply::Done],
                _ => honest,
            });
        }
    }
    for slot in 0..40 {
        let decisions = stage.run(async move |client| {
            let (client, owner) = (&client, &secret("slot", slot));
            let copy = |copy: u8| async move {
                client.sleep(Duration::from_millis(client.random_u64() % 80)).await;
                client.decide(owner, 0, (copy == 0).then(|| client.author_ballot()), &[copy]).await
            };
            join_all((0..4).map(copy)).await
        });
        let values: BTreeSet<String> =
            decisions.into_iter().map(|each| format!("{:?}", each.unwrap())).collect();
        assert_eq!(values.len(), 1, "{values:?}");
    }
}

#[test]
fn a_value_that_the_owner_did_not_sign_is_never_adopted() {
    let (mut stage, spend, _) = warm();
    let (network, owner) = (stage.network.id(), secret("slot", 0).public());
    let ballot = Ballot { generation: 9, round: 9, nonce: 9 };
    let accepted = Some(Proposal::new(network, &secret("liar", 0), ballot, b"theirs".to_vec()));
    let slot = Box::new(Slot { accepted, ..Slot::empty(owner) });
    for (member, spent) in stage.group(spend.address()).into_iter().zip([None, spend.signed().ok()])
    {
        let slot = slot.clone();
        member.lie(move |_, _| vec![Reply::Slot { slot: slot.clone(), spent }]);
    }
    assert_eq!(
        stage.run(async move |client| client.peek(owner).await),
        Ok(Peeked::Empty { generation: 0 })
    );
    let decision =
        stage.run(async |client| client.decide(&secret("slot", 0), 0, None, b"mine").await);
    assert_eq!(decision, Ok(Decision::Decided(b"mine".to_vec())));
}

#[test]
fn a_later_generation_voids_the_value_and_turns_older_copies_away() {
    let (mut stage, ..) = warm();
    stage.run(async |client| {
        let (owner, ballot) = (secret("slot", 0), client.author_ballot());
        assert_eq!(client.accept(&owner, ballot, b"old").await, Ok(Accepted::Decided));
        assert!(matches!(client.prepare(&owner, 1).await, Ok(Prepared::Free(_))));
        assert!(matches!(client.accept(&owner, ballot, b"old").await, Ok(Accepted::Outbid(_))));
        assert_eq!(
            client.decide(&owner, 0, None, b"late").await,
            Ok(Decision::Moved { generation: 1 })
        );
        assert_eq!(client.peek(owner.public()).await, Ok(Peeked::Empty { generation: 1 }));
    });
}

#[test]
fn the_slot_of_a_spent_key_says_so() {
    let (mut stage, spend, _) = warm();
    stage.run(async move |client| {
        client.write(&spend).await.unwrap();
        for ballot in [None, Some(client.author_ballot())] {
            let decision = client.decide(&secret("coin", 0), 0, ballot, b"again").await;
            assert_eq!(decision, Ok(Decision::Spent(spend.signed().unwrap())));
        }
    });
}
