//! An input is a reply. One member gives it for every request of a wallet, a following audit and `health`.
//!
//! It has the request's id, which no mutation of a whole message could guess. The other members are honest, so all
//! three must still get the right answer.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use thistle_audit::{AuditVerdict, Health, Walker};
use thistle_money::{Amount, Source};
use thistle_protocol::{Message, Reply};
use thistle_store::MemoryStore;
use thistle_wallet::{Config, Payment, Wallet};
use thistle_world::{Envelope, Id, PATIENCE, Plan, Verdict, World};

use crate::Scene;

/// A network that has taken this many inputs is replaced, since its clients learn to do without the liar.
const INPUTS_PER_RIG: usize = 16;
const FUNDS: Amount = Amount(1_000_000_000);

struct Rig {
    world: World,
    id: Id,
    wallet: Wallet,
    rounds: Rc<Cell<u64>>,
    /// The member's true replies, which have yet to be replaced.
    held: Rc<RefCell<Vec<Envelope>>>,
    inputs: usize,
}

thread_local! {
    static RIG: RefCell<Option<Rig>> = const { RefCell::new(None) };
}

impl Rig {
    fn new() -> Self {
        let outputs = vec![Scene::keys(0).view().own_output(Source::Genesis, 0, FUNDS)];
        let mut world = World::found(Plan { nodes: 4, faults: 1, outputs, ..Plan::default() });
        world.settle();
        let (id, store) = (world.add_client(), || Box::new(MemoryStore::new()));
        let wallet = Wallet::open(world.client(id), store(), &Scene::seed(0), Config::default());
        let wallet = wallet.expect("an empty store opens");
        let (input, origin) = world.genesis().output(0).expect("genesis pays the wallet");
        let coin = wallet.view_keys().own_coin(input, origin).expect("it is ours");
        wallet.import_coin(coin).expect("it imports");
        wallet.go_online();
        let walker = Walker::new(world.client(id), store(), world.genesis().clone());
        let (walker, rounds) = (walker.expect("an empty store opens"), Rc::new(Cell::new(0)));
        let count = Rc::clone(&rounds);
        world.spawn(id, async move {
            let on_round = |round: &thistle_audit::Round| {
                assert_ne!(round.verdict, AuditVerdict::Faulty, "{round}");
                count.set(round.round);
            };
            let ended = walker.follow(on_round, || false).await;
            panic!("the audit has ended: {ended:?}")
        });
        Self { world, id, wallet, rounds, held: Rc::default(), inputs: 0 }
    }

    /// The wallet pays itself, while each of the member's replies goes through `forge`.
    fn play(&mut self, mut forge: impl FnMut(Reply) -> Reply) {
        let (liar, id, held) = (self.world.nodes()[0], self.id, Rc::clone(&self.held));
        let filter = self.world.filter(move |envelope| {
            let is_held = (envelope.from, envelope.to) == (liar, id)
                && matches!(envelope.message, Message::Reply { .. });
            held.borrow_mut().extend(is_held.then(|| envelope.clone()));
            if is_held { Verdict::Drop } else { Verdict::Pass }
        });
        let (wallet, client) = (self.wallet.clone(), self.world.client(id));
        let task = self.world.spawn(id, async move {
            wallet.send(Payment::to(wallet.address(), Amount(7))).await.expect("it is paid");
            wallet.sync().await.expect("a majority answers");
            assert_eq!(wallet.balance().spendable, FUNDS);
            client.date().await.expect("a majority answers");
            assert_eq!(Health::of(&client).await.stalled, []);
        });
        let (round, end) = (self.rounds.get(), self.world.now() + PATIENCE);
        while !task.is_finished() || self.rounds.get() == round {
            assert!(self.world.step() && self.world.now() < end, "one liar holds a client up");
            assert_eq!(self.world.failures(), []);
            for envelope in self.held.take() {
                let Message::Reply { id: asked, group, body } = envelope.message else { continue };
                self.world.deliver(
                    liar,
                    id,
                    Message::Reply { id: asked, group, body: forge(body) },
                );
            }
        }
        self.world.lift(filter);
    }
}

pub fn feed(input: &[u8]) -> bool {
    let Ok(reply) = borsh::from_slice::<Reply>(input) else { return false };
    RIG.with_borrow_mut(|rig| {
        rig.take_if(|rig| rig.inputs == INPUTS_PER_RIG);
        let rig = rig.get_or_insert_with(Rig::new);
        rig.inputs += 1;
        rig.play(|_| reply.clone());
    });
    true
}

/// The longest real reply of each kind, and the pinned ones.
pub fn examples() -> Vec<Vec<u8>> {
    let (mut rig, mut kinds) = (Rig::new(), BTreeMap::<u8, Vec<u8>>::new());
    for _ in 0..3 {
        rig.play(|reply| {
            let bytes = thistle_store::encode(&reply);
            let longest = kinds.entry(bytes[0]).or_default();
            if bytes.len() > longest.len() {
                *longest = bytes;
            }
            reply
        });
    }
    let pinned = crate::messages::pinned().filter_map(|message| match message {
        Message::Reply { body, .. } => Some(thistle_store::encode(&body)),
        _ => None,
    });
    kinds.into_values().chain(pinned).collect()
}
