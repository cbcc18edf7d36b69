//! What copying sends under a steady load of payments, at a restart, and at a change of the roster.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use thistle_crypto::{SecretKey, puzzle};
use thistle_money::Address;
use thistle_protocol::inbox::{self, NoteId};
use thistle_protocol::limits::BASE_WORK;
use thistle_protocol::replication::{self, Answer};
use thistle_protocol::slot::{self, Ballot, Proposal, base_work};
use thistle_protocol::{Level, Message, Request, position_of};
use thistle_world::{Envelope, Id, Links, Plan, Purse, Verdict, World};

use crate::inboxes::note;
use crate::{Scene, record, write};

const WALLETS: u32 = 200;
const HEAD_BYTES: usize = 1000;

#[derive(Clone, Copy, Debug, Default)]
struct Cost {
    messages: usize,
    bytes: usize,
}

/// By kind of message.
#[derive(Debug, Default)]
struct Bill(BTreeMap<String, Cost>);

impl Bill {
    /// Of the kinds whose names start with `kind`.
    fn of(&self, kind: &str) -> Cost {
        let costs = || self.0.iter().filter(|(name, _)| name.starts_with(kind)).map(|(_, it)| it);
        Cost {
            messages: costs().map(|it| it.messages).sum(),
            bytes: costs().map(|it| it.bytes).sum(),
        }
    }
}

fn kind_of(message: &Message) -> Option<String> {
    let (side, body) = match message {
        Message::Replication(replication::Message::Query(_, it)) => ("Query", format!("{it:?}")),
        Message::Replication(replication::Message::Answer { body, .. }) => {
            ("Answer", format!("{body:?}"))
        }
        Message::Handover(it) => ("Handover", format!("{it:?}")),
        _ => return None,
    };
    Some(format!("{side}.{}", body.split(|it: char| !it.is_alphabetic()).next()?))
}

/// A network at 80 ms, and wallets that take turns to pay.
struct Market {
    scene: Scene,
    purses: Vec<Purse>,
    payments: u32,
    spends: Vec<Address>,
    gap: Duration,
}

impl Market {
    fn new(plan: Plan, payments_per_s: u32) -> Self {
        let links = Links { delay: Duration::from_millis(40), ..Links::default() };
        let outputs = Purse::outputs(WALLETS + 1);
        let scene = Scene::of(Plan { links, outputs, ..plan });
        let purses = Vec::from_iter((0..WALLETS).map(|coin| scene.world.purse(coin)));
        let gap = Duration::from_secs(1) / payments_per_s;
        let mut market = Self { scene, purses, payments: 0, spends: Vec::new(), gap };
        market.trade(8);
        market
    }

    fn send_to_group(&mut self, address: Address, request: Request) {
        let Scene { world, client } = &mut self.scene;
        let group = world.roster().group(position_of(&address)).id();
        for member in world.group(address) {
            world.send(*client, member, Message::request(1, group, request.clone()));
        }
    }

    fn write_head(&mut self, home: &SecretKey) {
        let (owner, network) = (home.public(), self.scene.world.network().id());
        let ballot = Ballot { generation: 0, round: self.payments, nonce: 7 };
        let proposal = Box::new(Proposal::new(network, home, ballot, vec![7; HEAD_BYTES]));
        let nonce = puzzle::solve(&slot::toll_subject(&owner, ballot), base_work(HEAD_BYTES));
        self.send_to_group(Address::of(&owner), Request::Accept { owner, proposal, nonce });
    }

    /// Two heads, a spend, its settle and a note, and the wait for the next payment.
    fn pay(&mut self) {
        self.payments += 1;
        let wallet = self.payments % WALLETS;
        let key = |kind: u32| Purse::secret(u64::from(kind * 1000 + wallet));
        self.write_head(&key(1));
        self.write_head(&key(2));
        let (spend, next) = self.purses[wallet as usize].pay(10_000 + u64::from(self.payments));
        self.purses[wallet as usize] = next;
        self.spends.push(spend.address());
        let client = self.scene.world.client(self.scene.client);
        self.scene.world.spawn(self.scene.client, async move { write(&client, &spend).await });
        let (inbox, note) = (Address::of(&key(3).public()), Box::new(note(self.payments)));
        let nonce = puzzle::solve(&inbox::toll_subject(&inbox, NoteId::of(&note)), BASE_WORK);
        self.send_to_group(inbox, Request::Post { inbox, note, nonce });
        self.scene.world.run_for(self.gap);
    }

    fn trade(&mut self, seconds: u64) {
        let end = self.scene.world.now() + Duration::from_secs(seconds);
        while self.scene.world.now() < end {
            self.pay();
        }
    }

    /// What is sent between nodes during `act`, of the messages that `counts`.
    fn bill(
        &mut self,
        counts: impl Fn(&Envelope) -> bool + 'static,
        act: impl FnOnce(&mut Self),
    ) -> Bill {
        let bill = Rc::new(RefCell::new(Bill::default()));
        let open = bill.clone();
        let filter = self.scene.world.filter(move |envelope| {
            if let Some(kind) = kind_of(&envelope.message).filter(|_| counts(envelope)) {
                let mut bill = open.borrow_mut();
                let cost = bill.0.entry(kind).or_default();
                cost.messages += 1;
                cost.bytes += borsh::object_length(&envelope.message).unwrap();
            }
            Verdict::Pass
        });
        act(self);
        self.scene.world.lift(filter);
        bill.take()
    }
}

#[test]
fn a_calm_payment_costs_few_bytes_and_no_poll() {
    let mut market = Market::new(Plan { nodes: 20, ..Plan::default() }, 4);
    let bill = market.bill(|_| true, |it| it.trade(60));
    // Whole entries take 20 KB, and the standbys' alone 4.
    assert!(bill.of("").bytes < 240 * 8000 && bill.of("Query").messages < 60, "{bill:?}");
}

#[test]
fn a_network_at_the_first_level_sends_no_tags_and_polls_as_little() {
    let mut plan = Plan { nodes: 20, level: Level::FIRST, ..Plan::default() };
    plan.config.membership.levels.highest = Level::FIRST;
    let bill = Market::new(plan, 6).bill(|_| true, |it| it.trade(60));
    let new = ["Query.Brief", "Query.Rest", "Answer.Brief"].map(|kind| bill.of(kind).messages);
    assert!(new == [0; 3] && bill.of("Query").messages < 60, "{bill:?}");
}

/// Has a node miss `seconds` of trade. Returns it, and the addresses of the spends that were signed meanwhile.
fn miss(market: &mut Market, seconds: u64) -> (Id, Vec<Address>) {
    let (node, first) = (market.scene.world.nodes()[0], market.spends.len());
    market.scene.world.crash(node);
    market.trade(seconds);
    market.scene.world.restart(node);
    (node, market.spends[first..].to_vec())
}

fn assert_holds(market: &Market, node: Id, spends: &[Address]) {
    let is_marked =
        |at: &Address| record(&market.scene.world, node, *at).is_some_and(|it| it.is_marked());
    assert!(spends.iter().all(is_marked));
}

#[test]
fn a_restarted_node_fetches_each_item_once_and_takes_the_marks_from_the_logs() {
    let mut market = Market::new(Plan { nodes: 7, ..Plan::default() }, 40);
    let (node, missed) = miss(&mut market, 15);
    let items = Rc::new(Cell::new(0));
    let counted = items.clone();
    let counts = move |envelope: &Envelope| {
        if let Message::Replication(replication::Message::Answer {
            body: Answer::Items(items), ..
        }) = &envelope.message
            && envelope.to == node
        {
            counted.set(counted.get() + items.len() as u64);
        }
        envelope.from == node
    };
    let bill = market.bill(counts, |it| it.trade(3));
    assert_holds(&market, node, &missed);
    let copied = market.scene.world.node(node).unwrap().counters().copied;
    assert!(items.get() < copied * 11 / 10, "{} were sent, and {copied} taken", items.get());
    assert!(bill.of("Query.Describe").messages < bill.of("Query.Fetch").messages, "{bill:?}");
}

#[test]
fn a_node_that_is_behind_at_a_switch_catches_up_and_then_reads_tags() {
    for delay_ms in [0, 150, 300] {
        let mut market = Market::new(Plan { nodes: 7, level: Level::FIRST, ..Plan::default() }, 20);
        let world = &mut market.scene.world;
        let (node, first) = (world.nodes()[0], market.spends.len());
        let level = |world: &World| world.node(node).unwrap().level();
        assert_eq!(level(world), Level::FIRST);
        let deaf = world.filter(move |envelope| match &envelope.message {
            Message::Request { .. } if envelope.to == node => Verdict::Drop,
            Message::Replication(replication::Message::Answer {
                body: Answer::Items(_), ..
            }) => Verdict::Hold,
            _ => Verdict::Pass,
        });
        while level(&market.scene.world) == Level::FIRST {
            market.pay();
            assert!(market.payments < 2000, "it never switches");
        }
        market.scene.world.run_for(Duration::from_millis(delay_ms));
        market.scene.world.lift(deaf);
        let missed = market.spends[first..].to_vec();
        market.trade(15);
        assert!(missed.len() > 40, "{}", missed.len());
        assert_holds(&market, node, &missed);
        let bill = market.bill(move |it| it.to == node, |it| it.trade(10));
        assert!(
            bill.of("Answer.Brief").messages >= 6 && bill.of("Answer.Tail").messages == 0,
            "{bill:?}"
        );
    }
}

#[test]
fn a_member_that_stays_reads_no_log_early_for_a_change() {
    let mut market = Market::new(Plan { nodes: 30, ..Plan::default() }, 30);
    let leaver = market.scene.world.nodes()[0];
    market.scene.world.retire(leaver);
    let bill = market.bill(|_| true, |it| it.trade(8));
    assert!(market.scene.world.has_retired(leaver));
    assert!(bill.of("Query").messages < 2500, "{bill:?}");
}

#[test]
fn a_cell_of_a_few_pages_is_compared_page_by_page() {
    let mut market = Market::new(Plan { nodes: 7, ..Plan::default() }, 40);
    let world = &mut market.scene.world;
    let node = world.nodes()[0];
    world.run_for(Duration::from_secs(2));
    crate::long_cells::crash_and_lose_cursors(world, node);
    world.restart(node);
    let bill = market.bill(move |it| it.from == node, |it| it.scene.world.settle());
    // The 1,360 items take three pages for each neighbour, where parts would take 33.
    assert!((12..60).contains(&bill.of("Query.Range").messages), "{bill:?}");
}

/// The figures of `journal/cheap-copying.md`.
#[test]
#[ignore = "prints an account"]
fn account() {
    let market = |nodes, rate| Market::new(Plan { nodes, ..Plan::default() }, rate);
    let print = |name: &str, bill: Bill| println!("{name}: {:?} {bill:?}", bill.of(""));
    print("480 calm payments", market(40, 8).bill(|_| true, |it| it.trade(60)));
    let mut busy = market(20, 80);
    print("1,600 busy payments", busy.bill(|_| true, |it| it.trade(20)));
    let (node, _) = miss(&mut busy, 15);
    print("a restart", busy.bill(move |it| it.from == node || it.to == node, |it| it.trade(5)));

    let mut wide = market(50, 50);
    print("no change", wide.bill(|_| true, |it| it.trade(15)));
    wide.scene.world.retire(wide.scene.world.nodes()[0]);
    print("a retirement", wide.bill(|_| true, |it| it.trade(15)));
    let Scene { world, client } = &mut wide.scene;
    let (joiner, purchase) = world.buy_ticket(*client, world.purse(WALLETS));
    let admission = world.finish(purchase);
    world.start_with(joiner, admission);
    print("a join", wide.bill(|_| true, |it| it.trade(15)));
}
