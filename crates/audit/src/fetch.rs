//! Fetches each spend that a majority listed alike, from one of the members that listed it.
//!
//! Only bytes with the listed digest are taken, so the member that sends them needs no trust.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures_util::{StreamExt, stream::FuturesUnordered};
use thistle_client::Client;
use thistle_crypto::{Hash, PublicKey};
use thistle_money::{Compact, OneTimeKey};
use thistle_overlay::Peer;
use thistle_protocol::{Refusal, Reply, Request, Scanned, Time, limits::MAX_FETCHED_SPENDS};

use crate::listing::RETRY_PAUSE;

/// Another member is asked for a spend that has not come after this long.
const PATIENCE: Duration = Duration::from_secs(2);
/// A member is left alone once it has been busy this often.
const MAX_REFUSALS: u32 = 25;

/// A spend that a majority has listed with one digest.
pub(crate) struct Agreed {
    pub key: OneTimeKey,
    pub digest: Hash,
    pub listers: Vec<Peer>,
    /// Some member calls its key burnt.
    pub is_burnt: bool,
}

struct Wanted {
    agreed: Agreed,
    /// Until then it is left to the member that was last asked.
    due: Time,
    spend: Option<Compact>,
}

pub(crate) struct Fetch<'a> {
    client: &'a Client,
    wanted: RefCell<Vec<Wanted>>,
    /// Members that owe an answer. In later runs, the others go first.
    late: RefCell<BTreeSet<PublicKey>>,
}

impl<'a> Fetch<'a> {
    pub fn new(client: &'a Client) -> Self {
        Fetch { client, wanted: RefCell::default(), late: RefCell::default() }
    }

    pub fn push(&mut self, agreed: Agreed) {
        self.wanted.get_mut().push(Wanted { agreed, due: Time(0), spend: None });
    }

    pub fn len(&self) -> usize {
        self.wanted.borrow().len()
    }

    /// Returns all that was pushed, each with its spend unless none of its listers sent it.
    pub async fn run(&self) -> impl Iterator<Item = (Agreed, Option<Compact>)> {
        let mut members = BTreeMap::<PublicKey, (Peer, Vec<usize>)>::new();
        for (index, wanted) in self.wanted.borrow().iter().enumerate() {
            for peer in &wanted.agreed.listers {
                members.entry(peer.key).or_insert((*peer, Vec::new())).1.push(index);
            }
        }
        let mut asking: FuturesUnordered<_> =
            members.values().map(|(peer, listed)| self.fetch_from(*peer, listed)).collect();
        while asking.next().await.is_some() && self.lacks(0..self.len()) {}
        drop(asking);
        self.wanted.take().into_iter().map(|it| (it.agreed, it.spend))
    }

    fn lacks(&self, mut places: impl Iterator<Item = usize>) -> bool {
        let wanted = self.wanted.borrow();
        places.any(|index| wanted[index].spend.is_none())
    }

    /// Ends once all that `peer` listed has come, or it has failed to send something. Those are places in `wanted`.
    async fn fetch_from(&self, peer: Peer, listed: &[usize]) {
        if self.late.borrow().contains(&peer.key) {
            self.client.sleep(PATIENCE).await;
        }
        let mut refusals = 0;
        while self.lacks(listed.iter().copied()) && refusals < MAX_REFUSALS {
            let (indices, keys) = self.claim(listed);
            if keys.is_empty() {
                self.client.sleep(RETRY_PAUSE).await;
                continue;
            }
            self.late.borrow_mut().insert(peer.key);
            let reply = self.client.call(peer, Request::Spends(keys)).await;
            if reply.is_ok() {
                self.late.borrow_mut().remove(&peer.key);
            }
            for &index in &indices {
                self.wanted.borrow_mut()[index].due = Time(0);
            }
            match reply {
                Ok(Reply::Spends(spends)) if !spends.is_empty() => {
                    if !indices.into_iter().zip(spends).all(|(index, it)| self.take(index, it)) {
                        return;
                    }
                }
                Ok(Reply::Refused(Refusal::Busy)) => {
                    refusals += 1;
                    self.client.sleep(RETRY_PAUSE).await;
                }
                _ => return,
            }
        }
    }

    /// The next of the `listed` spends to ask for: their places in `wanted`, and their keys.
    fn claim(&self, listed: &[usize]) -> (Vec<usize>, Vec<OneTimeKey>) {
        let (now, mut wanted) = (self.client.now(), self.wanted.borrow_mut());
        let claim = |&index: &usize| {
            let it = Some(&mut wanted[index]).filter(|it| it.spend.is_none() && it.due <= now)?;
            it.due = now + PATIENCE;
            Some((index, it.agreed.key))
        };
        listed.iter().filter_map(claim).take(MAX_FETCHED_SPENDS).unzip()
    }

    /// Keeps `spend` if it is the one that was listed, and says whether it is.
    fn take(&self, index: usize, spend: Compact) -> bool {
        let wanted = &mut self.wanted.borrow_mut()[index];
        let is_listed =
            spend.key() == wanted.agreed.key && Scanned::digest_of(&spend) == wanted.agreed.digest;
        if is_listed {
            wanted.spend = Some(spend);
        }
        is_listed
    }
}
