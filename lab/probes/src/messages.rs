//! An input is the numbers of a sender and of a node, a byte each, and then a message.

use std::{cell::RefCell, collections::BTreeMap, time::Duration};

use thistle_membership::wire;
use thistle_protocol::Message;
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
    let Ok(message) = Message::decode(bytes) else { return false };
    assert_eq!(Message::decode(&message.encode()).ok().as_ref(), Some(&message));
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
    true
}

/// The last few real messages of each kind.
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
    kinds.into_values().flatten().collect()
}
