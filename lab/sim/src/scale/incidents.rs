//! Departures and faults. Each hits the group of a key that is being spent twice.

use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use thistle_client::{Client, Error, Reading};
use thistle_history::{BURN_LIMIT_US, Event, FaultKind, Recorder};
use thistle_liar::Plot;
use thistle_money::{Address, Spend};
use thistle_overlay::Position;
use thistle_protocol::position_of;
use thistle_store::MemoryStore;
use thistle_world::{Id, Purse, World};

use super::town::{Order, Town};

/// Twice the grace period, so that half of the absent nodes are evicted and must return.
const LONGEST_ABSENCE: Duration = Duration::from_secs(90);
/// A node counts as faulty for this long after it is hit.
const TROUBLE: Duration = Duration::from_secs(180);
/// Long enough for a quick eviction.
const BLINK: Duration = Duration::from_secs(8);
/// Fewer than `f` of this many nodes around a victim may be faulty already.
const NEIGHBOURHOOD: usize = 32;

#[derive(Clone, Copy)]
pub struct Incident {
    number: u32,
    kind: FaultKind,
}

#[derive(Clone)]
pub enum Undoing {
    Restart,
    Resume,
    Reconnect,
    /// The fault itself, which had to wait for its copy of the disk to grow old.
    Rollback(MemoryStore),
}

impl Incident {
    /// Each has a coin to spend twice, and one for a ticket.
    pub const PURSES: u32 = 2;

    /// Leavers retire or vanish in turn, and for every two of them one node has a passing fault.
    pub fn list(replaced: u32) -> Vec<Self> {
        use FaultKind::*;
        let leavers = [Leave, Retire].into_iter().cycle().take(replaced as usize);
        let faults = [Kill, Pause, Partition, Wipe, Rollback].into_iter().cycle();
        let kinds = leavers.chain(faults.take(replaced.div_ceil(2) as usize));
        kinds.zip(0..).map(|(kind, number)| Self { number, kind }).collect()
    }

    /// Where the key that is spent twice lies.
    pub fn position(self) -> Position {
        position_of(&Address::of(&Purse::secret((self.number * Self::PURSES).into()).public()))
    }
}

/// Writes until the spend is settled or its key is burnt.
async fn insist(client: Client, spend: Spend, after: Duration) {
    client.sleep(after).await;
    while !matches!(client.write_and_settle(&spend).await, Ok(_) | Err(Error::Burnt(_))) {
        client.sleep(Duration::from_secs(1)).await;
    }
}

impl Town {
    fn note_fault(&mut self, world: &World, kind: FaultKind, id: Id) {
        let (at_us, nodes) = (world.now().as_micros() as u64, vec![world.peer(id).key]);
        self.diary.borrow_mut().events.push(Event::Fault { at_us, kind, nodes });
        if !kind.is_undoing() {
            self.done.push(format!("{kind:?}").to_lowercase());
        }
    }

    /// Makes a liar of the last founder, which is no seed.
    pub fn corrupt_one(&mut self, world: &mut World) {
        let id = *world.nodes().last().expect("a district has nodes");
        world.corrupt(id, Plot::new(self.random.random(), vec![world.secret(id).clone()]));
        self.troubled.insert(id, Duration::MAX);
        self.note_fault(world, FaultKind::Lie, id);
    }

    /// The second half races the first, or comes when the group may have changed.
    pub fn cheat(&mut self, world: &mut World, incident: Incident) {
        let purse = world.purse(incident.number * Incident::PURSES);
        let [first, second] = [(); 2].map(|()| purse.pay(self.random.random()).0);
        let gap = if self.random.random() { Duration::ZERO } else { self.up_to(LONGEST_ABSENCE) };
        let (client, diary) = (world.client(self.client), self.diary.clone());
        let cheat = client.with_label(Recorder::CHEAT);
        self.errands.push(world.spawn(self.client, async move {
            let rival = client.spawn(insist(cheat.cold(), second, gap));
            insist(cheat, first, Duration::ZERO).await;
            rival.await;
            client.sleep(Duration::from_micros(BURN_LIMIT_US)).await;
            let reading = client.cold().read(purse.key()).await;
            if !matches!(reading, Ok(Reading::Burnt { .. })) {
                let complaint = format!("key {} was not burnt in time: {reading:?}", purse.key());
                diary.borrow_mut().complaints.push(complaint);
            }
        }));
        self.done.push("double_spend".to_owned());
        let due = world.now() + self.up_to(Duration::from_millis(500));
        self.plan(due, Order::Strike(incident));
    }

    /// A member at `position`, or else a node near it, whose loss would keep within the premise.
    fn victim(&mut self, world: &World, position: Position) -> Option<Id> {
        let (quorum, seeds) = (world.network().quorum(), &world.network().seeds);
        let around = world.honest_nodes().next()?.1.roster().nearest(position, NEIGHBOURHOOD);
        let around = around.iter().filter_map(|seat| world.id_of(&seat.key));
        let is_troubled = |id: &Id| self.troubled.get(id).is_some_and(|until| world.now() < *until);
        let (troubled, mut sound): (Vec<_>, Vec<_>) = around.partition(is_troubled);
        sound.retain(|id| !seeds.contains(&world.peer(*id)) && !self.leavers.contains(id));
        sound.truncate(quorum.size());
        sound.choose(&mut self.random).copied().filter(|_| troubled.len() < quorum.faults())
    }

    pub fn strike(&mut self, world: &mut World, incident: Incident) {
        let Some(id) = self.victim(world, incident.position()) else {
            return self.plan(world.now() + Duration::from_secs(5), Order::Strike(incident));
        };
        self.troubled.insert(id, world.now() + TROUBLE);
        let mut undoing = None;
        match incident.kind {
            FaultKind::Leave => world.crash(id),
            FaultKind::Retire => world.retire(id),
            FaultKind::Wipe => world.wipe(id),
            FaultKind::Kill => {
                world.crash(id);
                undoing = Some(Undoing::Restart);
            }
            FaultKind::Pause => {
                world.pause(id);
                undoing = Some(Undoing::Resume);
            }
            FaultKind::Partition => {
                world.isolate(id);
                undoing = Some(Undoing::Reconnect);
            }
            _ => undoing = Some(Undoing::Rollback(world.snapshot(id))),
        }
        self.note_fault(world, incident.kind, id);
        if let Some(undoing) = undoing {
            let due = world.now() + self.up_to(LONGEST_ABSENCE);
            self.plan(due, Order::Undo(id, undoing));
        }
        if matches!(incident.kind, FaultKind::Leave | FaultKind::Retire) {
            self.leavers.push(id);
            let fare = world.purse(incident.number * Incident::PURSES + 1);
            self.buyers.push(world.buy_ticket(self.client, fare));
        }
    }

    pub fn blink(&mut self, world: &mut World, position: Position) {
        if let Some(id) = self.victim(world, position) {
            self.troubled.insert(id, world.now() + 3 * BLINK);
            self.lose(world, id, BLINK);
        }
    }

    pub fn lose(&mut self, world: &mut World, id: Id, absence: Duration) {
        world.crash(id);
        self.note_fault(world, FaultKind::Kill, id);
        self.plan(world.now() + absence, Order::Undo(id, Undoing::Restart));
    }

    pub fn undo(&mut self, world: &mut World, id: Id, undoing: Undoing) {
        let kind = match undoing {
            Undoing::Restart => {
                world.restart(id);
                FaultKind::Restart
            }
            Undoing::Resume => {
                world.resume(id);
                FaultKind::Resume
            }
            Undoing::Reconnect => {
                world.reconnect(id);
                FaultKind::Heal
            }
            Undoing::Rollback(disk) => return world.rollback(id, disk),
        };
        self.note_fault(world, kind, id);
    }
}
