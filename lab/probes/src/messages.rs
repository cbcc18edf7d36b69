//! An input is the numbers of a sender and of a node, a byte each, and then a message.

use std::{cell::RefCell, collections::BTreeMap, time::Duration};

use thistle_crypto::Hash;
use thistle_membership::wire;
use thistle_money::{Address, TxId};
use thistle_overlay::{GroupId, Prefix};
use thistle_protocol::{Acknowledgement, Levels, Message, Statement};
use thistle_world::{Id, World};

use crate::Scene;

/// A network that has taken this many inputs is replaced, so that it stays like the examples' own.
const INPUTS_PER_SCENE: usize = 2000;
const EXAMPLES_PER_KIND: usize = 6;

thread_local! {
    static VICTIM: RefCell<Option<(Scene, usize)>> = const { RefCell::new(None) };
}

fn machines(world: &World) -> Vec<Id> {
    [world.nodes(), world.clients()].concat()
}

pub fn feed(input: &[u8]) -> bool {
    let [from, to, bytes @ ..] = input else { return false };
    let message = Message::decode_any(bytes);
    let is_known = !matches!(message, Message::Unknown(_));
    assert!(!is_known || Message::decode_any(&message.encode()) == message);
    if let Message::Membership(inner) = &message
        && let Some(decoded) = wire::Message::decode(inner)
    {
        assert_eq!(wire::Message::decode(&decoded.encode()), Some(decoded));
    }
    VICTIM.with_borrow_mut(|victim| {
        victim.take_if(|(_, inputs)| *inputs == INPUTS_PER_SCENE);
        let (Scene { world, .. }, inputs) = victim.get_or_insert_with(|| (Scene::play(), 0));
        *inputs += 1;
        let machines = machines(world);
        let [from, to] = [from, to].map(|number| machines[usize::from(*number) % machines.len()]);
        world.send(from, to, message);
        world.run_for(Duration::from_millis(3));
        assert_eq!(world.failures(), []);
    });
    is_known
}

pub fn pinned() -> impl Iterator<Item = Message> {
    let lines = include_str!("../../../crates/protocol/tests/vectors/messages.hex").lines();
    lines.map(|line| Message::decode_any(&hex::decode(line).expect("it is hex")))
}

/// Every pinned message, and those of membership that a small and honest network seldom sends.
fn rare_messages(world: &World) -> Vec<Message> {
    use wire::Message::*;
    let (network, secret) = (world.network().id(), world.secret(world.nodes()[2]));
    let seat = *world.roster().get(&secret.public()).expect("it is a founder");
    let (fact, position, prefix) = (wire::Fact { seat, moves: 1 }, seat.position, Prefix::ROOT);
    let (id, nonce, cutoff, facts) = (1, 1, 0, || vec![fact, fact.left()]);
    let (address, tx) = (Address::of(&seat.key), TxId(Hash::default()));
    let statement = Statement { address, tx, group: GroupId::NONE };
    let signed = Acknowledgement::sign_all(network, secret, seat.stage, &[statement]).remove(0);
    let (extent, need) = (wire::Extent::Whole, wire::Need::Urgent);
    let (level, word) = (Levels::SPOKEN.highest, secret.sign(&Hash::default()));
    let membership = [
        Silent { position },
        Withdrawn(seat.peer(), signed.signature),
        Equivocation(Box::new([signed.clone(), signed])),
        Parts { extent, prefix, sums: Box::default(), need },
        Ask { id, facts: facts() },
        Holds { id, held: vec![true] },
        Sighted(seat.peer()),
        Locate { nonce },
        Located { nonce, address: seat.address },
        Prove(facts()),
        WereGrouped { id, position, keys: vec![seat.key] },
        Grouped { id },
        Bulletin { depth: 0, facts: vec![(fact, wire::Surroundings::UNKNOWN)] },
        Batch {
            depth: 1,
            words: vec![wire::Word { change: wire::Change::Other(fact), depth: 0, members: id }],
        },
        Failing { position },
        Listed { prefix, cutoff, facts: facts() },
        Seek(vec![position]),
        SeekOwn,
        Found(facts()),
        Switched { level, position },
        AskMembers(vec![wire::Question { id, scope: prefix, members: 0, cutoff }]),
        Members(vec![(id, wire::Agreement::Has)]),
        AskDue { level },
        Due { level, word, proof: Some(wire::Proof { position, words: vec![(position, word)] }) },
    ];
    pinned().chain(membership.map(|it| Message::Membership(it.encode()))).collect()
}

/// The last few real messages of each kind, and the rare ones.
pub fn examples() -> Vec<Vec<u8>> {
    let scene = Scene::play();
    let machines = machines(&scene.world);
    let number = |id| machines.iter().position(|machine| *machine == id).unwrap_or(0) as u8;
    let mut kinds: BTreeMap<_, Vec<Vec<u8>>> = BTreeMap::new();
    for envelope in scene.messages.iter().rev() {
        let bytes = envelope.message.encode();
        let variant = match &envelope.message {
            Message::Request { body, .. } => borsh::to_vec(body).expect("it encodes")[0],
            Message::Reply { body, .. } => borsh::to_vec(body).expect("it encodes")[0],
            Message::Membership(inner) => inner[1],
            _ => bytes[1],
        };
        let examples = kinds.entry((bytes[0], variant)).or_default();
        if examples.len() < EXAMPLES_PER_KIND {
            examples.push([&[number(envelope.from), number(envelope.to)], &bytes[..]].concat());
        }
    }
    let rare = rare_messages(&scene.world).into_iter().map(|it| [vec![0, 1], it.encode()].concat());
    kinds.into_values().flatten().chain(rare).collect()
}
