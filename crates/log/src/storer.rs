//! Storing values that never change: pages, and the pieces of large entries. Each lies in three slots.

use std::sync::Arc;
use std::time::Duration;

use borsh::BorshSerialize;
use futures_util::stream::{FuturesUnordered, StreamExt};
use thistle_client::{Ballot, Client};
use thistle_crypto::sealed;

use crate::format::{self, MAX_PAGE_BYTES, Name};
use crate::keys::{Keys, PLACES, Place, QUORUM};
use crate::window::{Room, Window};

/// A slot only ever gets the one value whose name leads to it.
const BALLOT: Ballot = Ballot { generation: 0, round: 0, nonce: 0 };
/// Once one slot has a value, the others get this long, and a few times what that one took. Then they
/// are taken to be stalled.
const STALL_WAIT: Duration = Duration::from_secs(1);
const SLOWNESS: u32 = 3;
/// How long all three slots may be silent. A new salt wastes the fragments that have arrived, so this
/// doubles until a narrow link has time enough.
const FIRST_PATIENCE: Duration = Duration::from_secs(15);
const LONGEST_PATIENCE: Duration = Duration::from_secs(240);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// How many salts are drawn in search of slots outside the listed cells.
const SALT_DRAWS: usize = 8;

pub(crate) struct Storer(Window);

impl Storer {
    pub fn new() -> Self {
        Self(Window::new(MAX_PAGE_BYTES))
    }

    pub fn window_bytes(&self) -> usize {
        self.0.size()
    }

    /// Stores a value until a quorum has it, however long that takes. Another salt leads to other cells.
    pub async fn store(&self, client: Client, keys: &Keys, value: impl BorshSerialize) -> Name {
        let mut patience = FIRST_PATIENCE;
        loop {
            let room = self.0.enter(borsh::object_length(&value).unwrap_or(MAX_PAGE_BYTES)).await;
            let (name, places, plain) = draw(&client, keys, &value).await;
            if put(&client.with_patience(patience), keys, places, plain.into(), room)
                .await
                .is_some()
            {
                return name;
            }
            patience = LONGEST_PATIENCE.min(patience * 2);
            client.sleep(RETRY_PAUSE).await;
        }
    }
}

async fn draw(
    client: &Client,
    keys: &Keys,
    value: impl BorshSerialize,
) -> (Name, [Place; PLACES], Vec<u8>) {
    let (stalls, mut draws) = (client.stalls(), 1);
    loop {
        let plain = format::encode(&(&value, client.random_u64()));
        let (secret, owner) = (keys.secret, keys.owner);
        let place = move || {
            let keys = Keys { secret, owner, signer: None };
            let name = keys.name(&plain);
            (name, keys.page_places(&name), plain)
        };
        let (name, places, plain) = client.compute(place).await;
        if draws == SALT_DRAWS || !places.iter().any(|place| stalls.contains(&place.address())) {
            return (name, places, plain);
        }
        draws += 1;
    }
}

async fn put(
    client: &Client,
    keys: &Keys,
    places: [Place; PLACES],
    plain: Arc<[u8]>,
    room: Room<'_>,
) -> Option<()> {
    let write = |place: Place| {
        let (client, key) = (client.clone(), keys.signing_key(&place));
        let plain = Arc::clone(&plain);
        async move {
            let value = client.compute(move || sealed::seal(&place.cipher, &plain)).await;
            client.write_register(&key, (BALLOT, BALLOT), value, None).await == Ok(Ok(()))
        }
    };
    let started = client.now();
    let writes = FuturesUnordered::from_iter(places.map(write));
    let mut stored = writes.filter(|is_stored| std::future::ready(*is_stored));
    if stored.next().await.is_none() {
        room.fail();
        return None;
    }
    room.time(started, client.now());
    let patience = STALL_WAIT + (client.now() - started) * SLOWNESS;
    for _ in 1..QUORUM {
        client.timeout(patience, stored.next()).await??;
    }
    // Nobody waits for the last copy.
    let own = client.clone();
    drop(client.spawn(async move { own.timeout(patience, stored.next()).await }));
    Some(())
}
