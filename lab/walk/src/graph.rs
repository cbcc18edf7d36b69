//! Writes the histories that are walked. Every spend goes through the nodes' own checks.

use std::sync::{
    Arc,
    atomic::{AtomicI64, Ordering},
};

use anyhow::Result;
use futures_util::future::try_join_all;
use thistle_client::Client;
use thistle_crypto::Hash;
use thistle_money::{
    Amount, Coin, GenesisTree, NetworkId, Paid, Payee, Spend, Trail, ViewKeys, WalletKeys,
};

/// The value of each genesis coin.
pub const COIN: Amount = Amount(1 << 40);
/// Cold checks at each depth.
pub const SAMPLE_COINS: usize = 200;

/// Unspent outputs of the chain's transaction at `depth`.
pub struct Sample {
    pub depth: u32,
    pub coins: Vec<Coin>,
}

/// Owns all the money.
#[derive(Clone)]
pub struct Owner(WalletKeys);

impl Owner {
    pub fn new() -> Owner {
        Owner(WalletKeys::from_seed(b"thistle-lab walk"))
    }

    pub fn view(&self) -> &ViewKeys {
        self.0.view()
    }

    pub fn genesis_coins(&self, genesis: &GenesisTree) -> Vec<Coin> {
        (0..)
            .map_while(|index| genesis.output(index))
            .filter_map(|(input, origin)| self.view().own_coin(input, origin))
            .collect()
    }

    /// A spend of `coin` to this owner.
    pub fn spend(&self, network: NetworkId, coin: &Coin) -> Result<Spend> {
        let payees = [Payee::Own(coin.input.amount)];
        let payment =
            self.view().pay(network, std::slice::from_ref(coin), &payees, &Hash::default())?;
        Ok(self.0.sign(&payment.assembled, coin)?)
    }

    /// Pays `coins` to one large coin, which comes first, and `crumbs` small ones.
    async fn pay(&self, client: &Client, coins: &[Coin], crumbs: usize) -> Result<Vec<Coin>> {
        let total: u64 = coins.iter().map(|coin| coin.input.amount.0).sum();
        let mut payees = vec![Payee::Own(Amount(total - crumbs as u64))];
        payees.resize(1 + crumbs, Payee::Own(Amount(1)));
        let payment =
            self.view().pay(client.network().id(), coins, &payees, &Hash(client.random_bytes()))?;
        let spends: Vec<Spend> = coins
            .iter()
            .map(|coin| self.0.sign(&payment.assembled, coin))
            .collect::<Result<_, _>>()?;
        try_join_all(spends.iter().map(|spend| client.write_and_settle(spend))).await?;
        Ok(payment
            .paid
            .into_iter()
            .filter_map(|paid| if let Paid::Own(coin) = paid { Some(coin) } else { None })
            .collect())
    }

    /// Writes a chain, and returns its tip with samples from its first link, a tenth of the way, and its last.
    pub async fn chain(
        &self,
        client: &Client,
        mut tip: Coin,
        length: u32,
        has_shortcuts: bool,
    ) -> Result<(Coin, Vec<Sample>)> {
        let mut samples = Vec::new();
        for depth in 1..=length {
            if !has_shortcuts {
                tip.origin.trail = Trail::default();
            }
            let is_sampled = [1, length / 10, length].contains(&depth);
            let mut coins =
                self.pay(client, &[tip], if is_sampled { SAMPLE_COINS } else { 0 }).await?;
            tip = coins.remove(0);
            samples.extend(is_sampled.then_some(Sample { depth, coins }));
        }
        Ok((tip, samples))
    }

    /// Goes on as wallets do, with a payment of two inputs and two outputs and then one of each, until the
    /// spends are used up.
    pub async fn mix(
        self,
        client: Client,
        coins: Vec<Coin>,
        spends_left: Arc<AtomicI64>,
    ) -> Result<()> {
        let chain = async |coin: Coin| -> Result<()> {
            let mut pair = self.pay(&client, &[coin], 1).await?;
            while spends_left.fetch_sub(3, Ordering::Relaxed) > 0 {
                pair = self.pay(&client, &pair, 1).await?;
                pair[1] = self.pay(&client, &pair[1..], 0).await?.remove(0);
            }
            Ok(())
        };
        try_join_all(coins.into_iter().map(chain)).await.map(drop)
    }
}
