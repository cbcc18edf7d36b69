//! The puzzles that notes and slots pay, and how much a client lets members ask of it.

use std::collections::HashMap;
use std::time::Duration;

use thistle_crypto::{Hash, PublicKey, puzzle};
use thistle_money::Address;
use thistle_protocol::{Refusal, Reply, Request, Time};

use crate::exchange::{Answer, Exchange};
use crate::{Client, Error, yield_now};

/// The most that one request pays, in expected hashes: some seconds of one core. Above it the
/// client waits for the price to fall.
const MAX_WORK: u64 = 1 << 25;

/// Hashes between two chances for other tasks to run.
const HASHES_PER_STEP: u64 = 4096;

/// What a price that only liars may be asking is allowed to cost, for each millisecond that the
/// request has waited: a few percent of that time.
const DOUBTFUL_WORK_PER_MS: u64 = 256;

/// How long a price is offered unasked, and for how many addresses.
const PRICE_MEMORY: Duration = Duration::from_secs(5);
const REMEMBERED_PRICES: usize = 1024;

/// Recent prices, so that paying a busy shop does not take two round trips each time.
#[derive(Default)]
pub(crate) struct Prices(HashMap<Address, (Time, u64)>);

impl Prices {
    fn recall(&self, now: Time, address: &Address) -> u64 {
        self.0
            .get(address)
            .filter(|(asked_at, _)| now - *asked_at < PRICE_MEMORY)
            .map_or(0, |(_, work)| *work)
    }

    fn remember(&mut self, now: Time, address: Address, work: u64) {
        if self.0.len() == REMEMBERED_PRICES {
            self.0.clear();
        }
        self.0.insert(address, (now, work));
    }
}

/// An exchange whose request carries a puzzle's solution, and is paid for again when prices rise.
pub(crate) struct Tolled<F> {
    pub exchange: Exchange,
    address: Address,
    subject: Hash,
    request: F,
    nonce: u64,
    paid: u64,
    started_at: Time,
    demands: Vec<(PublicKey, u64)>,
}

impl<F: Fn(u64) -> Request> Tolled<F> {
    pub async fn start(
        client: &Client,
        address: Address,
        subject: Hash,
        work: u64,
        request: F,
    ) -> Result<Self, Error> {
        let paid = work.max(client.shared.prices.borrow().recall(client.now(), &address));
        let nonce = solve(client, subject, 0, paid).await;
        let exchange = Exchange::start(client, request(nonce)).await?;
        Ok(Self {
            exchange,
            address,
            subject,
            request,
            nonce,
            paid,
            started_at: client.now(),
            demands: Vec::new(),
        })
    }

    /// The solution that is being sent.
    pub fn nonce(&self) -> u64 {
        self.nonce
    }

    /// As [`Exchange::next`].
    pub async fn next(&mut self) -> Result<Option<Answer>, Error> {
        let answer = self.exchange.next().await?;
        if let Some(Answer { from, reply, .. }) = &answer {
            self.demands.retain(|(member, _)| *member != from.key);
            if let Reply::Refused(Refusal::Toll { work }) = *reply {
                self.demands.push((from.key, work));
            }
        }
        if let Some(work) = self.price() {
            self.nonce = solve(self.exchange.client(), self.subject, self.nonce, work).await;
            self.paid = work;
            self.exchange.amend((self.request)(self.nonce));
        }
        Ok(answer)
    }

    /// The highest demand that is above what was paid and either honest or cheap.
    fn price(&mut self) -> Option<u64> {
        let (client, group) = (self.exchange.client(), self.exchange.group());
        self.demands.retain(|(member, work)| {
            (self.paid + 1..=MAX_WORK).contains(work) && group.contains(member)
        });
        self.demands.sort_unstable_by_key(|(_, work)| std::cmp::Reverse(*work));
        let vouched = self.demands.get(client.quorum().faults()).map(|(_, work)| *work);
        if let Some(work) = vouched {
            client.shared.prices.borrow_mut().remember(client.now(), self.address, work);
        }
        let waited_ms = (client.now() - self.started_at).as_millis() as u64;
        let cheap = self
            .demands
            .iter()
            .map(|(_, work)| *work)
            .find(|work| *work <= waited_ms * DOUBTFUL_WORK_PER_MS);
        // Paying at the first demand would resend to members whose answers are on their way.
        let all_else_spoke =
            self.exchange.answered() + self.demands.len() >= client.quorum().majority();
        let is_short = self.exchange.answered() < client.quorum().majority();
        vouched.max(cheap.filter(|_| all_else_spoke && is_short))
    }
}

/// The first nonce from `nonce` on that meets `work`.
pub(crate) async fn solve(client: &Client, subject: Hash, mut nonce: u64, work: u64) -> u64 {
    loop {
        let mut nonces = nonce..nonce + HASHES_PER_STEP;
        let search = move || nonces.find(|nonce| puzzle::meets(&subject, *nonce, work));
        if let Some(found) = client.compute(search).await {
            return found;
        }
        nonce += HASHES_PER_STEP;
        yield_now().await;
    }
}
