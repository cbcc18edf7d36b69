//! The step from saved to committed, which is what a child needs.
//!
//! Members normally take it by voting again. Once a parent has burnt they cannot, and a spend that
//! few have marked stays so, unless its certificate reaches the others.

use std::time::Duration;

use thistle_money::{OneTimeKey, TxId};
use thistle_protocol::{Certificate, Reply, Request, SpendState};

use crate::exchange::{Answer, Exchange};
use crate::tally::{Refusals, Tally};
use crate::{Client, Error};

/// The most certificates that a host goes on delivering. A further one is dropped.
const MAX_LATE_COMMITS: u32 = 256;
/// As long as the network may take to repair a group.
const LATE_COMMIT_PATIENCE: Duration = Duration::from_secs(600);

impl Client {
    /// Whether a majority now calls the spend of `tx` saved. A valid reading shows less: it may
    /// rest on one honest mark. The only error is [`Error::Unavailable`].
    pub async fn is_committed(&self, key: OneTimeKey, tx: TxId) -> Result<bool, Error> {
        let request = Request::Check { address: key.address(), wait: false };
        let mut exchange = Exchange::start(self, request).await?;
        let (quorum, mut marks, mut denials) = (self.quorum(), Tally::new(), Tally::new());
        loop {
            if let Some(Answer { from, group, reply: Reply::State(state) }) =
                exchange.next().await.map_err(|_| Error::Unavailable)?
            {
                let tally = if state == SpendState::Saved(tx) { &mut marks } else { &mut denials };
                tally.insert(from.key, group, ());
            }
            if marks.count(exchange.group()) >= quorum.majority() {
                return Ok(true);
            } else if denials.count(exchange.group()) >= quorum.witnesses() {
                return Ok(false);
            }
        }
    }

    /// Goes on delivering the certificate of a write that was given up.
    pub(crate) fn commit_later(&self, certificate: Certificate) {
        if self.shared.late_commits.get() == MAX_LATE_COMMITS {
            return;
        }
        self.shared.late_commits.update(|count| count + 1);
        let client = self.with_patience(LATE_COMMIT_PATIENCE);
        self.spawn(async move {
            // Nobody waits for this. The writer learns the outcome from its next read or write.
            _ = client.commit(certificate).await;
            client.shared.late_commits.update(|count| count - 1);
        });
    }

    async fn commit(&self, certificate: Certificate) -> Result<(), Error> {
        let mut exchange = Exchange::start(self, Request::Commit(Box::new(certificate))).await?;
        let (mut refusals, mut takers) = (Refusals::new(), Tally::new());
        while takers.count(exchange.group()) < self.quorum().majority() {
            let answer = exchange.next().await?;
            refusals.check(&exchange, answer.as_ref())?;
            if let Some(Answer { from, group, reply: Reply::Confirmed(_) | Reply::Burnt(_) }) =
                answer
            {
                takers.insert(from.key, group, ());
            }
        }
        Ok(())
    }
}
