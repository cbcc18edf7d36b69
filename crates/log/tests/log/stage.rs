//! Copies of one log in a world, and what they have folded.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use thistle_client::{Client, Task};
use thistle_crypto::{Hash, SecretKey, hash};
use thistle_log::{Cursor, Error, Halted, Keys, Log, Outcome, Owner, Reading, Signer};
use thistle_money::Address;
use thistle_protocol::{Message, Request, Time, position_of};
use thistle_world::{Filter, Id, Links, Plan, Verdict, World};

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

type Observer = Box<dyn Fn(u64, &[Vec<u8>])>;

struct Folder {
    observer: Rc<OnceCell<Observer>>,
    client: Client,
    disk: Rc<RefCell<Disk>>,
    clock: Rc<Cell<Clock>>,
    /// The true time less the process's own.
    started_ms: u64,
    writes_seldom: Rc<Cell<bool>>,
    appends: bool,
}

impl Owner for Folder {
    fn client(&self) -> Client {
        self.client.clone()
    }

    fn unix_ms(&self) -> u64 {
        self.clock.get()(self.started_ms + own_ms(&self.client))
    }

    fn may_append(&self) -> bool {
        self.appends
    }

    fn writes_seldom(&self) -> bool {
        self.writes_seldom.get()
    }

    fn may_defer(&self) -> bool {
        true
    }

    fn fold(&self, first: u64, entries: &[Vec<u8>], cursor: &Cursor) -> Result<(), Halted> {
        let mut disk = self.disk.borrow_mut();
        assert_eq!(first, disk.entries.len() as u64);
        self.observer.get().iter().for_each(|observer| observer(first, entries));
        disk.entries.extend_from_slice(entries);
        assert_eq!(cursor.entries(), disk.entries.len() as u64);
        disk.cursor = borsh::from_slice(&borsh::to_vec(cursor).unwrap()).unwrap();
        Ok(())
    }
}

fn own_ms(client: &Client) -> u64 {
    (client.now() - Time(0)).as_millis() as u64
}

#[derive(Clone)]
pub struct Copy {
    pub id: Id,
    pub log: Log,
    pub disk: Rc<RefCell<Disk>>,
    pub clock: Rc<Cell<Clock>>,
    pub end: Rc<RefCell<Option<Error>>>,
    observer: Rc<OnceCell<Observer>>,
    pub writes_seldom: Rc<Cell<bool>>,
    can_write: bool,
    /// From its next start on.
    pub appends: bool,
}

impl Copy {
    pub fn new(world: &mut World) -> Self {
        Self::add(world, true)
    }

    pub fn appender(world: &mut World) -> Self {
        let mut copy = Self { appends: true, ..Self::new(world) };
        copy.restart(world);
        copy
    }

    pub fn watcher(world: &mut World) -> Self {
        Self::add(world, false)
    }

    fn add(world: &mut World, can_write: bool) -> Self {
        let (id, log) = (world.add_client(), Log::new(keys(can_write), Cursor::default()));
        let clock = Rc::new(Cell::new((|ms| EPOCH_MS + ms) as Clock));
        let copy = Self {
            id,
            log,
            disk: Rc::default(),
            clock,
            end: Rc::default(),
            observer: Rc::default(),
            writes_seldom: Rc::default(),
            can_write,
            appends: false,
        };
        copy.start(world);
        copy
    }

    /// Kills the process, and starts another in its folder, with the routes that it knew.
    pub fn restart(&mut self, world: &mut World) {
        let cursor = self.disk.borrow().cursor.clone();
        self.restart_with(world, Log::new(keys(self.can_write), cursor));
    }

    pub fn restart_with(&mut self, world: &mut World, log: Log) {
        let routes = world.is_running(self.id).then(|| world.client(self.id).save_routes());
        world.restart(self.id);
        routes.into_iter().for_each(|it| world.client(self.id).load_routes(&it).unwrap());
        self.log = log;
        self.start(world);
    }

    fn start(&self, world: &World) {
        let (client, Self { log, disk, clock, end, observer, writes_seldom, .. }) =
            (world.client(self.id), self.clone());
        let started_ms = (world.now().as_millis() as u64).saturating_sub(own_ms(&client));
        let folder = Folder {
            observer,
            client,
            disk,
            clock,
            started_ms,
            writes_seldom,
            appends: self.appends,
        };
        drop(world.spawn(self.id, async move { *end.borrow_mut() = Some(log.run(folder).await) }));
    }

    /// Shows `observer` each fold, in every run.
    pub fn observe(&self, observer: impl Fn(u64, &[Vec<u8>]) + 'static) {
        self.observer.get_or_init(|| Box::new(observer));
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
    pub fn append_traceable(&self, world: &mut World, entry: Vec<u8>) -> Duration {
        let (outcome, took) =
            self.timed(world, async |log| log.append_traceable(entry)?.outcome().await);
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

pub const fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub fn set_round_trip(world: &mut World, round_trip: Duration) {
    world.set_links(Links { delay: round_trip / 2, jitter: round_trip / 50, ..Links::default() });
}

/// A client's request for a slot, on its way to one member.
pub struct Sent<'a> {
    pub from: Id,
    pub to: Id,
    pub request: &'a Request,
    /// `None` for a page.
    pub home: Option<usize>,
}

impl Sent<'_> {
    pub fn is_accept(&self) -> bool {
        matches!(self.request, Request::Accept { .. })
    }

    pub fn is_peek(&self) -> bool {
        matches!(self.request, Request::Peek(_))
    }

    pub fn quarter(&self) -> u64 {
        quarter(&self.request.address())
    }
}

pub fn quarter(address: &Address) -> u64 {
    position_of(address).0 >> 62
}

pub fn judge(world: &mut World, mut judge: impl FnMut(Sent<'_>) -> Verdict + 'static) -> Filter {
    let homes = keys(false).homes();
    world.filter(move |envelope| match &envelope.message {
        Message::Request { body, .. }
            if matches!(
                body.inner(),
                Request::Prepare { .. } | Request::Accept { .. } | Request::Peek(_)
            ) =>
        {
            let request = body.inner();
            let home = homes.iter().position(|home| *home == request.address());
            judge(Sent { from: envelope.from, to: envelope.to, request, home })
        }
        _ => Verdict::Pass,
    })
}

pub fn lose(world: &mut World, mut is_lost: impl FnMut(Sent<'_>) -> bool + 'static) -> Filter {
    judge(world, move |sent| if is_lost(sent) { Verdict::Drop } else { Verdict::Pass })
}

pub fn count(world: &mut World, counts: impl Fn(Sent<'_>) -> bool + 'static) -> Rc<Cell<usize>> {
    let total = Rc::new(Cell::new(0));
    let own = Rc::clone(&total);
    lose(world, move |sent| {
        own.update(|total| total + usize::from(counts(sent)));
        false
    });
    total
}

/// The pages' slots that clients write or read from now on.
pub fn page_slots(world: &mut World) -> Rc<RefCell<BTreeSet<Address>>> {
    let slots = Rc::new(RefCell::new(BTreeSet::new()));
    let own = Rc::clone(&slots);
    lose(world, move |sent| {
        own.borrow_mut().extend(sent.home.is_none().then(|| sent.request.address()));
        false
    });
    slots
}

/// Keeps members from copying each other's records, so that a script decides who holds what.
pub fn stop_copying(world: &mut World) -> Filter {
    world.filter(|envelope| match envelope.message {
        Message::Replication(_) => Verdict::Drop,
        _ => Verdict::Pass,
    })
}

pub fn members(world: &World, home: usize) -> Vec<Id> {
    world.group(keys(false).homes()[home])
}

impl Copy {
    /// Appends an entry of `bytes` at each `gap`, without waiting, and gives each one's time.
    pub fn stream(
        &self,
        world: &World,
        numbers: Range<u64>,
        bytes: usize,
        gap: Duration,
    ) -> Task<Vec<Duration>> {
        let (client, log) = (world.client(self.id), self.log.clone());
        world.spawn(self.id, async move {
            let (mut due, mut tasks) = (client.now(), Vec::new());
            for number in numbers {
                client.sleep_until(due).await;
                let (appending, client) =
                    (log.append(entry(number, bytes)).unwrap(), client.clone());
                tasks.push(client.clone().spawn(async move {
                    assert_eq!(appending.outcome().await, Ok(Outcome::Decided));
                    client.now() - due
                }));
                due = due + gap;
            }
            let mut times = Vec::new();
            for task in tasks {
                times.push(task.await);
            }
            times
        })
    }
}

pub fn longest(times: &[Duration]) -> Duration {
    times.iter().copied().max().unwrap()
}

impl Copy {
    pub fn learn_routes(&self, world: &mut World) {
        let client = world.client(self.id);
        world.block_on(self.id, async move {
            for first in 0..=u8::MAX {
                client.locate(Address(Hash([first; 32]))).await.unwrap();
            }
        });
    }
}
