//! Values that never change: pages, and the pieces of large entries. Each lies in three slots.

use std::cell::Cell;
use std::time::Duration;

use borsh::BorshSerialize;
use futures_util::FutureExt;
use futures_util::stream::{FuturesUnordered, StreamExt};
use thistle_client::{Ballot, Client};
use thistle_crypto::sealed;
use thistle_protocol::pace::RoundTrip;
use thistle_protocol::{Reply, Request};

use crate::Error;
use crate::format::{self, Name};
use crate::keys::{Keys, PLACES, Place, QUORUM};

/// A slot only ever gets the one value whose name leads to it.
const BALLOT: Ballot = Ballot { generation: 0, round: 0, nonce: 0 };
/// Once one slot has a value, the others get this long, and a few times what that one took. Then they
/// are taken to be stalled.
const STALL_WAIT: Duration = Duration::from_secs(1);
const SLOWNESS: u32 = 3;
/// How many salts are drawn in search of slots outside the listed cells.
const SALT_DRAWS: usize = 8;

/// Stores a value until a quorum has it, however long that takes. Another salt leads to other cells.
pub(crate) async fn store(client: Client, keys: &Keys, value: impl BorshSerialize) -> Name {
    let mut backoff = client.backoff();
    loop {
        let (name, places, plain) = draw(&client, keys, &value);
        if put(&client, keys, places, &plain).await.is_some() {
            return name;
        }
        backoff.wait().await;
    }
}

fn draw(
    client: &Client,
    keys: &Keys,
    value: impl BorshSerialize,
) -> (Name, [Place; PLACES], Vec<u8>) {
    let (holes, mut draws) = (client.holes(), 1);
    loop {
        let plain = format::encode(&(&value, client.random_u64()));
        let name = keys.name(&plain);
        let places = keys.page_places(&name);
        if draws == SALT_DRAWS || !places.iter().any(|place| holes.contains(&place.address())) {
            return (name, places, plain);
        }
        draws += 1;
    }
}

async fn put(client: &Client, keys: &Keys, places: [Place; PLACES], plain: &[u8]) -> Option<()> {
    let write = |place: Place| {
        let (client, key) = (client.clone(), keys.signing_key(&place));
        let value = sealed::seal(&place.cipher, plain);
        async move { client.write_register(&key, (BALLOT, BALLOT), value).await == Ok(Ok(())) }
    };
    let started = client.now();
    let writes = FuturesUnordered::from_iter(places.map(write));
    let mut stored = writes.filter(|is_stored| std::future::ready(*is_stored));
    stored.next().await?;
    let patience = STALL_WAIT + (client.now() - started) * SLOWNESS;
    for _ in 1..QUORUM {
        client.timeout(patience, stored.next()).await??;
    }
    // Nobody waits for the last copy.
    let own = client.clone();
    drop(client.spawn(async move { own.timeout(patience, stored.next()).await }));
    Some(())
}

/// Fetches values, and learns how long that takes.
#[derive(Default)]
pub(crate) struct Fetcher(Cell<RoundTrip>);

impl Fetcher {
    /// A value proves itself, so one member is asked, then one of each other slot, and then all.
    /// Each is asked when the one before has failed or is late.
    pub async fn fetch(&self, client: &Client, keys: &Keys, name: Name) -> Result<Vec<u8>, Error> {
        let places = keys.page_places(&name);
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
        let mut order = places;
        order.sort_by_key(|place| client.holes().contains(&place.address()));
        let singly = order.into_iter().map(|place| ask_one(place).boxed_local());
        let attempts = singly.chain(order.into_iter().map(|place| ask_all(place).boxed_local()));
        let mut asked = FuturesUnordered::new();
        for attempt in attempts {
            let started = client.now();
            asked.push(async move { Some((attempt.await?, started)) });
            let timeout = self.0.get().timeout(0);
            if let Some(Some(Some((plain, started)))) = client.timeout(timeout, asked.next()).await
            {
                return Ok(self.timed(client.now() - started, plain));
            }
        }
        while let Some(answer) = asked.next().await {
            if let Some((plain, started)) = answer {
                return Ok(self.timed(client.now() - started, plain));
            }
        }
        Err(Error::Unavailable)
    }

    fn timed(&self, took: Duration, plain: Vec<u8>) -> Vec<u8> {
        let mut round_trip = self.0.get();
        round_trip.record(took);
        self.0.set(round_trip);
        plain
    }
}
