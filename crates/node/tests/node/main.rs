//! Scripted cases for one rule of the node each, on a virtual network.

mod accusing;
mod answered_halves;
mod bridge_faults;
mod bridges;
mod burnt_tickets;
mod certificates;
mod congestion;
mod copied_stores;
mod copy_costs;
mod copying;
mod disks;
mod false_departures;
mod false_origins;
mod false_pages;
mod feeds;
mod held_leavers;
mod inboxes;
mod inherited_marks;
mod joiners;
mod junk;
mod kept;
mod lasting_stalls;
mod late_children;
mod leaving;
mod levels;
mod lone_marks;
mod long_cells;
mod long_inboxes;
mod long_storms;
mod machines;
mod narrow_links;
mod news;
mod old_disks;
mod old_doubts;
mod outages;
mod overload;
mod restarts;
mod resuming;
mod retired_seats;
mod scans;
mod scene;
mod settles;
mod shares;
mod slots;
mod spends;
mod stalled_parents;
mod stalls;
mod standbys;
mod voided_disks;
mod weak_keys;

use std::time::Duration;

use thistle_money::{Address, Spend};
use thistle_protocol::replication::{Item, Key, Kind};
use thistle_protocol::{Message, Record, Reply, Request, position_of};
use thistle_world::{Filter, Id, Plan, Purse, Verdict, World};

use crate::scene::{SOON, Scene, lock, write};

impl Scene {
    fn new(nodes: usize) -> Self {
        Self::of(Plan { nodes, outputs: Purse::outputs(64), ..Plan::default() })
    }

    /// One in which every eviction takes the grace period, as it does after a large loss.
    fn patient(mut plan: Plan) -> Self {
        plan.config.membership.quick_eviction = None;
        Self::of(plan)
    }

    /// One node's first reply.
    fn ask(&mut self, node: Id, request: Request) -> Reply {
        let (client, peer) = (self.world.client(self.client), self.world.peer(node));
        self.world.block_on(self.client, async move { client.call(peer, request).await }).unwrap()
    }

    fn offer(&mut self, node: Id, spend: &Spend) -> Reply {
        self.ask(node, Request::write(Box::new(spend.clone())))
    }

    /// Delivers one write, and leaves nobody to send it again.
    fn send_write(&mut self, node: Id, spend: &Spend) {
        let group = self.world.roster().group(position_of(&spend.address())).id();
        let body = Request::write(Box::new(spend.clone()));
        self.world.send(self.client, node, Message::request(1, group, body));
        self.world.run_for(Duration::from_millis(10));
    }

    /// Only `markers` hear from parents' groups, so no other node marks a spend at first hand.
    fn hush(&mut self, markers: &[Id]) -> Filter {
        let deaf =
            Vec::from_iter(self.world.nodes().into_iter().filter(|it| !markers.contains(it)));
        self.world.filter(move |envelope| match envelope.message {
            Message::Reply { body: Reply::State(_), .. } if deaf.contains(&envelope.to) => {
                Verdict::Drop
            }
            _ => Verdict::Pass,
        })
    }

    /// A coin whose parent is saved. Its key is that of `name`.
    fn paid(&mut self, name: u64) -> Purse {
        let (parent, coin) = self.world.purse(0).pay(name);
        self.write(&parent).unwrap();
        coin
    }

    /// Cuts `node` off from all other nodes.
    fn isolate(&mut self, node: Id) {
        self.world.partition(&[node], &self.world.nodes());
    }

    /// Runs until all of `nodes` hold a record at `address` that passes `test`.
    fn await_records(&mut self, nodes: &[Id], address: Address, test: fn(&Record) -> bool) {
        let passes = |world: &World| {
            nodes.iter().all(|node| record(world, *node, address).is_some_and(|one| test(&one)))
        };
        assert!(self.world.run_until(SOON, passes));
    }
}

/// For the rules that hold a cell together beyond its standbys, or before they have refilled.
fn without_standbys() -> Plan {
    let mut plan = Plan::default();
    plan.config.standbys = 0;
    plan
}

fn is_burnt(record: &Record) -> bool {
    record.rival.is_some()
}

fn item(world: &World, node: Id, address: Address, kind: Kind) -> Option<Item> {
    world.node(node)?.item(&Key { address, kind }).unwrap()
}

fn record(world: &World, node: Id, address: Address) -> Option<Record> {
    match item(world, node, address, Kind::Spend)? {
        Item::Spend(record) => Some(record),
        other => panic!("{other:?} is filed as a spend"),
    }
}
