//! A trace's faults, struck so that no group has more than two faulty members.

use std::collections::VecDeque;
use std::time::Duration;

use serde_json::Value;
use thistle_client::Task;
use thistle_crypto::hash;
use thistle_liar::Plot;
use thistle_overlay::{Cell, Position, cells};
use thistle_world::{Id, World};

pub struct Faults {
    due: VecDeque<(Duration, String, usize)>,
    pub struck_at: Vec<Duration>,
    /// Liars, and nodes that have vanished.
    faulty: Vec<Id>,
    killed: Vec<Id>,
    retired: Vec<Id>,
    buyer: Id,
    purchases: Vec<Box<dyn FnMut(&mut World) -> bool>>,
    tickets: u32,
    pub liars: Vec<Id>,
}

impl Faults {
    pub fn read(lines: &[Value], world: &mut World) -> Self {
        let fault = |line: &Value| {
            let count = line["fraction"].as_f64().unwrap_or(0.0) * world.nodes().len() as f64;
            let at = Duration::from_millis(line["at_ms"].as_u64().unwrap());
            (at, line["kind"].as_str().unwrap().to_owned(), (count - 1e-9).ceil() as usize)
        };
        Self {
            due: lines.iter().filter(|line| line["op"] == "fault").map(fault).collect(),
            struck_at: Vec::new(),
            faulty: Vec::new(),
            killed: Vec::new(),
            retired: Vec::new(),
            buyer: world.add_client(),
            purchases: Vec::new(),
            tickets: 0,
            liars: Vec::new(),
        }
    }

    pub fn strike(&mut self, world: &mut World, now: Duration) {
        self.purchases.retain_mut(|is_started| !is_started(world));
        while let Some((at, kind, count)) = self.due.pop_front_if(|(at, ..)| *at <= now) {
            let victims = match &kind[..] {
                "join" => (0..count).map(|_| self.join(world)).collect(),
                "restart" => std::mem::take(&mut self.killed),
                _ => (0..count).map_while(|_| self.choose(world, &kind)).collect::<Vec<_>>(),
            };
            println!("{:6.2} s  {kind} {victims:?}", at.as_secs_f64());
            let secrets = victims.iter().map(|id| world.secret(*id).clone());
            let plot = Plot::new(1, secrets.collect());
            for &id in &victims {
                match &kind[..] {
                    "join" => {}
                    "restart" => world.restart(id),
                    "kill" | "leave" => world.crash(id),
                    "retire" => world.retire(id),
                    "lie" => world.corrupt(id, plot.clone()),
                    _ => unimplemented!("the fault {kind}"),
                }
            }
            if kind == "lie" {
                self.liars = victims;
            }
            self.struck_at.push(at);
        }
    }

    fn join(&mut self, world: &mut World) -> Id {
        let (id, mut purchase): (_, Task<_>) =
            world.buy_ticket(self.buyer, world.purse(self.tickets));
        self.tickets += 1;
        self.purchases.push(Box::new(move |world| {
            purchase.try_take().map(|admission| world.start_with(id, admission)).is_some()
        }));
        id
    }

    /// Like the lab, it prefers a node that brings a group to exactly two.
    fn choose(&mut self, world: &World, kind: &str) -> Option<Id> {
        let (roster, founders) = (world.roster(), world.network().seeds.len());
        let position = |id: &Id| roster.get(&world.peer(*id).key).map(|seat| seat.position);
        let bad: Vec<_> = self.faulty.iter().chain(&self.killed).filter_map(position).collect();
        let gone: Vec<_> = self.retired.iter().filter_map(position).collect();
        let groups = |leaver: Option<Position>| {
            let live = roster.live().iter().map(|seat| seat.position);
            let live = Vec::from_iter(live.filter(|it| Some(*it) != leaver && !gone.contains(it)));
            cells(&live, 7, Cell::ALL).into_iter().map(|(_, group)| group)
        };
        let count = |group: Vec<Position>| group.iter().filter(|it| bad.contains(it)).count();
        let rank = |id: Id| {
            let own = position(&id).filter(|own| !bad.contains(own) && !gone.contains(own))?;
            let worst = match kind {
                "retire" => {
                    groups(Some(own)).map(count).max().filter(|worst| *worst <= 2).map(|_| 0)
                }
                _ => groups(None).filter(|it| it.contains(&own)).map(count).max(),
            };
            Some((worst.filter(|worst| *worst < 2)?, hash("order", &(kind, own)), id))
        };
        let (.., id) = world.nodes().into_iter().skip(founders).filter_map(rank).max()?;
        match kind {
            "retire" => self.retired.push(id),
            "kill" => self.killed.push(id),
            _ => self.faulty.push(id),
        }
        Some(id)
    }
}
