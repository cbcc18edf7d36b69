//! Authentic datagrams that are not to be believed: recordings, and those of keys that nobody asked.

use super::*;

fn life(number: u32, life: u8) -> Host {
    Host { trusting: true, ..Host::new(number, life, Role::Node, NETWORK) }
}

#[test]
fn a_client_hears_only_keys_that_it_has_written_to() {
    let (mut node, mut client) = (Host::member(1), Host::client(2));
    let datagrams = [node.datagrams_for(&client, b"news").remove(0), sealed_in(6, &[])];
    let hear = |client: &mut Host| datagrams.each_ref().map(|it| client.receive(address(1), it));
    let heard = [Ok(()), Err(ReceiveError::Version(6))];
    assert!(hear(&mut client).iter().all(|it| !heard.contains(it)), "a made-up key is believed");
    client.send(&node, b"request");
    assert_eq!(hear(&mut client), heard);
}

#[test]
fn recordings_of_any_number_of_a_peers_runs_deliver_nothing_in_any_order_from_anywhere() {
    let (mut receiver, mut recorded) = (Host::member(2), Vec::new());
    for run in 0..20 {
        let mut sender = life(1, run);
        let aside = sender.endpoint.aside(receiver.endpoint.key(), receiver.address, &[run]);
        let mut datagrams = vec![aside.unwrap().bytes.to_vec()];
        sender.send(&receiver, &[run]);
        for _round_trip in 0..3 {
            datagrams.extend(sender.output().into_iter().map(|(_, datagram)| datagram));
            datagrams.iter().for_each(|it| _ = receiver.receive(sender.address, it));
            recorded.append(&mut datagrams);
            receiver.flush_to(&mut sender);
        }
        assert_eq!(receiver.take(), [[run]; 2]);
    }
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for _ in 0..5_000 {
        let datagram = &recorded[random.random_range(0..recorded.len())];
        receiver.now += SECOND / 10;
        _ = receiver.receive(address(random.random_range(0..2)), datagram);
        assert!(receiver.take().is_empty(), "a recording passes for a sign of life");
        let drawn: usize = receiver.output().iter().map(|(_, answer)| answer.len()).sum();
        assert!(drawn <= AMPLIFICATION * datagram.len());
    }
}

#[test]
fn two_nodes_that_each_know_only_the_others_last_run_talk_without_a_resend() {
    let (mut first, mut second) = (life(1, 1), life(2, 1));
    for (mut past, present) in [(life(2, 0), &mut first), (life(1, 0), &mut second)] {
        past.send(present, b"old");
        past.flush_to(present);
    }
    first.send(&second, b"new");
    second.send(&first, b"new");
    settle(&mut first, &mut second);
    assert_eq!([first.take(), second.take()], [[b"old", b"new"]; 2]);
}

#[test]
fn a_restarted_peers_aside_is_heard_from_a_port_that_returns_no_challenge() {
    let mut receiver = Host::node(2);
    for run in 0..3 {
        let mut sender = life(1, run);
        let aside = sender.endpoint.aside(receiver.endpoint.key(), receiver.address, &[run]);
        _ = receiver.receive(address(77), aside.unwrap().bytes);
        assert_eq!(receiver.take(), [[run]], "a knock is not heard");
    }
}
