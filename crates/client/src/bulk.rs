//! How many bytes of large requests and replies a host has on their way, over all groups.
//!
//! Each travels once for every member, so a few fill a home link's queue. Small ones never wait here.

use std::cell::RefCell;
use std::collections::{BTreeMap, HashMap};
use std::mem::{Discriminant, discriminant};
use std::pin::pin;
use std::time::Duration;

use futures_util::future::select;
use thistle_protocol::pace::{LARGE_BYTES, LATE, SLOW};
use thistle_protocol::{Request, Time};

use crate::lane::Lane;
use crate::sync::{Notify, Semaphore};
use crate::{Client, Error};

const LEAST_BYTES: usize = 128 * 1024;
const FIRST_BYTES: usize = 512 * 1024;
/// Half of what the transport keeps of incomplete messages.
const MOST_BYTES: usize = 4 * 1024 * 1024;
const LONGEST_LAPSE: Duration = Duration::from_secs(8);

pub(crate) struct Bulk {
    /// Held by the first who waits.
    head: Semaphore,
    freed: Notify,
    state: RefCell<State>,
}

#[derive(Default)]
struct State {
    window: usize,
    /// The bytes of each load by its number, and when they lapse.
    loads: BTreeMap<u64, (usize, Time)>,
    entered: u64,
    /// The size that replies to each kind of request have lately had.
    replies: HashMap<Discriminant<Request>, usize>,
    quickest: HashMap<Discriminant<Request>, Duration>,
    /// When a load last arrived, and what it took.
    last: (Time, Duration),
    halved_at: Time,
}

impl Default for Bulk {
    fn default() -> Self {
        let state = RefCell::new(State { window: FIRST_BYTES, ..State::default() });
        Self { head: Semaphore::new(1), freed: Notify::new(), state }
    }
}

impl Bulk {
    /// Takes the size of the replies to `request`, as an honest member has reached it.
    pub fn note_reply(&self, request: &Request, bytes: usize) {
        let replies = &mut self.state.borrow_mut().replies;
        let usual = replies.entry(discriminant(request)).or_default();
        *usual = bytes.max(*usual - *usual / 4);
    }

    fn reply_bytes(&self, request: &Request) -> usize {
        self.state.borrow().replies.get(&discriminant(request)).copied().unwrap_or(0)
    }
}

/// Room for one request to a group, and its replies. It lapses, so a dead group keeps nobody out for long.
pub(crate) struct Load {
    client: Client,
    kind: Discriminant<Request>,
    number: u64,
    bytes: usize,
    sent_at: Time,
}

impl Load {
    /// A majority has answered.
    pub fn arrive(self) {
        let (now, state) = (self.client.now(), &mut *self.client.shared.bulk.state.borrow_mut());
        let took = now - self.sent_at;
        let quickest = state.quickest.get(&self.kind).map_or(took, |quickest| took.min(*quickest));
        state.quickest.insert(self.kind, quickest);
        let in_use: usize = state.loads.values().map(|(bytes, _)| bytes).sum();
        state.last = (now, took);
        if took <= quickest + SLOW {
            // Room that was not used has not been shown to be there.
            let grown = (state.window + self.bytes / 4).min(2 * in_use).min(MOST_BYTES);
            state.window = state.window.max(grown);
        } else if self.sent_at >= state.halved_at {
            (state.window, state.halved_at) = ((state.window / 2).max(LEAST_BYTES), now);
        }
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        let bulk = &self.client.shared.bulk;
        bulk.state.borrow_mut().loads.remove(&self.number);
        bulk.freed.notify_all();
    }
}

impl Client {
    /// Waits until the link has room for `request`, for as long as others get through. A small one needs none.
    pub(crate) async fn await_link(&self, request: &Request) -> Result<Option<Load>, Error> {
        let (bulk, start) = (&self.shared.bulk, self.now());
        // A write that waits for another could keep that one out.
        let may_wait = Lane::of(request) != Lane::Wait;
        let own_bytes = borsh::object_length(request).unwrap_or(0);
        if !may_wait || own_bytes.max(bulk.reply_bytes(request)) < LARGE_BYTES {
            return Ok(None);
        }
        let mut load = pin!(self.take_room(request, own_bytes));
        let patience = self.patience.max(LONGEST_LAPSE);
        loop {
            let left = bulk.state.borrow().last.0.max(start) + patience - self.now();
            match self.timeout(left, &mut load).await {
                Some(load) => return Ok(Some(load)),
                None if left.is_zero() => return Err(Error::Unavailable),
                None => {}
            }
        }
    }

    async fn take_room(&self, request: &Request, own_bytes: usize) -> Load {
        let bulk = &self.shared.bulk;
        let _head = bulk.head.acquire().await;
        loop {
            let (now, members) = (self.now(), self.quorum().size());
            let bytes = (own_bytes + bulk.reply_bytes(request)) * members;
            let lapse = {
                let State { window, loads, entered, last, .. } = &mut *bulk.state.borrow_mut();
                loads.retain(|_, (_, lapse)| *lapse > now);
                let in_use: usize = loads.values().map(|(bytes, _)| bytes).sum();
                match loads.values().map(|(_, lapse)| *lapse).min() {
                    Some(lapse) if in_use + bytes > *window => lapse,
                    _ => {
                        let lapse = now + (last.1 * 2).clamp(LATE * 2, LONGEST_LAPSE);
                        *entered += 1;
                        loads.insert(*entered, (bytes, lapse));
                        return Load {
                            client: self.clone(),
                            kind: discriminant(request),
                            number: *entered,
                            bytes,
                            sent_at: now,
                        };
                    }
                }
            };
            select(bulk.freed.notified(), self.sleep_until(lapse)).await;
        }
    }
}
