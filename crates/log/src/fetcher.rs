//! Fetching pages and pieces, as many at once as the link carries.

use std::cell::RefCell;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::stream::{FuturesUnordered, StreamExt};
use thistle_client::Client;
use thistle_crypto::sealed;
use thistle_protocol::pace::{RoundTrip, back_off};
use thistle_protocol::{Recent, Reply, Request, Time};

use crate::Error;
use crate::format::{MAX_PAGE_BYTES, Name};
use crate::keys::{Keys, Place};
use crate::window::Window;

/// Two full pages, so that the link is not idle while one waits for a resend.
const LEAST_WINDOW_BYTES: usize = 2 * MAX_PAGE_BYTES;
/// While no more than this is under way, two cells are asked at once, so that a stalled one costs no time.
const FEW_BYTES: usize = 16 * 1024;
/// On a narrow link, asking more members only delays the one that is answering.
const LONGEST_WAIT: Duration = Duration::from_secs(6);
/// About as many pages as two turns of busy copies write.
const KEPT_PAGES: usize = 32;

pub(crate) struct Fetcher {
    round_trip: RefCell<RoundTrip>,
    window: Window,
    /// Open entries cannot be folded, so each look at the head needs their pages again.
    kept: RefCell<Recent<Name, Vec<u8>>>,
}

impl Fetcher {
    pub fn new() -> Self {
        let (window, kept) = (Window::new(LEAST_WINDOW_BYTES), Recent::new(KEPT_PAGES).into());
        Self { round_trip: RefCell::default(), window, kept }
    }

    /// Fetches a value of about so many `bytes`, unless the link has no room for it now.
    pub fn try_fetch<'a>(
        &'a self,
        client: &'a Client,
        keys: &'a Keys,
        name: Name,
        bytes: usize,
    ) -> Option<impl Future<Output = Result<Vec<u8>, Error>>> {
        let (room, is_twice) = (self.window.try_enter(bytes)?, self.window.used() <= FEW_BYTES);
        Some(async move {
            if let Some(plain) = self.kept.borrow().get(&name) {
                return Ok(plain.clone());
            }
            let (plain, asked_at) = self.seek(client, keys, name, is_twice).await?;
            self.round_trip.borrow_mut().record(client.now() - asked_at);
            room.time(asked_at, client.now());
            self.kept.borrow_mut().insert(name, plain.clone());
            Ok(plain)
        })
    }

    /// A value proves itself, so one member of each slot is asked, and only then whole groups: each when
    /// the one before has failed or is late. Also gives when the one that answered was asked.
    async fn seek(
        &self,
        client: &Client,
        keys: &Keys,
        name: Name,
        is_twice: bool,
    ) -> Result<(Vec<u8>, Time), Error> {
        let open = |place: Place, reply| {
            let Reply::Slot { slot, .. } = reply else { return None };
            sealed::open(&place.cipher, &slot.accepted?.value).filter(|it| keys.name(it) == name)
        };
        let ask_one = |place: Place| async move {
            let group = client.locate(place.address()).await.ok()?.group;
            let member = group.members()[client.random_u64() as usize % group.members().len()];
            open(place, client.call(member.peer(), Request::Peek(place.owner)).await.ok()?)
        };
        let ask_all = |place: Place| {
            let asked = client.ask_group(Request::Peek(place.owner), move |_, it| open(place, it));
            asked.map(Result::ok)
        };
        let mut places = keys.page_places(&name);
        places.sort_by_key(|place| client.stalls().contains(&place.address()));
        let singly = places.into_iter().map(|place| ask_one(place).boxed_local());
        let attempts = singly.chain(places.into_iter().map(|place| ask_all(place).boxed_local()));
        let (mut asked, mut timeouts) = (FuturesUnordered::new(), 0);
        for (index, attempt) in attempts.enumerate() {
            let asked_at = client.now();
            asked.push(async move { Some((attempt.await?, asked_at)) });
            if index == 0 && is_twice {
                continue;
            }
            let timeout = back_off(self.round_trip.borrow().timeout(0), timeouts, LONGEST_WAIT);
            match client.timeout(timeout, asked.next()).await {
                Some(Some(Some(found))) => return Ok(found),
                Some(_) => {}
                None => timeouts += 1,
            }
        }
        asked.filter_map(std::future::ready).next().await.ok_or(Error::Unavailable)
    }
}
