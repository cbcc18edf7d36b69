//! Copies of one log in a world, and what they have folded.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use thistle_client::Client;
use thistle_crypto::{SecretKey, hash};
use thistle_log::{Cursor, Error, Halted, Keys, Log, Outcome, Owner, Reading, Signer};
use thistle_world::{Id, Plan, World};

/// A time in 2027.
pub const EPOCH_MS: u64 = 1_800_000_000_000;

pub fn keys(can_write: bool) -> Keys {
    let spend = SecretKey::from_seed(&[7; 32]);
    let owner = spend.public();
    let signer: Signer = Box::new(move |tweak| spend.tweaked(tweak));
    Keys { secret: hash("test", &1u8), owner, signer: can_write.then_some(signer) }
}

pub fn world(plan: Plan) -> World {
    let mut world = World::found(plan);
    world.settle();
    world
}

pub fn entry(number: u64, bytes: usize) -> Vec<u8> {
    number.to_le_bytes().into_iter().cycle().take(bytes.max(8)).collect()
}

#[derive(Clone, Default)]
pub struct Disk {
    pub cursor: Cursor,
    pub entries: Vec<Vec<u8>>,
}

/// Gives the wall clock from the true time, both in milliseconds.
pub type Clock = fn(u64) -> u64;

struct Folder {
    client: Client,
    disk: Rc<RefCell<Disk>>,
    clock: Rc<Cell<Clock>>,
    /// The true time less the process's own.
    started_ms: u64,
}

impl Owner for Folder {
    fn client(&self) -> Client {
        self.client.clone()
    }

    fn unix_ms(&self) -> u64 {
        self.clock.get()(self.started_ms + own_ms(&self.client))
    }

    fn fold(&self, first: u64, entries: &[Vec<u8>], cursor: &Cursor) -> Result<(), Halted> {
        let mut disk = self.disk.borrow_mut();
        assert_eq!(first, disk.entries.len() as u64);
        disk.entries.extend_from_slice(entries);
        assert_eq!(cursor.entries(), disk.entries.len() as u64);
        disk.cursor = borsh::from_slice(&borsh::to_vec(cursor).unwrap()).unwrap();
        Ok(())
    }
}

fn own_ms(client: &Client) -> u64 {
    (client.now() - thistle_protocol::Time(0)).as_millis() as u64
}

#[derive(Clone)]
pub struct Copy {
    pub id: Id,
    pub log: Log,
    pub disk: Rc<RefCell<Disk>>,
    pub clock: Rc<Cell<Clock>>,
    pub end: Rc<RefCell<Option<Error>>>,
    can_write: bool,
}

impl Copy {
    pub fn new(world: &mut World) -> Self {
        Self::add(world, true)
    }

    pub fn watcher(world: &mut World) -> Self {
        Self::add(world, false)
    }

    fn add(world: &mut World, can_write: bool) -> Self {
        let (id, log) = (world.add_client(), Log::new(keys(can_write), Cursor::default()));
        let clock = Rc::new(Cell::new((|ms| EPOCH_MS + ms) as Clock));
        let copy = Self { id, log, disk: Rc::default(), clock, end: Rc::default(), can_write };
        copy.start(world);
        copy
    }

    /// Kills the process, and starts another in its folder, with the routes that it knew.
    pub fn restart(&mut self, world: &mut World) {
        let routes = world.is_running(self.id).then(|| world.client(self.id).save_routes());
        world.restart(self.id);
        routes.into_iter().for_each(|it| world.client(self.id).load_routes(&it).unwrap());
        self.log = Log::new(keys(self.can_write), self.disk.borrow().cursor.clone());
        self.start(world);
    }

    fn start(&self, world: &World) {
        let (client, Self { log, disk, clock, end, .. }) = (world.client(self.id), self.clone());
        let started_ms = (world.now().as_millis() as u64).saturating_sub(own_ms(&client));
        let folder = Folder { client, disk, clock, started_ms };
        drop(world.spawn(self.id, async move { *end.borrow_mut() = Some(log.run(folder).await) }));
    }

    pub fn entries(&self) -> Vec<Vec<u8>> {
        self.disk.borrow().entries.clone()
    }

    /// Runs the world until `work` ends, and also gives the time that it took.
    #[track_caller]
    pub fn timed<T: 'static>(
        &self,
        world: &mut World,
        work: impl AsyncFnOnce(Log) -> T + 'static,
    ) -> (T, Duration) {
        let (log, started) = (self.log.clone(), world.now());
        (world.block_on(self.id, async move { work(log).await }), world.now() - started)
    }

    #[track_caller]
    pub fn append(&self, world: &mut World, entry: Vec<u8>) -> Duration {
        let (outcome, took) = self.timed(world, async |log| log.append(entry)?.outcome().await);
        assert_eq!(outcome, Ok(Outcome::Decided));
        took
    }

    #[track_caller]
    pub fn read(&self, world: &mut World) -> Result<Reading, Error> {
        self.timed(world, async |log| log.read().await).0
    }

    #[track_caller]
    pub fn confirm(&self, world: &mut World) -> Result<(), Error> {
        self.timed(world, async |log| log.confirm().await).0
    }

    pub fn finish(&self, world: &mut World) -> Duration {
        self.timed(world, async |log| log.finish().await).1
    }
}
