//! The nodes that had the most memory, and which of the busiest wallets they served.

use std::{cmp::Reverse, collections::HashMap};

use serde::Serialize;
use thistle_fleet::LargeNode;
use thistle_money::Address;
use thistle_protocol::{Time, position_of};

use super::{game::Game, report::seconds};

const NODES_SHOWN: usize = 5;
const BUSIEST_WALLETS: usize = 100;

#[derive(Serialize)]
pub struct Large {
    at_s: f64,
    #[serde(flatten)]
    node: LargeNode,
    /// What its groups keep of the busiest wallets, by the present roster.
    keeps: Vec<Kept>,
}

#[derive(Serialize)]
struct Kept {
    what: &'static str,
    wallet: u32,
    payments: usize,
}

impl Large {
    pub fn all(game: &Game) -> Vec<Self> {
        let mut counts = HashMap::<u32, usize>::new();
        let parties =
            game.trace.payments.iter().flat_map(|it| it.to.iter().flat_map(|to| [it.from, to.0]));
        parties.for_each(|wallet| *counts.entry(wallet).or_default() += 1);
        let mut busiest = Vec::from_iter(counts);
        busiest.sort_unstable_by_key(|(wallet, count)| (Reverse(*count), *wallet));
        busiest.truncate(BUSIEST_WALLETS);
        let roster = game.fleet.roster();
        let describe = |node: LargeNode| {
            let is_kept = |address: &Address| {
                let group = roster.group(position_of(address));
                group.members().iter().any(|seat| Some(seat.position) == node.position)
            };
            let kept = busiest.iter().flat_map(|&(wallet, payments)| {
                let log = game.homes(wallet).iter().any(is_kept).then_some("log");
                let inbox = is_kept(&game.inboxes(wallet)[0]).then_some("inbox");
                log.into_iter().chain(inbox).map(move |what| Kept { what, wallet, payments })
            });
            let keeps = kept.take(NODES_SHOWN).collect();
            Self { at_s: seconds(game.start, Time(node.at_us)), keeps, node }
        };
        game.fleet.largest_nodes(NODES_SHOWN).into_iter().map(describe).collect()
    }
}
