//! The calls that move no money.

use std::pin::pin;
use std::time::Duration;

use anyhow::anyhow;
use futures_util::future::{Either, select};
use thistle_client::Client;
use thistle_crypto::PublicKey;
use thistle_money::{OneTimeKey, WalletAddress};
use thistle_wallet::{
    Balance, Entry, Finality, OpenOrder, SyncReport, Wallet, WalletError, finality,
};

use crate::{Error, Handle, Reply};

/// How long a balance waits to be confirmed, before it says that it is not.
const BALANCE_PATIENCE: Duration = Duration::from_secs(2);
/// How often a long sync asks whether the network is still there.
const PROBE_GAP: Duration = Duration::from_secs(1);
const MAX_LABEL_BYTES: usize = 128;
const FOREIGN_ADDRESS: &str = "the log gives this label an address that is not this wallet's, so \
    somebody has stolen its desk key; move its money with `rescue --stolen-desk`";

impl Handle {
    /// The balance. It is [`complete`](Balance::complete) if the network confirms it within 2 seconds, or up to 8 on a slow link.
    /// Above 256 coins it [says when](Balance::coins_checked_unix_ms) they were last asked after.
    pub fn balance(&self) -> Reply<Balance> {
        let patience = self.brief_patience();
        self.call(async move |wallet, _| {
            let balance = wallet.recent_balance(patience).await;
            Ok(wallet.durable().await.map(|()| balance)?)
        })
    }

    /// The same, after asking now whether other software has spent any coin. It takes up to 4 times the handle's
    /// patience while answers keep coming.
    pub fn checked_balance(&self) -> Reply<Balance> {
        let patience = self.patience;
        self.call(async move |wallet, _| {
            let balance = wallet.checked_balance(patience).await;
            Ok(wallet.durable().await.map(|()| balance)?)
        })
    }

    pub(crate) fn brief_patience(&self) -> Duration {
        self.patience.min(BALANCE_PATIENCE)
    }

    /// Catches up with the network now. An open wallet does so by itself; this waits for it.
    ///
    /// It takes as long as the history needs, unless the network is silent for the handle's patience.
    pub fn sync(&self) -> Reply<SyncReport> {
        let patience = self.patience;
        self.call(async move |wallet, client| sync(&wallet, &client, patience).await)
    }

    /// A new address, which nobody can link to the wallet's others. A wallet has at most 1,000.
    pub fn fresh_address(&self) -> Reply<WalletAddress> {
        let patience = self.patience;
        self.call(async move |wallet, client| {
            Ok(client
                .timeout(patience, wallet.fresh_address())
                .await
                .ok_or(Error::Unavailable)??)
        })
    }

    /// The [fresh address](Self::fresh_address) that has this `label`, of 1 to 128 bytes. The first call
    /// makes it, and each later one gives the same, at any copy of the wallet that has the seed.
    pub fn address_for(&self, label: &str) -> Reply<WalletAddress> {
        if !(1..=MAX_LABEL_BYTES).contains(&label.len()) {
            return Reply::new(async {
                Err(anyhow!("a label is 1 to {MAX_LABEL_BYTES} bytes").into())
            });
        }
        let (name, patience) = (format!("address:{label}"), self.patience);
        let turns = self.turns.clone();
        self.call(async move |wallet, client| {
            let agreed = async {
                if wallet.attachment(&name)?.is_none() {
                    // Repeats that overlap would each use up an address.
                    let _turn = turns.take(name.clone()).await;
                    attach_address(&wallet, &name).await?;
                }
                let value = wallet.attachment(&name)?.ok_or(WalletError::Unavailable)?.value;
                borsh::from_slice(&value).map_err(|_| WalletError::NewerFormat)
            };
            let address = client.timeout(patience, agreed).await.ok_or(Error::Unavailable)??;
            if wallet.takes_desks()? && !wallet.is_own_address(address)? {
                return Err(anyhow!(FOREIGN_ADDRESS).into());
            }
            Ok(address)
        })
    }

    /// Up to `limit` payments, in and out, whose [numbers](Entry::sequence) come after `after`.
    pub fn history(&self, after: u64, limit: usize) -> Reply<Vec<Entry>> {
        self.call(async move |wallet, _| Ok(wallet.history(after, limit)?))
    }

    /// The payments that this copy has under way, and what each waits for.
    pub fn orders(&self) -> Reply<Vec<OpenOrder>> {
        self.call(async |wallet, _| Ok(wallet.orders()?))
    }
}

/// Reads on in the log, whatever else the wallet may lack.
pub(crate) async fn read_log(wallet: &Wallet) -> Result<(), WalletError> {
    match wallet.read_archive().await {
        Err(WalletError::UnreadPages | WalletError::Undecided) => Ok(()),
        read => read,
    }
}

/// The first value in the log is the name's for good, whichever copy offered it.
async fn attach_address(wallet: &Wallet, name: &str) -> Result<(), WalletError> {
    read_log(wallet).await?;
    if wallet.attachment(name)?.is_some() {
        return Ok(());
    }
    let address = borsh::to_vec(&wallet.fresh_address().await?).expect("memory takes it");
    wallet.attach(name.to_owned(), address)?;
    wallet.await_archived(name).await
}

pub(crate) async fn sync(
    wallet: &Wallet,
    client: &Client,
    patience: Duration,
) -> Result<SyncReport, Error> {
    unless_silent(wallet.sync(), client, patience).await
}

/// Waits for a sync, for as long as the network answers something within `patience`.
pub(crate) async fn unless_silent(
    sync: impl Future<Output = Result<SyncReport, thistle_wallet::WalletError>>,
    client: &Client,
    patience: Duration,
) -> Result<SyncReport, Error> {
    let answer = async || {
        let anywhere = || OneTimeKey(PublicKey(client.random_bytes()));
        while finality(client, anywhere()).await == Finality::Unknown {
            client.sleep(PROBE_GAP).await;
        }
    };
    let silence = async {
        client.sleep(PROBE_GAP).await;
        while client.timeout(patience, answer()).await.is_some() {
            client.sleep(PROBE_GAP).await;
        }
    };
    match select(pin!(sync), pin!(silence)).await {
        Either::Left((report, _)) => Ok(report?),
        Either::Right(_) => Err(Error::Unavailable),
    }
}
