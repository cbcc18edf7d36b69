//! Keeping a served wallet's balance down, by paying the rest to a cold one.

use std::time::Duration;

use anyhow::{Result, ensure};
use thistle_embed::Handle;
use thistle_embed::local::sweep_as;
use thistle_money::{Amount, WalletAddress};
use thistle_program::output::notice;
use thistle_wallet::{Leaving, Sweep, Wallet};
use tokio::time::sleep;

/// A look costs no message.
const LOOK_GAP: Duration = Duration::from_secs(1);
/// So a busy shop's history gets at most 1,440 sweeps a day.
const SWEEP_GAP: Duration = Duration::from_secs(60);

/// The options of `serve` for this.
#[derive(Clone, Copy, Default, clap::Args)]
pub struct Sweeping {
    /// Pay all above --sweep-above to this address, at most once a minute
    #[arg(long, value_name = "ADDRESS", requires = "sweep_above")]
    pub sweep_to: Option<WalletAddress>,
    /// What a sweep leaves, besides the money for payments and payouts that are under way
    #[arg(long, value_name = "TOKENS", requires = "sweep_to")]
    pub sweep_above: Option<Amount>,
}

impl Sweeping {
    pub(crate) fn check(self, wallet: &Wallet, network: thistle_money::NetworkId) -> Result<()> {
        let Some(to) = self.sweep_to else { return Ok(()) };
        to.keys_on(network)?;
        ensure!(
            !wallet.is_watch_only() && !wallet.is_desk(),
            "a wallet without its seed cannot sweep"
        );
        ensure!(!wallet.is_own_address(to)?, "--sweep-to is this wallet's own address");
        Ok(())
    }

    pub(crate) async fn run(self, wallet: Handle) {
        let Some((to, threshold)) = self.sweep_to.zip(self.sweep_above) else { return };
        let sweep = Sweep { leaving: Leaving::PaymentsAndPayouts, keep: threshold, gap: SWEEP_GAP };
        loop {
            sleep(LOOK_GAP).await;
            if wallet.ask(move |it| it.balance().spendable > threshold).await.unwrap_or(false) {
                match sweep_as(&wallet, to, sweep).await {
                    // Another copy was first.
                    Err(error) if error.is_conflict() => {}
                    Err(error) => {
                        notice!("A sweep has not ended as it should, and is tried again: {error}")
                    }
                    Ok(_) => {}
                }
                sleep(SWEEP_GAP).await;
            }
        }
    }
}
