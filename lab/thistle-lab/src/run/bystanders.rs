//! What a flood did to honest payments, by how near to the flooded cell they came.

use std::{collections::HashMap, ops::Range, time::Duration};

use serde::Serialize;
use thistle_crypto::PublicKey;
use thistle_fleet::Percentiles;
use thistle_lab::trace::FloodKind;
use thistle_money::Address;
use thistle_overlay::{Group, Roster};
use thistle_protocol::position_of;

use super::{flood::AIM, game::Game, score::Score};

/// Payments that fall due this soon after a flood show whether the network has recovered.
const AFTERMATH: Duration = Duration::from_secs(1);

/// The parents of each key that was written.
pub type Parents = HashMap<PublicKey, Vec<PublicKey>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Nearness {
    Elsewhere,
    SharesANode,
    Aimed,
}

impl Nearness {
    fn of(group: &Group, flooded: &Group) -> Self {
        match group.count(|key| flooded.contains(key)) {
            0 => Self::Elsewhere,
            shared if shared < flooded.members().len() => Self::SharesANode,
            _ => Self::Aimed,
        }
    }
}

#[derive(Serialize)]
struct Waits {
    payments: usize,
    #[serde(flatten)]
    final_ms: Option<Percentiles>,
}

/// One flood's part of the report.
#[derive(Serialize)]
pub struct Harm {
    kind: FloodKind,
    at_s: f64,
    aimed: Waits,
    sharing_a_node: Waits,
    elsewhere: Waits,
    just_after: Waits,
    recovery_ms: f64,
}

/// The floods of a run, and the payments that none of them met.
#[derive(Serialize)]
pub struct Floods {
    final_ms_between_floods: Waits,
    floods: Vec<Harm>,
}

impl Floods {
    /// `None` if the trace has no flood.
    pub fn of(game: &Game, score: &Score, final_wait: impl Fn(usize) -> Duration) -> Option<Self> {
        let (trace, roster, parents) = (&game.trace, game.fleet.roster(), game.saved.parents());
        let due_in = |span: &Range<Duration>| {
            let offered = &trace.payments[..score.payments.len()];
            let first = |at| offered.partition_point(|payment| payment.at < at);
            first(span.start)..first(span.end)
        };
        let waits = |indices: &mut dyn Iterator<Item = usize>| {
            let waits: Vec<_> = indices.map(&final_wait).collect();
            Waits { payments: waits.len(), final_ms: Percentiles::of(waits) }
        };
        let nearness = |index: usize| {
            let inboxes = trace.payments[index].to.iter().map(|to| game.address(to.0).inbox_key());
            let coins = score.payments[index].coins.iter().map(|key| key.0);
            nearest(&roster, inboxes.chain(ancestors(coins.collect(), &parents)))
        };
        let harms = trace.floods.iter().map(|flood| {
            let end = flood.at + flood.length;
            let during = due_in(&(flood.at..end));
            let near = |wanted| waits(&mut during.clone().filter(|it| nearness(*it) == wanted));
            let final_at = |index: usize| trace.payments[index].at + final_wait(index);
            let last = during.clone().map(final_at).max().unwrap_or(end);
            Harm {
                kind: flood.kind,
                at_s: flood.at.as_secs_f64(),
                aimed: near(Nearness::Aimed),
                sharing_a_node: near(Nearness::SharesANode),
                elsewhere: near(Nearness::Elsewhere),
                just_after: waits(&mut due_in(&(end..end + AFTERMATH))),
                recovery_ms: last.saturating_sub(end).as_micros() as f64 / 1000.0,
            }
        });
        let is_calm = |index: &usize| {
            let at = trace.payments[*index].at;
            trace.floods.iter().all(|it| !(it.at..it.at + it.length + AFTERMATH).contains(&at))
        };
        (!trace.floods.is_empty()).then(|| Self {
            final_ms_between_floods: waits(&mut (0..score.payments.len()).filter(is_calm)),
            floods: harms.collect(),
        })
    }
}

/// A payment waits for the groups of the payer's inputs and of their parents.
pub fn ancestors(coins: Vec<PublicKey>, parents: &Parents) -> Vec<PublicKey> {
    let above = |keys: &[PublicKey]| -> Vec<PublicKey> {
        keys.iter().filter_map(|key| parents.get(key)).flatten().copied().collect()
    };
    let inputs = above(&coins);
    [above(&inputs), inputs].concat()
}

fn nearest(roster: &Roster, keys: impl Iterator<Item = PublicKey>) -> Nearness {
    let flooded = roster.group(AIM);
    keys.map(|key| Nearness::of(&roster.group(position_of(&Address::of(&key))), &flooded))
        .max()
        .unwrap_or(Nearness::Elsewhere)
}
