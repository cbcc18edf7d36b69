//! The outputs that hold the wallet's money now, from which a walk to genesis starts.

use futures_util::{StreamExt, TryStreamExt, stream};
use thistle_books::WalletError;
use thistle_money::{Coin, Input, Lock, Source};

use super::Receiving;
use crate::context::{Finality, Result, finality};

const READS_IN_FLIGHT: usize = 256;

impl Receiving {
    pub async fn holdings(&self) -> Result<(Vec<Input>, Vec<Lock>)> {
        let mut coins = Vec::new();
        for input in self.coins()? {
            coins.extend(self.read(|books| books.unspent(&input.key))?);
        }
        let mut held = stream::iter(coins).map(|it| self.holder_of(it)).buffered(READS_IN_FLIGHT);
        let (mut inputs, mut locks) = (Vec::new(), Vec::new());
        while let Some(coin) = held.try_next().await? {
            inputs.push(coin.input);
            locks.extend(coin.origin.locks(self.keys.network));
        }
        Ok((inputs, locks))
    }

    async fn holder_of(&self, coin: Coin) -> Result<Coin> {
        let Source::Lead(lead) = coin.input.source else { return Ok(coin) };
        let Some(paid) = self.unlogged_output(&lead)? else { return Ok(coin) };
        match finality(&self.client(), lead).await {
            Finality::NotYet => Ok(paid),
            Finality::Final(_) | Finality::Forfeited => Ok(coin),
            Finality::Unknown => Err(WalletError::Unavailable),
        }
    }
}
