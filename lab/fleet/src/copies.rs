//! Finds out what each member holds by asking it singly.
//!
//! A quorum read would pass with two copies missing, and it writes burns back, doing the work that
//! is being timed. These questions change nothing.

use std::{collections::BTreeSet, time::Duration};

use futures_util::{StreamExt, future::join_all, stream};
use thistle_client::Client;
use thistle_crypto::PublicKey;
use thistle_money::OneTimeKey;
use thistle_overlay::Roster;
use thistle_protocol::{Reply, Request, SpendState, position_of};

use crate::{Condition, Fleet};

const KEYS_IN_FLIGHT: usize = 64;
const ROUND_PAUSE: Duration = Duration::from_millis(100);
const PATIENCE: Duration = Duration::from_secs(1);

/// What every member should have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Holding {
    /// A spend marked saved, or a burn. A member that is gone is waited for until it is replaced.
    Saved,
    /// A true burn proof. A member that is gone is excused.
    Burnt,
}

impl Fleet {
    /// Asks until every member of each key's current group holds it, and says whether that came
    /// within `limit`. Liars, and members that are killed, paused or cut off, are excused.
    pub async fn await_copies(
        &self,
        client: &Client,
        mut keys: Vec<OneTimeKey>,
        wanted: Holding,
        limit: Duration,
    ) -> bool {
        let deadline = client.now() + limit;
        loop {
            keys = self.lacking(client, keys, wanted).await;
            if keys.is_empty() || client.now() >= deadline {
                return keys.is_empty();
            }
            client.sleep(ROUND_PAUSE).await;
        }
    }

    /// One round of [`Self::await_copies`]. Returns the keys that some member lacks.
    pub async fn lacking(
        &self,
        client: &Client,
        keys: Vec<OneTimeKey>,
        wanted: Holding,
    ) -> Vec<OneTimeKey> {
        let roster = &self.roster();
        let lacking = |key| async move {
            (!self.is_held(client, roster, key, wanted, &mut BTreeSet::new()).await).then_some(key)
        };
        let answers: Vec<_> =
            stream::iter(keys).map(lacking).buffer_unordered(KEYS_IN_FLIGHT).collect().await;
        answers.into_iter().flatten().collect()
    }

    /// One round for a burn. `holders` are the members whose last answer, in any round, had the proof.
    pub async fn is_burn_shown(
        &self,
        client: &Client,
        key: OneTimeKey,
        holders: &mut BTreeSet<PublicKey>,
    ) -> bool {
        self.is_held(client, &self.roster(), key, Holding::Burnt, holders).await
    }

    async fn is_held(
        &self,
        client: &Client,
        roster: &Roster,
        key: OneTimeKey,
        wanted: Holding,
        holders: &mut BTreeSet<PublicKey>,
    ) -> bool {
        let client = client.with_patience(PATIENCE + self.0.plan.round_trip);
        let mut peers = Vec::new();
        for seat in roster.group(position_of(&key.address())).members() {
            match self.condition(&seat.key) {
                Condition::Gone if wanted == Holding::Saved => return false,
                Condition::Gone
                | Condition::Killed
                | Condition::Paused
                | Condition::Lying
                | Condition::CutOff => {}
                _ => peers.push(seat.peer()),
            }
        }
        let ask = |peer| client.call(peer, Request::Check(key.address()));
        let replies = join_all(peers.iter().copied().map(ask)).await;
        let holds = |reply: &Result<Reply, _>| match reply {
            Ok(Reply::State(SpendState::Marked(_))) => wanted == Holding::Saved,
            Ok(Reply::State(SpendState::Burnt(proof))) => {
                proof.key == key && proof.verify(self.network().id()).is_ok()
            }
            _ => false,
        };
        for (peer, reply) in peers.iter().zip(replies).filter(|(_, reply)| reply.is_ok()) {
            _ = if holds(&reply) { holders.insert(peer.key) } else { holders.remove(&peer.key) };
        }
        !peers.is_empty() && peers.iter().all(|peer| holders.contains(&peer.key))
    }
}
