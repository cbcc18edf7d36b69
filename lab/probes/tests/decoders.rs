//! A short run of every fuzz target, from a fixed seed.

use std::{cell::Cell, rc::Rc};

use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use thistle_probes::{
    API, DATAGRAM, DISK, ENTRIES, GATEWAY, MESSAGES, PLANS, RECORDS, REPLIES, ROWS, STREAMS, Scene,
    TEXT, Target,
};
use thistle_protocol::Message;

/// Makes up to three changes of the kinds that break parsers.
fn mutate(bytes: &[u8], random: &mut ChaCha8Rng) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    for _ in 0..random.random_range(1..=3) {
        if bytes.is_empty() {
            break;
        }
        // Tags and lengths gather near the front.
        let front = if random.random() { bytes.len().min(64) } else { bytes.len() };
        let start = random.random_range(0..front);
        let end = bytes.len().min(start + [1, 2, 4, 8, 32].choose(random).unwrap());
        match random.random_range(0..8) {
            0 | 1 => bytes[start] ^= 1 << random.random_range(0..8),
            2 => bytes[start] = random.random_range(0..20),
            3 => bytes[start..end].fill(0),
            4 => bytes[start..end].fill(255),
            5 => bytes.truncate(start),
            6 => drop(bytes.drain(start..end)),
            _ => drop(bytes.splice(start..start, bytes[start..end].to_vec())),
        }
    }
    bytes
}

fn survives(target: &Target, rounds: usize) {
    let examples = (target.examples)();
    for example in &examples {
        assert!((target.feed)(example), "an example was refused: {}", hex::encode(example));
    }
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let inputs = examples.iter().cycle().take(rounds).map(|example| mutate(example, &mut random));
    let accepted = inputs.filter(|input| (target.feed)(input)).count();
    assert!(
        (rounds / 200..rounds).contains(&accepted),
        "{accepted} of {rounds} were accepted, which probes little"
    );
}

#[test]
fn mutated_datagrams_cause_no_panic() {
    survives(&DATAGRAM, 20_000);
}

#[test]
fn mutated_store_files_cause_no_panic() {
    survives(&DISK, 500);
}

#[test]
fn mutated_messages_cause_no_panic_in_a_running_node() {
    survives(&MESSAGES, 20_000);
}

#[test]
fn mutated_plans_cause_no_panic_and_sign_only_what_is_shown() {
    survives(&PLANS, 10_000);
}

#[test]
fn mutated_records_cause_no_panic() {
    survives(&RECORDS, 20_000);
}

#[test]
fn mutated_rows_cause_no_panic_in_a_node_that_starts_on_them() {
    survives(&ROWS, 3_000);
}

#[test]
fn mutated_stream_packets_cause_no_fault_and_hold_up_no_other_peer() {
    survives(&STREAMS, 20_000);
}

#[test]
fn mutated_requests_and_frames_do_not_stop_a_gateway() {
    survives(&GATEWAY, 3_000);
}

#[test]
fn mutated_requests_to_a_served_wallet_are_all_answered() {
    survives(&API, 1_000);
}

#[test]
fn mutated_entries_of_a_log_cause_no_panic_in_the_fold() {
    survives(&ENTRIES, 2_000);
}

#[test]
fn mutated_replies_of_one_member_mislead_no_wallet_and_no_audit() {
    survives(&REPLIES, 300);
}

#[test]
fn mutated_text_causes_no_panic() {
    survives(&TEXT, 20_000);
}

/// Unlike the target above, this reaches wallets and rounds in progress, whose ids a mutation cannot guess.
#[test]
fn payments_finish_while_two_nodes_send_a_mutated_copy_of_each_message() {
    for seed in 1..=4 {
        let (mut random, forged) = (ChaCha8Rng::seed_from_u64(seed), Rc::new(Cell::new(0)));
        let count = Rc::clone(&forged);
        Scene::play_with(
            seed,
            Box::new(move |world, envelope| {
                let bytes = world.nodes()[..2]
                    .contains(&envelope.from)
                    .then(|| envelope.message.encode())?;
                Message::decode(&mutate(&bytes, &mut random))
                    .ok()
                    .inspect(|_| count.set(count.get() + 1))
            }),
        );
        assert!(forged.get() > 500, "{}", forged.get());
    }
}
