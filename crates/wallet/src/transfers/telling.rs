//! Posting a transaction's notes. One inbox that is full or out of reach holds up only its own order.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;
use thistle_books::payout::is_batch;
use thistle_books::{Built, Destination, Order, WalletError};
use thistle_client::sync::{Notify, Semaphore};
use thistle_client::{Client, Inbox};
use thistle_money::{Address, Note, PublicKeys, Sealer};

use super::Transfers;
use super::pace::{Pace, Room};
use crate::context::{Result, STALL};

/// Enough to fill a long link, and few enough that a post's time is its inbox's and not our queue's.
const MAX_POSTS_IN_FLIGHT: usize = 1024;
/// A post that takes longer no longer counts towards that.
const POST_PLACE_TIME: Duration = Duration::from_secs(2);
/// An inbox's key takes a curve multiplication, which a larger order should not pay for twice.
const MAX_INBOXES_LOOKED_UP: usize = 64;
/// A transaction takes a hint for each inbox and input, and each pays a toll. If they are more, it sends none.
const MAX_HINTS: usize = 64;

/// An online wallet posts only so many of other runs' notes at once, in each part of the address space. A payout
/// leaves thousands, and its own payments would wait behind them at each group.
const MAX_INHERITED_POSTS: usize = 32;
const PARTS: usize = 16;
const _: () = assert!(MAX_INHERITED_POSTS * PARTS < MAX_POSTS_IN_FLIGHT);

pub(crate) struct Posts {
    all: Semaphore,
    inherited: [Semaphore; PARTS],
    of_payouts: Pace,
    /// Each proposal of a single payment holds one.
    singles: Rc<()>,
}

impl Default for Posts {
    fn default() -> Self {
        let inherited = [(); PARTS].map(|()| Semaphore::new(MAX_INHERITED_POSTS));
        Self {
            all: Semaphore::new(MAX_POSTS_IN_FLIGHT),
            inherited,
            of_payouts: Pace::new(MAX_POSTS_IN_FLIGHT),
            singles: Rc::new(()),
        }
    }
}

/// The posting of one transaction's notes, which ends when this is dropped.
pub(crate) struct Telling {
    transfers: Rc<Transfers>,
    task: u64,
    orders: Rc<[Untold]>,
}

/// The lines of an order whose notes no inbox has taken.
#[derive(Default)]
struct Untold {
    lines: RefCell<BTreeSet<usize>>,
    told: Notify,
}

impl Telling {
    pub async fn await_order(&self, position: usize) {
        let order = &self.orders[position];
        if !order.lines.borrow().is_empty() {
            order.told.notified().await;
        }
    }

    pub fn is_told(&self, position: usize, line: usize) -> bool {
        !self.orders[position].lines.borrow().contains(&line)
    }
}

impl Drop for Telling {
    fn drop(&mut self) {
        self.transfers.abort(self.task);
    }
}

impl Transfers {
    /// Finds the groups that an order's notes will go to, while it waits for the log.
    pub fn look_up_inboxes(&self, order: &Order) {
        let client = self.client();
        if order.lines.len() > MAX_INBOXES_LOOKED_UP || client.knows_all_zones() {
            return;
        }
        for line in &order.lines {
            if let Destination::Wallet(keys) = line.to {
                client.look_up(Address::of(&keys.address(self.keys.network).inbox_key()));
            }
        }
    }

    /// Tells online recipients where to wait for the settles, which saves them a round trip.
    pub fn send_hints(&self, built: &Rc<Built>) {
        if self.client().is_network_busy() {
            return;
        }
        let (built, most) = (Rc::clone(built), MAX_HINTS / built.plan.inputs.len());
        self.spawn(async move |this| {
            let hint = async |(to, sealer): (&PublicKeys, &Sealer)| {
                let (client, inbox) = (this.client(), this.inbox_of(*to).await);
                let locks = built.assembled.locks();
                join_all(locks.map(|it| client.hint(inbox, sealer.hint(it.address())))).await;
            };
            join_all(built.sealers(most).into_iter().map(hint)).await;
            Ok(())
        });
    }

    /// Starts to post the notes of all orders but those that are known to be `told`. The transaction's spends
    /// must all be saved, or its recipients would take the notes for junk.
    pub(super) fn tell(&self, built: &Rc<Built>, told: &[bool]) -> Result<Telling> {
        // A view key can build the notes from the log, and must not be able to post these very ones early.
        let salt = self.keys.logging()?.note_salt(built.id());
        // The plan's, so that every copy posts the same bytes.
        let date = built.plan.unix_ms;
        let orders: Rc<[Untold]> = built.plan.orders.iter().map(|_| Untold::default()).collect();
        for (position, order) in built.plan.orders.iter().enumerate() {
            let lines = (0..order.lines.len())
                .filter(|at| matches!(order.lines[*at].to, Destination::Wallet(_)));
            if told.get(position) != Some(&true) {
                orders[position].lines.replace(lines.collect());
            }
        }
        let is_inherited = self.get(&built.id()).is_some_and(|it| !it.is_of_this_run());
        let gives_way = is_inherited && self.is_online();
        let (built, shared) = (Rc::clone(built), Rc::clone(&orders));
        let task = self.spawn(async move |this| {
            let mut notes = built.notes();
            notes.retain(|((position, _), ..)| !shared[*position].lines.borrow().is_empty());
            let post = async |((position, line), to, note, sealer): (
                (usize, usize),
                &PublicKeys,
                &Note,
                &Sealer,
            )| {
                let (order, inbox) = (&shared[position], this.inbox_of(*to).await);
                let (note, sealer) = (Box::new(note.clone()), sealer.clone());
                let note = this
                    .client()
                    .compute(move || Box::new(sealer.salt_and_date(&note, salt, date)))
                    .await;
                let is_paced = built.plan.orders[position].id.as_deref().is_some_and(is_batch);
                if this.post(inbox, &note, gives_way, is_paced).await.is_ok() {
                    order.lines.borrow_mut().remove(&line);
                    if order.lines.borrow().is_empty() {
                        order.told.notify_all();
                    }
                }
            };
            join_all(notes.into_iter().map(post)).await;
            Ok(())
        });
        Ok(Telling { transfers: self.me(), task, orders })
    }

    /// Returns once the inbox or its spare has the note, however long that takes.
    pub async fn post_note(&self, inbox: Inbox, note: &Note) -> Result<()> {
        self.post(inbox, note, false, false).await
    }

    /// Whether this run has lately begun a payment that is no payout's.
    fn is_paying_singly(&self) -> bool {
        let mut transfers = self.all().into_iter();
        Rc::strong_count(&self.posts.singles) > 1
            || transfers.any(|it| self.since(it.opened_at) < STALL && is_single(&it.built))
    }

    async fn post(&self, inbox: Inbox, note: &Note, gives_way: bool, is_paced: bool) -> Result<()> {
        let part = &self.posts.inherited[usize::from(inbox.address().0.0[0]) * PARTS / 256];
        let attempt = async |client: Client| {
            let share = if gives_way { Some(part.acquire().await) } else { None };
            let pace = &self.posts.of_payouts;
            let room =
                if is_paced { Some(pace.room(|| self.is_paying_singly()).await) } else { None };
            let permit = (share, self.posts.all.acquire().await);
            let (was_stalled, start) = (self.is_stalled(&inbox.address()), self.now());
            let mut post = pin!(async {
                let posted = client.post(inbox, note).await;
                if is_paced && posted.is_ok() {
                    pace.time(self.since(start));
                }
                posted
            });
            loop {
                if let Some(posted) = client.timeout(POST_PLACE_TIME, &mut post).await {
                    return Ok(posted?);
                } else if !room.as_ref().is_some_and(Room::is_in_line) {
                    break;
                }
            }
            drop((permit, room));
            if was_stalled {
                return Ok(post.await?);
            }
            // The next attempt goes to the spare.
            Ok(self
                .unless_stalled(|| inbox.address(), post)
                .await
                .ok_or(WalletError::Unavailable)??)
        };
        self.persist(attempt).await
    }

    /// Counts a proposal of a single payment as begun, until the result is dropped.
    pub fn announce(&self, built: &Built) -> Option<Rc<()>> {
        is_single(built).then(|| Rc::clone(&self.posts.singles))
    }

    pub fn pace(&self) -> &Pace {
        &self.posts.of_payouts
    }
}

fn is_single(built: &Built) -> bool {
    built.plan.orders.iter().any(|it| !it.id.as_deref().is_some_and(is_batch))
}
