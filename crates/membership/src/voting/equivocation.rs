//! Evicts an incarnation that has acknowledged two transactions at one address, and [bans](super::bans) its seat.

use std::time::Duration;

use thistle_crypto::PublicKey;
use thistle_protocol::pace::Retry;
use thistle_protocol::{Acknowledgement, Time};

use crate::causes::Ground;
use crate::context::Context;
use crate::message::Message;
use crate::voting::votes::Votes;

/// How many culprits are pursued at once.
const MAX_REPORTS: usize = 64;
const FIRST_RETRY: Duration = Duration::from_secs(1);
const LONGEST_RETRY: Duration = Duration::from_secs(60);

struct Report {
    pair: Box<[Acknowledgement; 2]>,
    retry: Retry,
}

/// The proofs that this node keeps showing to the culprits' juries, until they have left.
#[derive(Default)]
pub struct Reports {
    open: Vec<Report>,
}

impl Reports {
    fn pursues(&self, key: &PublicKey) -> bool {
        self.open.iter().any(|report| report.pair[0].signer == *key)
    }

    pub fn file(&mut self, context: &mut Context, pair: [Acknowledgement; 2]) {
        let [first, second] = &pair;
        let seat = context.book.roster().get(&first.signer).copied();
        if first.conflicts_with(second)
            && seat.is_some_and(|seat| seat.stage == first.stage && seat.stage.is_live())
            && !self.pursues(&first.signer)
            && self.open.len() < MAX_REPORTS
            && pair.iter().all(|acknowledgement| acknowledgement.verify(context.network))
        {
            tracing::warn!(node = %first.signer, "a member acknowledged two conflicting spends");
            if seat.is_some_and(|seat| context.book.is_near(seat.position)) {
                context.bans.begin(context.now, first.signer, first.stage);
            }
            let mut retry = Retry::new(context.now, FIRST_RETRY, LONGEST_RETRY);
            retry.due = context.now;
            self.open.push(Report { pair: Box::new(pair), retry });
        }
    }

    pub fn advance(&mut self, context: &mut Context, votes: &mut Votes) {
        self.open.retain_mut(|Report { pair, retry }| {
            let held = context.book.get(&pair[0].signer);
            let Some(fact) = held.filter(|fact| fact.seat.stage == pair[0].stage) else {
                return false;
            };
            if retry.fires(context.now) {
                let jury = context.book.jury(fact.position());
                context.send_seats(&jury, &Message::Equivocation(pair.clone()));
                votes.endorse_if_spared(context, fact.left(), Ground::Equivocation);
            }
            true
        });
    }

    pub fn next_deadline(&self) -> Option<Time> {
        self.open.iter().map(|report| report.retry.due).min()
    }
}
