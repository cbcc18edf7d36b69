//! The handle through which tasks reach their host. The operations are in modules of their own.

use std::cell::{RefCell, RefMut};
use std::future::{Future, poll_fn};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{Either, select};
use rand::Rng;
use thistle_overlay::{GroupId, Quorum};
use thistle_protocol::pace::back_off;
use thistle_protocol::{Network, Peer, Reply, Request, Time};

use crate::exchange::Exchange;
use crate::host::Shared;
use crate::links::Links;
use crate::lookup::Router;
use crate::mailbox::Mailbox;
use crate::routes::Routes;
use crate::{Error, Rank, Report, RoutesError, Sleep, Task};

/// Long enough to outlast a handover or a restart, and short enough for a person to wait.
const DEFAULT_PATIENCE: Duration = Duration::from_secs(15);

/// A call to one node takes at most so many times its patience on a slow link, since that node may lie.
const SLOW_CALL_PATIENCES: u32 = 8;

/// How long a busy answer is remembered.
pub(crate) const BUSY_MEMORY: Duration = Duration::from_secs(10);

const FIRST_BACKOFF: Duration = Duration::from_millis(50);
const LONGEST_BACKOFF: Duration = Duration::from_secs(5);

/// A cheap handle to a [`Host`](crate::Host).
#[derive(Clone)]
pub struct Client {
    pub(crate) shared: Rc<Shared>,
    pub(crate) router: Rc<RefCell<Router>>,
    pub(crate) patience: Duration,
    pub(crate) label: u64,
    pub(crate) wanted_since: Option<Time>,
}

impl Client {
    pub(crate) fn new(shared: Rc<Shared>) -> Self {
        let router = Router::new(Routes::new(shared.network.quorum(), &shared.network.seeds));
        Self { shared, router, patience: DEFAULT_PATIENCE, label: 0, wanted_since: None }
    }

    /// Starts a task. It first runs in the host's next turn.
    pub fn spawn<T: 'static>(&self, future: impl Future<Output = T> + 'static) -> Task<T> {
        self.shared.executor.spawn(future)
    }

    /// The time of the host's current turn.
    pub fn now(&self) -> Time {
        self.shared.executor.now()
    }

    /// Ends `duration` after this call.
    pub fn sleep(&self, duration: Duration) -> Sleep {
        self.sleep_until(self.now() + duration)
    }

    /// Ends at `time`.
    pub fn sleep_until(&self, time: Time) -> Sleep {
        self.shared.executor.sleep_until(time)
    }

    /// The result of `future`, or `None` if it takes longer than `limit`, which drops it.
    pub fn timeout<T>(
        &self,
        limit: Duration,
        future: impl Future<Output = T>,
    ) -> impl Future<Output = Option<T>> {
        // An `async fn` would hold two copies of it.
        let future = Box::pin(future);
        async move {
            match select(future, self.sleep(limit)).await {
                Either::Left((value, _)) => Some(value),
                Either::Right(_) => None,
            }
        }
    }

    /// From a cryptographic generator on the host's seed.
    pub fn random_u64(&self) -> u64 {
        self.shared.random.borrow_mut().next_u64()
    }

    /// From a cryptographic generator on the host's seed.
    pub fn random_bytes<const N: usize>(&self) -> [u8; N] {
        let mut bytes = [0; N];
        self.shared.random.borrow_mut().fill_bytes(&mut bytes);
        bytes
    }

    /// The network that this client talks to.
    pub fn network(&self) -> &Network {
        &self.shared.network
    }

    /// Pauses for a retry loop.
    pub fn backoff(&self) -> Backoff {
        Backoff { client: self.clone(), tries: 0 }
    }

    /// This client, with operations that give up after `limit` rather than 15 seconds. Time spent
    /// in the host's own queue for a working node does not count.
    #[must_use]
    pub fn with_patience(&self, limit: Duration) -> Self {
        Self { patience: limit, ..self.clone() }
    }

    /// This client, for work that has been wanted since `time`. Overloaded nodes serve the oldest
    /// work first, so a retry or a later step keeps its place.
    #[must_use]
    pub fn wanted_since(&self, time: Time) -> Self {
        Self { wanted_since: Some(time), ..self.clone() }
    }

    /// This client, with `label` in its [`Report`]s.
    #[must_use]
    pub fn with_label(&self, label: u64) -> Self {
        Self { label, ..self.clone() }
    }

    /// This client, with routes of its own that hold only the seeds.
    #[must_use]
    pub fn cold(&self) -> Self {
        Self { patience: self.patience, label: self.label, ..Self::new(Rc::clone(&self.shared)) }
    }

    /// This client, with a copy of its routes that never learns. Tests use it as a stale wallet.
    #[must_use]
    pub fn pinned(&self) -> Self {
        let mut routes = self.routes().clone();
        routes.frozen = true;
        Self { router: Router::new(routes), ..self.clone() }
    }

    /// The newest routes, for [`load_routes`](Self::load_routes) in a later run. With them a wallet
    /// needs no seed for as long as `f+1` members of any one of their groups remain.
    pub fn save_routes(&self) -> Vec<u8> {
        self.routes().save(self.network().id())
    }

    /// Believes routes that were saved, wherever nothing is known yet.
    pub fn load_routes(&self, bytes: &[u8]) -> Result<(), RoutesError> {
        self.routes().load(self.network().id(), bytes)
    }

    /// Changes whenever [`save_routes`](Self::save_routes) would.
    pub fn routes_version(&self) -> u64 {
        self.routes().version()
    }

    /// Adds seeds. They are trusted as one group is, so only the first `3f+1` are kept.
    pub fn add_contacts(&self, peers: &[Peer]) {
        self.routes().add_contacts(peers);
        self.announce_seeds();
    }

    /// One node's first reply, which is only its word. The request is resent until there is one.
    pub async fn call(&self, peer: Peer, request: Request) -> Result<Reply, Error> {
        let wants_zone = matches!(request, Request::Locate(_));
        let mailbox = Mailbox::default();
        let call = self.open(peer, GroupId::NONE, &Rc::new(request), &mailbox);
        let reply = async {
            loop {
                match poll_fn(|context| mailbox.poll(context)).await.reply {
                    Reply::Zone(_) if !wants_zone => call.repeat_later(),
                    reply => return reply,
                }
            }
        };
        let mut reply = pin!(reply);
        for _ in 0..SLOW_CALL_PATIENCES {
            let start = self.now();
            if let Some(reply) = self.timeout(self.patience, &mut reply).await {
                return Ok(reply);
            } else if self.links().held_until(self.now(), call.id, self.quorum().witnesses())
                <= Some(start)
            {
                break;
            }
        }
        Err(Error::Unavailable)
    }

    /// Puts `request` to the group of its address, and gives `step` each reply until it returns a
    /// result. A member is asked again until it answers as a member, so `step` may hear it often.
    pub async fn ask_group<T>(
        &self,
        request: Request,
        mut step: impl FnMut(&Peer, Reply) -> Option<T>,
    ) -> Result<T, Error> {
        let mut exchange = Exchange::start(self, request).await?;
        loop {
            if let Some(answer) = exchange.next().await?
                && let Some(result) = step(&answer.from, answer.reply)
            {
                return Ok(result);
            }
        }
    }

    /// Whether `f+1` nodes have lately refused this host as busy, the links are full, or a line of payments
    /// has stood for a while. Work that is done only to save time then costs more than it saves.
    pub fn is_network_busy(&self) -> bool {
        let busy_at = self.links().busy.of_as_many_as(self.quorum().witnesses());
        busy_at.is_some_and(|time| self.now() - time < BUSY_MEMORY)
            || self.is_strained()
            || self.has_line() && self.is_behind()
    }

    pub(crate) fn is_strained(&self) -> bool {
        let links = self.links();
        links.window.is_congested(self.now())
            || links.window.are_nodes_overloaded(self.now())
            || links.is_gateway_full(self.now(), Rank::Awaited)
            || links.is_backed_up(self.now()) && !links.window.pauses.has_just_ended(self.now())
    }

    pub(crate) fn quorum(&self) -> Quorum {
        self.network().quorum()
    }

    pub(crate) fn links(&self) -> RefMut<'_, Links> {
        self.shared.links.borrow_mut()
    }

    pub(crate) fn routes(&self) -> RefMut<'_, Routes> {
        RefMut::map(self.router.borrow_mut(), |router| &mut router.routes)
    }

    pub(crate) fn open(
        &self,
        peer: Peer,
        group: GroupId,
        request: &Rc<Request>,
        mailbox: &Mailbox,
    ) -> OpenCall {
        mailbox.set_rank(self.rank());
        OpenCall {
            id: self.links().open(self.now(), self.wanted_since, peer, group, request, mailbox),
            shared: Rc::clone(&self.shared),
        }
    }

    pub(crate) fn report(&self, report: &Report) {
        for observer in self.shared.observers.borrow_mut().iter_mut() {
            observer(report);
        }
    }
}

/// A call that is resent, and whose replies are delivered, until this is dropped.
pub(crate) struct OpenCall {
    pub id: u64,
    shared: Rc<Shared>,
}

impl OpenCall {
    pub fn repeat_later(&self) {
        self.shared.links.borrow_mut().repeat_later(self.shared.executor.now(), self.id);
    }

    pub fn is_awaited(&self) -> bool {
        self.shared.links.borrow().is_awaited(self.id)
    }

    pub fn repeat_now(&self) {
        self.shared.links.borrow_mut().repeat_now(self.shared.executor.now(), self.id);
    }
}

impl Drop for OpenCall {
    fn drop(&mut self) {
        self.shared.links.borrow_mut().close(self.id);
    }
}

/// Pauses that double from 50 ms to 5 s, each cut by up to half at random.
pub struct Backoff {
    client: Client,
    tries: u32,
}

impl Backoff {
    /// The next pause.
    pub fn wait(&mut self) -> Sleep {
        let pause = back_off(FIRST_BACKOFF, self.tries, LONGEST_BACKOFF);
        self.tries = self.tries.saturating_add(1);
        let pause = pause * (128 + u32::from(self.client.random_bytes::<1>()[0] / 2)) / 256;
        self.client.sleep(pause)
    }
}
