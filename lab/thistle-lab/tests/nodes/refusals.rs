//! All that nodes must refuse, each with the message that names its cause.

use std::net::UdpSocket;

use thistle_bench::{Coin, pay};
use thistle_client::{Error, Reading, Settled};
use thistle_crypto::{Hash, SecretKey};
use thistle_money::{
    Amount, Body, BurnProof, Effect, NetworkId, Output, Signed, Spend, Transaction,
};
use thistle_overlay::GroupId;
use thistle_protocol::limits::{MAX_MESSAGE_BYTES, MAX_NOTE_IDS};
use thistle_protocol::{Message, Refusal, Reply, Request, Stance};
use thistle_transport::{Delivery, Endpoint, Origin, Remote, Role};

use crate::rig::{LIMIT, Rig, lock_of};

/// Asserts that the write is refused with `cause` in its message, and that it left nothing behind.
#[track_caller]
fn assert_refused(rig: &mut Rig, spend: &Spend, cause: &str) {
    let error = rig.write(spend).unwrap_err();
    assert!(matches!(error, Error::Refused(_)) && error.to_string().contains(cause), "{error}");
    assert_eq!(rig.read(spend), Reading::Absent);
}

/// Asserts that every member refuses `request` with `cause` in its message.
#[track_caller]
fn assert_all_refuse(rig: &mut Rig, spend: &Spend, request: &Request, cause: &str) {
    for member in rig.members(spend) {
        let reply = rig.ask(member, request.clone());
        assert!(
            matches!(&reply, Reply::Refused(refusal) if refusal.to_string().contains(cause)),
            "{reply:?}"
        );
    }
}

fn child(rig: &Rig, coin: &Coin) -> Spend {
    coin.pass_on(rig.network, 0).0
}

fn altered(spend: &Spend, change: impl FnOnce(&mut Transaction)) -> Spend {
    let mut spend = spend.clone();
    let Body::Lead(transaction) = &mut spend.body else { panic!("not a first input") };
    change(transaction);
    spend
}

fn paying(spend: &Spend, amounts: &[u64]) -> Spend {
    let outputs = amounts.iter().map(|amount| Output { key: spend.key(), amount: Amount(*amount) });
    altered(spend, |transaction| transaction.effect = Effect::Pay(outputs.collect()))
}

#[test]
fn a_missing_parent() {
    let mut rig = Rig::start(10, 0);
    let (parent, coin) = rig.coin().pass_on(rig.network, 0);
    let spend = child(&rig, &coin);
    assert_refused(&mut rig, &spend, "a parent is missing");
    assert_eq!(rig.write_settle(&parent), Settled::Unpaid);
    rig.write(&parent).unwrap();
    assert_refused(&mut rig, &spend, "a parent is missing");
    rig.write_settle(&parent).saved().unwrap();
    rig.write(&spend).unwrap();
    rig.finish();
}

#[test]
fn an_unsaved_parent() {
    let mut rig = Rig::start(16, 0);
    let (parent, unsaved) = rig.coin().pass_on(rig.network, 0);
    let (client, members, lock) = (rig.client(), rig.members(&parent), lock_of(&parent));
    let vouches = Some(rig.run(client.write_with(&parent, Vec::new(), true)).unwrap().short);

    // Two members mark the settle, too few to pass the mark on.
    for member in &members[5..] {
        let reply = rig.ask(*member, Request::Settle { lock, vouches: vouches.clone() });
        assert!(matches!(reply, Reply::Settle { settle: Stance::Speaks(_), .. }), "{reply:?}");
    }
    // Only these five can deny it, and they may answer first. While none has it, it is missing.
    rig.wait_for_record(&members[..5], lock.address());

    assert_eq!(rig.run(client.is_settled(lock)), Ok(false));
    let spend = child(&rig, &unsaved);
    assert_refused(&mut rig, &spend, "a parent is unsaved");
    rig.finish();
}

#[test]
fn a_half_saved_parent_transaction() {
    let mut rig = Rig::start(10, 0);
    let (first, second) = (rig.coin(), rig.coin());
    let (parents, coins) =
        pay(rig.network, &[&first, &second], &[Amount(2 * Amount::TOKEN.0)], 0).unwrap();
    let spend = child(&rig, &coins[0]);
    rig.pay(&parents[0]);
    assert_refused(&mut rig, &spend, "half-saved");
    rig.write(&parents[1]).unwrap();
    assert_refused(&mut rig, &spend, "half-saved");
    rig.pay(&parents[1]);
    rig.write(&spend).unwrap();
    rig.finish();
}

#[test]
fn a_burnt_parent() {
    let mut rig = Rig::start(10, 0);
    let payer = rig.coin();
    let (parent, coin) = payer.pass_on(rig.network, 0);
    rig.write(&parent).unwrap();
    assert!(matches!(rig.write(&payer.pass_on(rig.network, 1).0), Err(Error::Burnt(_))));
    let spend = child(&rig, &coin);
    let error = rig.write_settle(&parent).saved().unwrap_err();
    assert!(error.to_string().contains("a parent is burnt"), "{error}");
    assert_refused(&mut rig, &spend, "a parent is missing");
    rig.finish();
}

#[test]
fn an_unrelated_parent() {
    let mut rig = Rig::start(10, 0);
    let payer = rig.coin();
    rig.write(&payer.pass_on(rig.network, 0).0).unwrap();
    let (unsent, never_paid) = payer.pass_on(rig.network, 1);
    assert_eq!(rig.write_settle(&unsent), Settled::Unpaid);
    let spend = child(&rig, &never_paid);
    assert_refused(&mut rig, &spend, "a parent is missing");

    let borrowed = Coin { origin: rig.paid_coin().1.origin, ..rig.paid_coin().1 };
    let spend = child(&rig, &borrowed);
    assert_refused(&mut rig, &spend, "the parent transaction is unrelated");
    rig.finish();
}

#[test]
fn spends_that_break_a_money_rule() {
    let mut rig = Rig::start(7, 0);
    let (_, coin) = rig.paid_coin();
    let (good, token) = (child(&rig, &coin), Amount::TOKEN.0);
    let repeated =
        altered(&paying(&good, &[2 * token]), |transaction| transaction.inputs.push(coin.input));
    let mut richer = coin.clone();
    richer.input.amount = Amount(2 * token);
    let mut elsewhere = coin.clone();
    elsewhere.input.index = 1;
    let forged =
        Signed::new(rig.network, good.signed().unwrap().tx, &SecretKey::from_seed(&[1; 32]));
    let foreign = coin.pass_on(NetworkId(Hash([1; 32])), 0).0;
    for (spend, cause) in [
        (repeated, "repeats an input"),
        (paying(&good, &[token + 1]), "the outputs add up to 1.000001 tokens, but the inputs to 1"),
        (paying(&good, &[token, 0]), "an amount of zero"),
        (paying(&good, &[u64::MAX, token + 1]), "overflow"),
        (child(&rig, &richer), "the output proof is false"),
        (child(&rig, &elsewhere), "the output proof is false"),
        (Spend { signature: forged.signature, ..good.clone() }, "the signature is not"),
        (Spend { network: rig.network, ..foreign.clone() }, "the signature is not"),
        (foreign, "another network"),
    ] {
        assert_refused(&mut rig, &spend, cause);
    }
    rig.write(&good).unwrap();
    rig.finish();
}

#[test]
fn a_forged_burn() {
    let mut rig = Rig::start(7, 0);
    let coin = rig.coin();
    let spend = child(&rig, &coin);
    rig.write(&spend).unwrap();
    let first = spend.signed().unwrap();
    let stranger = rig.coin();
    let by_another_key = child(&rig, &stranger).signed().unwrap();
    let on_another_network = coin.pass_on(NetworkId(Hash([1; 32])), 0).0.signed().unwrap();
    for second in
        [first, by_another_key, on_another_network, Signed { tx: by_another_key.tx, ..first }]
    {
        let burn = Request::Burn(Box::new(BurnProof { key: spend.key(), first, second }));
        assert_all_refuse(&mut rig, &spend, &burn, "the burn is forged");
    }
    assert_eq!(rig.read(&spend), Reading::Valid(spend.compact()));
    rig.finish();
}

#[test]
fn truncated_and_oversized_messages() {
    let mut rig = Rig::start(7, 0);
    let coin = rig.coin();
    let spend = child(&rig, &coin);
    let request = |body| Message::request(1, GroupId::NONE, body).encode();
    let whole = request(Request::write(Box::new(spend.clone())));
    let mut broken: Vec<Vec<u8>> =
        (1..whole.len()).step_by(7).map(|length| whole[..length].to_vec()).collect();
    broken.push([&whole[..], &[0]].concat());
    assert!(
        broken
            .iter()
            .all(|bytes| Message::decode(bytes).unwrap_err().to_string().contains("truncated"))
    );

    // Each member gets them all, properly encrypted, and then a good request to show that it read them.
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.set_read_timeout(Some(LIMIT)).unwrap();
    let mut endpoint =
        Endpoint::new(SecretKey::from_seed(&[2; 32]), rig.network.0, Role::Client, [3; 32]);
    for member in rig.members(&spend) {
        let to = Remote { key: member.key, address: member.address, trusted: true };
        let too_large = endpoint.send(0, to, &vec![0; MAX_MESSAGE_BYTES + 1]).unwrap_err();
        assert!(too_large.to_string().contains("limit"), "{too_large}");
        for bytes in broken.iter().chain([&request(Request::Payout)]) {
            endpoint.send(0, to, bytes).unwrap();
            while let Some(transmit) = endpoint.poll_transmit(0) {
                transmit
                    .datagrams()
                    .for_each(|datagram| _ = socket.send_to(datagram, transmit.address).unwrap());
            }
        }
        let (mut datagram, mut replies) = ([0; 2048], Vec::new());
        let is_answer = |it: &Message| matches!(it, Message::Reply { body: Reply::Payout(_), .. });
        while !replies.iter().any(is_answer) {
            let (length, from) = socket.recv_from(&mut datagram).unwrap();
            let keep = |(Delivery::Message(bytes) | Delivery::Aside(bytes)): Delivery| {
                replies.push(Message::decode(bytes).unwrap())
            };
            let origin = Origin { address: from, trusted: true, asked: None };
            endpoint.receive(0, origin, &mut datagram[..length], keep).unwrap();
        }
        // A request that does not decode may be of a later level.
        let is_refusal = |it: &Message| {
            matches!(it, Message::Reply { body: Reply::Refused(Refusal::Unsupported(_)), .. })
        };
        assert!(replies.iter().all(|it| is_answer(it) || is_refusal(it)), "{replies:?}");
    }
    assert_eq!(rig.read(&spend), Reading::Absent);

    assert_refused(&mut rig, &paying(&spend, &[1; 1025]), "1 to 1024 outputs");
    assert_refused(&mut rig, &paying(&spend, &vec![1; 10_000]), "oversized");
    let ids = vec![thistle_client::NoteId([0; 16]); MAX_NOTE_IDS + 1];
    let clearance = thistle_protocol::inbox::Clearance::new(rig.network, &coin.secret, ids);
    assert_all_refuse(&mut rig, &spend, &Request::Clear(Box::new(clearance), None), "oversized");
    rig.write(&spend).unwrap();
    rig.finish();
}
