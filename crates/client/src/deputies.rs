//! Whole operations that a busy host hands to *deputies*: hosts on other threads, each with a socket of its own.
//!
//! Each deputy serves one stretch of the addresses, so no two look up the same zones or agree keys with the same
//! nodes. A host without deputies, as in the simulator or a browser, does each operation itself.

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_channel::mpsc::{UnboundedReceiver, UnboundedSender, unbounded};
use futures_channel::oneshot;
use futures_util::StreamExt;
use futures_util::future::{Either, select};
use thistle_money::Address;
use thistle_overlay::{Peer, Position, Zone};
use thistle_protocol::{Time, position_of};

use crate::Client;

/// A deputy ends after so long without an errand, since its routes grow old.
const IDLE_LIFE: Duration = Duration::from_secs(600);
/// After a deputy has failed, the host does all its own work for this long.
const REST_AFTER_FAILURE: Duration = Duration::from_secs(10);

type Errand = Box<dyn FnOnce(&Client) + Send>;

/// The work of one deputy, and what its host knew of the network.
pub struct Duty {
    errands: UnboundedReceiver<Errand>,
    zones: Vec<Zone>,
    contacts: Vec<Vec<Peer>>,
}

impl Duty {
    /// Does the errands on `client`, until their host has gone or has had none for long.
    pub async fn serve(mut self, client: Client) {
        self.zones.into_iter().rev().for_each(|zone| client.routes().install(zone));
        self.contacts.iter().for_each(|list| client.add_contacts(list));
        while let Some(Some(errand)) = client.timeout(IDLE_LIFE, self.errands.next()).await {
            errand(&client);
        }
    }
}

pub(crate) struct Staff {
    /// These close before `hire` is dropped, which may wait for the deputies to end.
    desks: Vec<Option<UnboundedSender<Errand>>>,
    hire: Box<dyn FnMut(Duty)>,
    /// Only clients with these routes delegate. Any other is meant to know less.
    router: *const (),
}

#[derive(Default)]
pub(crate) struct Deputies {
    pub staff: RefCell<Option<Staff>>,
    is_host_busy: Cell<bool>,
    resting_until: Cell<Time>,
}

impl Staff {
    pub fn new(client: &Client, count: usize, hire: Box<dyn FnMut(Duty)>) -> Self {
        Self { desks: vec![None; count], hire, router: Rc::as_ptr(&client.router).cast() }
    }

    /// The desk of the deputy for `address`, who is hired if need be.
    fn desk(&mut self, client: &Client, address: &Address) -> Option<UnboundedSender<Errand>> {
        let count = self.desks.len() as u128;
        let number_of = |position: Position| ((u128::from(position.0) * count) >> 64) as usize;
        let number = number_of(position_of(address));
        let is_ours = self.router == Rc::as_ptr(&client.router).cast();
        let desk = self.desks.get_mut(number).filter(|_| is_ours)?;
        if desk.as_ref().is_none_or(UnboundedSender::is_closed) {
            let ((sender, errands), routes) = (unbounded(), client.routes());
            let is_its = |zone: &&Zone| {
                (number_of(zone.prefix.first())..=number_of(zone.prefix.last())).contains(&number)
            };
            let zones = routes.newest().filter(is_its).cloned().collect();
            let contacts = routes.contacts().iter().filter(|it| !it.is_empty()).cloned().collect();
            drop(routes);
            (self.hire)(Duty { errands, zones, contacts });
            *desk = Some(sender);
        }
        desk.clone()
    }
}

impl Client {
    /// The driver says whether the host's thread has much to do.
    pub fn set_host_busy(&self, is_busy: bool) {
        self.shared.deputies.is_host_busy.set(is_busy);
    }

    /// Whether it has, so that slow work may only be waiting for that thread.
    pub fn is_host_busy(&self) -> bool {
        self.shared.deputies.is_host_busy.get()
    }

    /// The result of `operation`, which asks the group of `address`. A busy host has a deputy do it.
    ///
    /// It must be harmless to repeat, and must use no inbox's pass. Dropping the future ends it.
    pub async fn delegate<T: Send + 'static>(
        &self,
        address: Address,
        operation: impl AsyncFnOnce(Client) -> T + Clone + Send + 'static,
    ) -> T {
        if let Some(desk) = self.desk(&address) {
            let (mut reply, result) = oneshot::channel();
            let (&Self { patience, label, wanted_since, .. }, operation) =
                (self, operation.clone());
            let rank = self.rank();
            let errand = move |deputy: &Client| {
                let client = Client { patience, label, wanted_since, ..deputy.clone() };
                drop(deputy.spawn(async move {
                    let work = pin!(client.clone().ranked(|| rank, operation(client)));
                    if let Either::Left((outcome, _)) = select(work, reply.cancellation()).await {
                        _ = reply.send(outcome);
                    }
                }));
            };
            _ = desk.unbounded_send(Box::new(errand));
            drop(desk);
            match result.await {
                Ok(outcome) => return outcome,
                Err(_) => self.shared.deputies.resting_until.set(self.now() + REST_AFTER_FAILURE),
            }
        }
        Box::pin(operation(self.clone())).await
    }

    fn desk(&self, address: &Address) -> Option<UnboundedSender<Errand>> {
        let Deputies { staff, is_host_busy, resting_until } = &self.shared.deputies;
        let is_wanted =
            is_host_busy.get() && !self.is_relayed() && self.now() >= resting_until.get();
        staff.borrow_mut().as_mut().filter(|_| is_wanted)?.desk(self, address)
    }
}
