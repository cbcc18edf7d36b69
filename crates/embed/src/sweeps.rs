//! Paying all that a wallet has, or all above some amount.

use std::sync::Arc;
use std::time::Duration;

use serde::Deserialize;
use thistle_client::Client;
use thistle_money::{Amount, WalletAddress};
use thistle_protocol::Time;
use thistle_wallet::{
    Asking, Leaving, OrderState, Payee, Payment, Receipt, Recipient, SendError, Sweep, Wallet,
    WalletError,
};

use crate::calls::sync;
use crate::gate::Gate;
use crate::pay::{check_id, send};
use crate::turns::Turns;
use crate::{Error, Handle, Reply};

/// How often one call counts anew, after its sweep was refused or another copy's was first.
const MAX_RENEWALS: u32 = 3;
/// Calls that overlap would each take all above `keep`, and repeats would each find another amount.
const TURN: &str = "sweeps";

/// A payment whose amount is what the wallet can spend.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PayAll {
    /// It pays once. A repeat gives the first receipt, whatever the wallet has by then.
    pub id: String,
    /// Who is paid.
    pub to: WalletAddress,
    /// What stays in the wallet.
    #[serde(default)]
    pub keep: Amount,
    /// Words for the recipient.
    #[serde(default)]
    pub memo: String,
    /// As [`Pay::after_refusal`](crate::Pay::after_refusal).
    pub after_refusal: Option<String>,
}

impl PayAll {
    /// All that is spendable, with no memo.
    pub fn new(id: impl Into<String>, to: WalletAddress) -> Self {
        Self { id: id.into(), to, keep: Amount::ZERO, memo: String::new(), after_refusal: None }
    }
}

/// What the id pays, or has paid. It may ask the network. Another copy's proposal does not say yet whether it is for
/// all, so it counts only once it is decided.
pub async fn amount_under(wallet: &Wallet, id: &str) -> Result<Option<Amount>, WalletError> {
    if let OrderState::UnderWay(order) = wallet.order(id)? {
        return Ok(Some(order.recipients[0].amount));
    }
    Ok(wallet.look_at_id(id).await?.paid())
}

/// A call's payments, on the wallet's thread, with one deadline for all of its steps.
struct Payer {
    wallet: Wallet,
    client: Client,
    gate: Arc<dyn Gate>,
    turns: Turns,
    deadline: Time,
}

impl Payer {
    fn patience(&self) -> Duration {
        self.deadline - self.client.now()
    }

    async fn in_time<T>(&self, work: impl Future<Output = T>) -> Result<T, Error> {
        self.client.timeout(self.patience(), work).await.ok_or(Error::Unavailable)
    }

    async fn send(&self, pay: &PayAll, amount: Amount) -> Result<Receipt, Error> {
        let recipient = Recipient { payee: Payee::Address(pay.to), amount, memo: pay.memo.clone() };
        let payment = Payment { id: Some(pay.id.clone()), recipients: vec![recipient] };
        let asking = Asking { is_all: true, ..pay.after_refusal.clone().into() };
        send(&self.wallet, &self.client, &*self.gate, payment, asking, self.patience()).await
    }

    /// What all stood for when the id was first used.
    async fn earlier_amount(&self, id: &str) -> Result<Option<Amount>, Error> {
        match self.in_time(amount_under(&self.wallet, id)).await?? {
            Some(it) if !self.wallet.was_whole_balance(id, it)? => Err(SendError::IdReused.into()),
            amount => Ok(amount),
        }
    }

    async fn pay_all(&self, pay: &PayAll) -> Result<Receipt, Error> {
        let Self { wallet, .. } = self;
        check_id(&pay.id)?;
        if let Some(amount) = self.earlier_amount(&pay.id).await? {
            return self.send(pay, amount).await;
        }
        let _turn = self.in_time(self.turns.take(TURN.to_owned())).await?;
        let mut balance = self.in_time(wallet.checked_balance(self.patience())).await?;
        if balance.has_stalled_records && !wallet.is_all_in_reach(balance) {
            // A look ends as soon as a stall is in its way, and a search does not.
            balance = self.in_time(wallet.refresh()).await?.map_or(balance, |it| it.balance);
        }
        let amount = match self.earlier_amount(&pay.id).await? {
            Some(amount) => amount,
            None if !wallet.is_all_in_reach(balance) => return Err(Error::Unavailable),
            None => match wallet.free_funds(Leaving::PaymentsAndPayouts)? {
                free if free > pay.keep => Amount(free.0 - pay.keep.0),
                _ => return Err(Error::InvalidRequest("the wallet has nothing to send".into())),
            },
        };
        match self.send(pay, amount).await {
            // Another copy has sent all under this id meanwhile.
            Err(Error::Send(SendError::IdReused)) => {
                self.send(pay, wallet.swept_by(&pay.id)?.ok_or(SendError::IdReused)?).await
            }
            outcome => outcome,
        }
    }

    async fn sweep(&self, to: WalletAddress, sweep: Sweep) -> Result<Option<Receipt>, Error> {
        let _turn = self.in_time(self.turns.take(TURN.to_owned())).await?;
        let mut renewals = 0..MAX_RENEWALS;
        loop {
            let next = self.in_time(self.wallet.next_sweep(sweep)).await??;
            if self.wallet.is_own_address(to)? {
                return Err(Error::InvalidRequest("that address is this wallet's own".to_owned()));
            }
            let Some((id, amount)) = next else { return Ok(None) };
            match self.send(&PayAll::new(id, to), amount).await {
                Err(it) if (it.is_refusal() || it.is_conflict()) && renewals.next().is_some() => {}
                outcome => return outcome.map(Some),
            }
        }
    }
}

/// A sweep of what this copy has taken in so far.
pub fn sweep_as(handle: &Handle, to: WalletAddress, sweep: Sweep) -> Reply<Option<Receipt>> {
    handle.with_payer(async move |payer| payer.sweep(to, sweep).await)
}

impl Handle {
    /// Like [`Handle::pay`], for all that is spendable once the network has confirmed the balance. Money stays that is
    /// frozen or pending, or that payments and open payouts wait for. With nothing to send it fails as [invalid](Error::is_invalid).
    pub fn pay_all(&self, pay: PayAll) -> Reply<Receipt> {
        self.with_payer(async move |payer| payer.pay_all(&pay).await)
    }

    /// Pays another wallet what this copy can spend above `keep`, and above what payments and open payouts wait for.
    /// It takes the next id of `sweep:1`, `sweep:2` and so on, so a repeat, or several copies at once, take no more
    /// than one call would.
    pub fn sweep(&self, to: WalletAddress, keep: Amount) -> Reply<Option<Receipt>> {
        let leaving = Leaving::PaymentsAndPayouts;
        sweep_as(self, to, Sweep { leaving, keep, gap: Duration::ZERO })
    }

    /// The same after a [sync](Self::sync), and it leaves only the money for waiting payments. If the sync may have
    /// missed some income, it moves nothing and is [unavailable](Error::Unavailable).
    pub fn move_to(&self, to: WalletAddress) -> Reply<Option<Receipt>> {
        self.with_payer(async move |mut payer| {
            let patience = payer.patience();
            let report = sync(&payer.wallet, &payer.client, patience).await?;
            if !payer.wallet.is_all_in_reach(report.balance) {
                return Err(Error::Unavailable);
            }
            payer.deadline = payer.client.now() + patience;
            payer.sweep(to, Sweep::MOVE).await
        })
    }

    fn with_payer<T: Send + 'static>(
        &self,
        job: impl AsyncFnOnce(Payer) -> Result<T, Error> + Send + 'static,
    ) -> Reply<T> {
        let (patience, gate, turns) = (self.patience, Arc::clone(&self.gate), self.turns.clone());
        self.call(async move |wallet, client| {
            let deadline = client.now() + patience;
            job(Payer { wallet, client, gate, turns, deadline }).await
        })
    }
}
