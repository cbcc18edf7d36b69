//! A double spend, put together by hand because no wallet will sign one.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join;
use thistle_client::{Client, Reading};
use thistle_crypto::{Hash, SecretKey};
use thistle_money::{Amount, Coin, OneTimeKey, Paid, Spend, WalletAddress, WalletKeys};
use thistle_runtime::random_seed;
use thistle_wallet::{Payee, Payment, Recipient};
use thistle_wallet_cli::Session;

/// Pays `amount` from the wallet at `funder` to a bare key, and signs that coin to both `victims`.
/// Fails unless the key ends up burnt.
pub fn stage(funder: &Path, amount: Amount, victims: [WalletAddress; 2]) -> Result<()> {
    let mut session = Session::open(funder)?;
    let (wallet, client) = (session.wallet.clone(), session.client());
    session.block_on(async move {
        let secret = SecretKey::from_seed(&random_seed()?);
        let key = OneTimeKey(secret.public());
        let recipient = Recipient { payee: Payee::Key(key), amount, memo: String::new() };
        let receipt = wallet.send(Payment { id: None, recipients: vec![recipient] }).await?;
        wallet.flush()?;
        let (input, origin) = (receipt.outputs[0], receipt.origins[0].clone());
        let coin = Coin { input, origin, address_number: 0, tweak: Hash::default() };

        let first = promise(&client, &secret, &coin, victims[0]).await?;
        let second = promise(&client, &secret, &coin, victims[1]).await?;
        let (first, second) = join(client.write(&first), client.write(&second)).await;
        ensure!(first.is_err() || second.is_err(), "both halves of a double spend were saved");
        let reading = client.read(key).await?;
        ensure!(matches!(reading, Reading::Burnt { .. }), "a key that signed twice is not burnt");
        Ok(())
    })?
}

/// Leaves a note for `victim` about `coin`, and returns the spend that would make it true.
async fn promise(
    client: &Client,
    secret: &SecretKey,
    coin: &Coin,
    victim: WalletAddress,
) -> Result<Spend> {
    let (network, entropy) = (client.network().id(), Hash(random_seed()?));
    let payees = [thistle_money::Payee::Wallet {
        address: victim,
        amount: coin.input.amount,
        memo: "from Mallory".into(),
    }];
    // There is no change, so it does not matter whose keys build the payment.
    let builder = WalletKeys::from_seed(&random_seed()?);
    let payment = builder.view().pay(network, std::slice::from_ref(coin), &payees, &entropy)?;
    let Some(Paid::Wallet { note, .. }) = payment.paid.first() else {
        bail!("a payment to a wallet has no note");
    };
    client.post(thistle_client::Inbox::of(&victim), note).await?;
    payment.assembled.spend(secret, coin.origin.clone()).context("cannot sign")
}
