//! The lab's wallet that funds the real ones, so that their coins have parents.

use anyhow::{Context, Result};
use thistle_client::Host;
use thistle_fleet::{Fleet, Side};
use thistle_money::{Amount, Output, Source, WalletAddress, WalletKeys};
use thistle_runtime::Driver;
use thistle_store::MemoryStore;
use thistle_wallet::{Config, Payee, Payment, Recipient, Seed, Wallet};

use super::PATIENCE;

const FUNDS: Amount = Amount(1_000_000 * Amount::TOKEN.0);

pub struct Bank {
    wallet: Wallet,
    driver: Driver,
    host: Host,
}

/// The output that genesis must have at `index`, to fund the real wallets.
pub fn genesis_output(index: u32) -> Output {
    WalletKeys::from_seed(&seed().0).view().own_output(Source::Genesis, index, FUNDS)
}

impl Bank {
    pub fn open(fleet: &Fleet, index: u32) -> Result<Self> {
        let (driver, host) = fleet.connect(Side::Main)?;
        let store = Box::new(MemoryStore::new());
        let wallet = Wallet::open(host.client(), store, &seed(), Config::default())?;
        let coin = fleet.genesis().output(index);
        let coin = coin.and_then(|(input, origin)| wallet.view_keys().own_coin(input, origin));
        wallet.import_coin(coin.context("genesis does not fund the real wallets")?)?;
        Ok(Self { wallet, driver, host })
    }

    /// Returns once the notes are in the inboxes.
    pub fn pay(&mut self, addresses: &[WalletAddress], amount: Amount) -> Result<()> {
        let recipient = |it: &WalletAddress| Recipient {
            payee: Payee::Address(*it),
            amount,
            memo: String::new(),
        };
        let payment = Payment { id: None, recipients: addresses.iter().map(recipient).collect() };
        let (client, wallet) = (self.host.client(), &self.wallet);
        let work = async {
            wallet.send(payment).await?;
            while !wallet.sync().await.is_ok_and(|report| report.unfinished == 0) {
                client.backoff().wait().await;
            }
            Ok(())
        };
        let done = self.driver.block_on(&mut self.host, client.timeout(PATIENCE, work))?;
        done.context("the real wallets could not be funded in time")?
    }
}

fn seed() -> Seed {
    Seed::generate([0xba; 32])
}
