//! One attempt to settle a received coin, and what it shows.

use futures_util::future::join_all;
use thistle_client::{Error, Reading};
use thistle_money::{Received, Settle};

use crate::{Wallet, WalletError};

pub(crate) enum Outcome {
    /// `by_us` unless we only found it settled, by a copy that may have spent the coin since.
    Final { by_us: bool },
    /// The payer's spends are not saved.
    Waiting,
    /// Some group did not answer.
    Unknown,
    /// A parent is burnt or has been spent otherwise, and no settle is in sight.
    Doomed,
}

impl Wallet {
    pub(crate) async fn write_settle(
        &self,
        received: &Received,
        settle: &Settle,
        wait_for_parents: bool,
    ) -> Result<Outcome, WalletError> {
        let spend = self.0.keys.spending()?.sign(&settle.assembled, &received.coin);
        let Ok(spend) = spend else { return Ok(Outcome::Doomed) };
        Ok(match self.client().write_with(&spend, wait_for_parents, |_| ()).await {
            Ok(_) => Outcome::Final { by_us: true },
            Err(Error::Burnt(_)) => Outcome::Doomed,
            Err(Error::Refused(_)) => Outcome::Waiting,
            Err(_) => Outcome::Unknown,
        })
    }

    /// A later attempt. It reads before it writes, so a note that leads nowhere costs one read.
    pub(crate) async fn investigate(
        &self,
        received: &Received,
        settle: &Settle,
    ) -> Result<Outcome, WalletError> {
        let client = self.client();
        let Some((transaction, parents)) = &received.parents else { return Ok(Outcome::Waiting) };
        let mut readings = vec![client.read(parents[0]).await];
        if !matches!(readings[0], Ok(Reading::Absent) | Err(_)) {
            readings.extend(join_all(parents[1..].iter().map(|key| client.read(*key))).await);
        }
        let network = self.0.keys.network;
        let pays = |reading: &Result<Reading, Error>| match reading {
            Ok(Reading::Valid(spend)) => Some(spend.signed(network).tx == *transaction),
            Ok(Reading::Burnt { .. }) => Some(false),
            _ => None,
        };
        let is_paid = readings.iter().all(|reading| pays(reading) == Some(true));
        let is_void = readings.iter().any(|reading| pays(reading) == Some(false));
        if is_paid && !self.0.keys.is_watch_only() {
            return self.write_settle(received, settle, false).await;
        }
        if !is_paid && !is_void {
            let all_answered = readings.iter().all(Result::is_ok);
            return Ok(if all_answered { Outcome::Waiting } else { Outcome::Unknown });
        }
        // A burn does not undo a settle that was committed before it.
        let (key, tx) = (received.coin.input.key, settle.assembled.id());
        let is_committed = match client.read(key).await {
            Ok(Reading::Valid(spend)) if spend.signed(network).tx == tx => {
                client.is_committed(key, tx).await
            }
            Ok(Reading::Valid(_) | Reading::Burnt { .. }) => return Ok(Outcome::Doomed),
            Ok(Reading::Absent) if is_void => return Ok(Outcome::Doomed),
            reading => reading.map(|_| false),
        };
        Ok(match is_committed {
            Ok(true) => Outcome::Final { by_us: false },
            Err(_) => Outcome::Unknown,
            Ok(false) => {
                self.write(|books| books.set_unsettled(&received.coin.input, is_paid))?;
                Outcome::Waiting
            }
        })
    }
}
