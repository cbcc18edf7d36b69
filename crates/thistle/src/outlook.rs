//! What a ticket price means: how long the supply lasts, and what a captured group costs.

use anyhow::Result;
use clap::value_parser;
use serde::Serialize;
use thistle_capture::Model;
use thistle_money::Amount;

use crate::genesis::Terms;

/// The network that the founders expect. It is used only for the figures, and is not stored.
#[derive(clap::Args)]
pub struct Plan {
    /// How many nodes you expect; only for the figures that are shown
    #[arg(long, value_name = "N", default_value_t = 40_000, value_parser = value_parser!(u32).range(1..=200_000))]
    expect_nodes: u32,
    /// How many in 100 you expect to be replaced each hour; only for the figures
    #[arg(long, value_name = "PERCENT", default_value_t = 3.0, value_parser = percent)]
    expect_churn: f64,
    /// How many in 100 of the nodes that go you expect to abandon their seat, so that their
    /// successor buys a ticket; only for the figures
    #[arg(long, value_name = "PERCENT", default_value_t = 1.0, value_parser = percent)]
    expect_abandoned: f64,
}

/// The figures for one size of network.
#[derive(Serialize)]
pub struct Outlook {
    nodes: usize,
    /// Until the tickets that replace abandoned seats have destroyed the whole supply.
    supply_lasts_days: f64,
    /// The same, if no seat is ever used again.
    supply_lasts_days_at_worst: f64,
    /// For an even chance of `f+1` seats in some group.
    capture_tickets: usize,
    capture_cost: Amount,
}

fn percent(text: &str) -> Result<f64> {
    let percent = text.parse()?;
    anyhow::ensure!((0.001..=100.0).contains(&percent), "it must be from 0.001 to 100");
    Ok(percent)
}

impl Plan {
    /// The figures for the founders alone, and for the expected network if that is larger.
    pub fn outlooks(&self, terms: &Terms, founders: usize) -> Result<Vec<Outlook>> {
        let (quorum, price) = (terms.check()?, terms.ticket_price.0);
        let churn_per_hour = self.expect_churn / 100.0;
        let outlook = |nodes: usize| {
            let model =
                Model { nodes, churn_per_hour, days: Model::DAYS, forced_out: Model::FORCED_OUT };
            let capture_tickets = model.medians(&[quorum], Model::TRIALS)[0].both;
            let left = (terms.supply.0 / price).saturating_sub((nodes - founders) as u64);
            let at_worst = left as f64 / (nodes as f64 * churn_per_hour * 24.0);
            Outlook {
                nodes,
                supply_lasts_days: at_worst * 100.0 / self.expect_abandoned,
                supply_lasts_days_at_worst: at_worst,
                capture_tickets,
                capture_cost: Amount(price.saturating_mul(capture_tickets as u64)),
            }
        };
        let expected = Some(self.expect_nodes as usize).filter(|&nodes| nodes > founders);
        Ok([founders].into_iter().chain(expected).map(outlook).collect())
    }
}

fn span(days: f64) -> String {
    match days {
        ..3.0 => format!("{:.1} hours", days * 24.0),
        ..730.0 => format!("{days:.0} days"),
        _ => format!("{:.0} years", days / 365.0),
    }
}

/// The figures, in words.
pub fn describe(terms: &Terms, plan: &Plan, outlooks: &[Outlook]) -> String {
    let line = |outlook: &Outlook| {
        let Outlook { nodes, capture_tickets, capture_cost, .. } = outlook;
        let lasts = match (outlook.supply_lasts_days, outlook.supply_lasts_days_at_worst) {
            (0.0, _) => "cannot pay for that many seats".to_owned(),
            (days, worst) => format!("lasts {} ({} if all do)", span(days), span(worst)),
        };
        format!(
            "  With {nodes} nodes, the supply {lasts}, and about {capture_tickets} tickets \
             ({capture_cost} tokens) capture a group.\n"
        )
    };
    format!(
        "Each new seat destroys a ticket of {} tokens, out of {}. An operator that keeps its keyring uses a seat again for free.\n\
         If {}% of nodes are replaced each hour, and {}% of those abandon their seat:\n\
         {}\
         A captured group can invent money. Its attacker is taken to wait a year, and to force {} nodes out.\n\
         A lower --ticket-price makes the supply last, and capture cheaper. A higher --faults makes capture dearer.\n\
         Neither can be changed once the network is published.",
        terms.ticket_price,
        terms.supply,
        plan.expect_churn,
        plan.expect_abandoned,
        outlooks.iter().map(line).collect::<String>(),
        Model::FORCED_OUT,
    )
}
