//! A bid that one run signs for the next, which can send it before it has any key.
//!
//! Copies of a folder have the same one, and two leaders must never share a ballot. So it wins only where a quorum says
//! that it had a vote until this very request. An honest member says that once, and any two quorums share one.

use std::rc::Weak;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::future::{Either, select};
use futures_util::stream::{FuturesUnordered, StreamExt};
use thistle_client::{Client, Register, Task};
use thistle_crypto::{PublicKey, hash};
use thistle_protocol::pace::straggler_due;
use thistle_protocol::slot::Promise;

use crate::format::Stage;
use crate::homes::Homes;
use crate::keys::QUORUM;
use crate::log::Shared;
use crate::run::Run;
use crate::text::Text;
use crate::turns::Bid;

/// One home's `Prepare`.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Claim {
    pub home: u8,
    pub owner: PublicKey,
    pub promise: Promise,
    /// The sealed head that the answers may leave out.
    pub known: Vec<u8>,
}

/// See [`crate::Log::sign_advance`]. Whoever has it can send the lowest bid that is left, and can read and write nothing.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Advance([Claim; QUORUM]);

/// What a home held before it promised, and how long that took. `None` unless this request was its first with the ballot.
type Grant = Option<(Register, Duration)>;

/// An [`Advance`] that is on its way, for [`crate::Log::take_advance`].
pub struct SentAdvance([(Claim, Task<Grant>); QUORUM]);

impl Advance {
    pub(crate) fn sign(shared: &Shared, client: &Client) -> Option<Self> {
        let (keys, bid) = (shared.keys(), shared.advance_bid()?);
        let text = shared.cursor.borrow().guesses.text.clone();
        let head = text.head().ok().filter(|_| text != Text::default())?;
        // It hides the head's votes, and may never be followed up. Only facts can do without them.
        let needs_no_votes = head.stage == Stage::Resting || head.decided == head.tail.end();
        let homes = Homes::new(&keys, None, Some(text), Weak::new());
        // Only the answer to an abridged request tells of a vote.
        let is_of_use = needs_no_votes && keys.signer.is_some() && client.has_abridged();
        is_of_use.then(|| Self(homes.claims(client, bid)))
    }

    /// Sends it.
    pub fn send(self, client: &Client) -> SentAdvance {
        SentAdvance(self.0.map(|claim| (claim.clone(), client.spawn(ask(client.clone(), claim)))))
    }
}

async fn ask(client: Client, Claim { owner, promise, known, .. }: Claim) -> Grant {
    let started = client.now();
    let register = client.claim_register_with(owner, promise, Some(&known)).await.ok()?.ok()?;
    register.is_chosen.then(|| (register, client.now() - started))
}

impl Shared {
    /// It follows from all that the next run must find unchanged.
    fn advance_bid(&self) -> Option<Bid> {
        let cursor = self.cursor.borrow();
        let state = (self.keys().secret, cursor.folded, cursor.last_bid, cursor.moved);
        let digest = hash("thistle/log-advance", &state).0;
        Some(
            cursor.last_bid?.barely_above(u64::from_le_bytes(std::array::from_fn(|at| digest[at]))),
        )
    }
}

impl Run<'_> {
    /// The advance's bid if it has won, with what [`Homes::prepare`] gives.
    pub async fn await_advance(&self) -> Option<(Bid, (Text, bool))> {
        let (SentAdvance(claims), client) = (self.shared.advance.take()?, self.client());
        let bid = self.shared.advance_bid()?;
        let is_ours = |claim: &Claim| {
            claim.promise.ballot == bid.ballot(0) && self.homes.has(claim.home.into(), claim.owner)
        };
        let [(first, _), (second, _)] = &claims;
        if first.home == second.home || !claims.iter().all(|(it, _)| is_ours(it)) {
            return None;
        }
        let grants = claims.map(async |(claim, task)| Some((claim.home.into(), task.await?)));
        let (mut grants, started) = (FuturesUnordered::from_iter(grants), client.now());
        let first = client.timeout(self.homes.timeout(), grants.next()).await???;
        // An ordinary bid can turn to the third home.
        let late = client.sleep_until(straggler_due(started, client.now()));
        let Either::Left((second, _)) = select(grants.next(), late).await else {
            return None;
        };
        Some((bid, self.homes.adopt([first, second??]).ok()?))
    }
}
