//! The step from saved to committed, which is what a child needs.
//!
//! Members normally take it by voting again. Once a parent has burnt they cannot, and a spend that
//! few have marked stays so, unless its certificate reaches the others.

use std::time::Duration;

use thistle_money::{OneTimeKey, TxId};
use thistle_protocol::{Certificate, Reply, Request, SpendState};

use crate::exchange::{Answer, Exchange};
use crate::tally::{Refusals, Tally, commonest};
use crate::{Client, Error};

/// The most certificates that a host goes on delivering. A further one is dropped.
const MAX_LATE_COMMITS: u32 = 256;
/// As long as the network may take to repair a group.
const LATE_COMMIT_PATIENCE: Duration = Duration::from_secs(600);

impl Client {
    /// The transaction whose spend a majority of one group now calls saved, if there is one. A valid
    /// reading shows less: it may rest on one honest mark. The only error is [`Error::Unavailable`].
    pub async fn committed(&self, key: OneTimeKey) -> Result<Option<TxId>, Error> {
        let request = Request::Check { address: key.address(), wait: false };
        let mut exchange = Exchange::start(self, request).await?;
        let (quorum, mut marks) = (self.quorum(), Tally::new());
        loop {
            if let Some(Answer { from, group, reply: Reply::State(state) }) =
                exchange.next().await.map_err(|_| Error::Unavailable)?
            {
                let mark = if let SpendState::Saved(tx) = state { Some(tx) } else { None };
                marks.insert(from.key, group, mark);
            }
            let (tx, count) = commonest(marks.of(exchange.group()).flatten()).unzip();
            let count = count.unwrap_or(0);
            if count >= quorum.majority() {
                return Ok(tx.copied());
            } else if marks.count(exchange.group()) - count >= quorum.witnesses() {
                return Ok(None);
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
