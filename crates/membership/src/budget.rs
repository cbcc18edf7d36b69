//! Limits the work that others can cause.
//!
//! Each sender has a debt that every message adds to, and that time pays off.

use std::collections::BTreeMap;
use std::time::Duration;

use thistle_crypto::PublicKey;
use thistle_protocol::{Time, reach};

use crate::debt::Debt;
use crate::message::{Extent, Message, Need, STEP_BITS};
use crate::spreading::gossip::FEW_FACTS;

/// A sender whose debt would take longer than this to pay off is ignored.
const MAX_DEBT: Duration = Duration::from_secs(1);
/// One sender gets a tenth of a core, which lets a newcomer fetch 40,000 facts in one go.
const PEER_DIVISOR: u32 = 10;
/// Keys are free, so all nodes without a live seat also share a third of a core.
const OUTSIDER_DIVISOR: u32 = 3;

#[derive(Default)]
pub struct Budget {
    debts: BTreeMap<PublicKey, Debt>,
    outsiders: Debt,
    next_sweep: Time,
}

/// Rough microseconds of CPU.
fn cost_us(message: &Message) -> u32 {
    match message {
        Message::Petition { admission: Some(_), .. } => 2_000,
        Message::AskDue { .. } => 100,
        Message::Due { .. } | Message::Sighted(_) | Message::Withdrawn(..) => 500,
        Message::Fetch { extent: Extent::Whole, .. } => 300,
        Message::Seek(positions) => 20 + 5 * positions.len() as u32,
        Message::Listed { facts, .. } | Message::Found(facts) => 50 + facts.len() as u32,
        Message::Fetch { .. } | Message::WereGrouped { .. } | Message::Grouped { .. } => 150,
        Message::Compare { need: Need::Bulk, .. } | Message::Parts { .. } => 150,
        Message::Compare { prefix, .. } if prefix.depth() <= STEP_BITS => 150,
        Message::Bulletin { facts, .. } => 20 + 20 * facts.len() as u32,
        Message::Batch { words, .. } => 20 + 10 * words.len() as u32,
        Message::News { certificate, .. } if !certificate.is_empty() => 300,
        Message::News { .. } | Message::Equivocation(_) | Message::Vouch { .. } => 100,
        Message::Facts(facts) | Message::Ask { facts, .. } => 20 + facts.len() as u32,
        Message::AskMembers(questions) => 20 + 10 * questions.len() as u32,
        Message::Members(answers) => 20 + 5 * answers.len() as u32,
        Message::Prove(facts) => 50 + 30 * facts.len().min(FEW_FACTS) as u32,
        _ => 20,
    }
}

impl Budget {
    /// Whether `message` may be handled. If so, it is charged to its sender.
    pub fn admits(&mut self, now: Time, key: PublicKey, is_live: bool, message: &Message) -> bool {
        self.charge(now, key, is_live, cost_us(message))
    }

    /// The same for an aside. One that makes this node send elsewhere is dear, to bound that traffic.
    pub fn admits_aside(
        &mut self,
        now: Time,
        key: PublicKey,
        is_live: bool,
        message: &reach::Message,
    ) -> bool {
        let is_relayed = match message {
            reach::Message::Ask { .. } | reach::Message::Occupied { .. } => true,
            reach::Message::Knock { reason, .. } => matches!(reason, reach::Reason::Check { .. }),
            reach::Message::Seen { .. } | reach::Message::Taken { .. } => false,
        };
        self.charge(now, key, is_live, if is_relayed { 500 } else { 20 })
    }

    fn charge(&mut self, now: Time, key: PublicKey, is_live: bool, cost_us: u32) -> bool {
        if now >= self.next_sweep {
            self.debts.retain(|_, debt| !debt.left(now).is_zero());
            self.next_sweep = now + MAX_DEBT;
        }
        if !is_live && self.outsiders.left(now) > MAX_DEBT {
            return false;
        }
        let debt = self.debts.entry(key).or_default();
        if debt.left(now) > MAX_DEBT {
            return false;
        }
        let cost = Duration::from_micros(cost_us.into());
        debt.add(now, cost * PEER_DIVISOR);
        if !is_live {
            self.outsiders.add(now, cost * OUTSIDER_DIVISOR);
        }
        true
    }
}
