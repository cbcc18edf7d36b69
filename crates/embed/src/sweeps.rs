//! Paying all that a wallet has, or all above some amount.

use std::time::Duration;

use serde::Deserialize;
use thistle_money::{Amount, WalletAddress};
use thistle_wallet::{
    Asking, IdUse, OrderState, Payee, Payment, Receipt, Recipient, SendError, Wallet, WalletError,
};

use crate::calls::read_log;
use crate::pay::check_id;
use crate::{Error, Handle, Reply};

/// The ids of [`Handle::sweep`] are this and a number, from 1.
const SWEEP_PREFIX: &str = "sweep:";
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

    fn send(&self, handle: &Handle, amount: Amount) -> Reply<Receipt> {
        let recipient =
            Recipient { payee: Payee::Address(self.to), amount, memo: self.memo.clone() };
        let payment = Payment { id: Some(self.id.clone()), recipients: vec![recipient] };
        handle.send_as(payment, Asking { is_all: true, ..self.after_refusal.clone().into() })
    }
}

/// What the id pays, or has paid. It may ask the network.
pub async fn amount_under(wallet: &Wallet, id: &str) -> Result<Option<Amount>, WalletError> {
    if let OrderState::UnderWay(order) = wallet.order(id)? {
        return Ok(Some(order.recipients[0].amount));
    }
    Ok(match wallet.id_use(id).await? {
        IdUse::Paid(amount) => Some(amount),
        IdUse::Proposed(amount) => amount,
        IdUse::Unpaid | IdUse::Closed => None,
    })
}

async fn amount_for(wallet: &Wallet, pay: &PayAll, patience: Duration) -> Result<Amount, Error> {
    let balance = wallet.checked_balance(patience).await;
    if let Some(amount) = amount_under(wallet, &pay.id).await? {
        let was_all = wallet.was_whole_balance(&pay.id, amount)?;
        return was_all.then_some(amount).ok_or(SendError::IdReused.into());
    }
    // Those two may last for good.
    if !(balance.complete || balance.has_stalled_records || wallet.lacks_only_undecided_notes()) {
        return Err(Error::Unavailable);
    }
    let nothing = || Error::InvalidRequest("the wallet has nothing to send".to_owned());
    above(wallet, pay.keep)?.ok_or_else(nothing)
}

/// What is spendable beyond `keep`, and beyond the orders that hold no coins yet.
fn above(wallet: &Wallet, keep: Amount) -> Result<Option<Amount>, WalletError> {
    let mut left = wallet.balance().spendable.0.saturating_sub(keep.0);
    for order in wallet.orders()? {
        if !wallet.is_id_taken(&order.id)? {
            left = order.recipients.iter().fold(left, |left, it| left.saturating_sub(it.amount.0));
        }
    }
    Ok((left > 0).then_some(Amount(left)))
}

/// The number of the last sweep. Copies that know the same sweeps find the same.
fn last_sweep(wallet: &Wallet) -> Result<u64, WalletError> {
    let is_used = |number| {
        let id = format!("{SWEEP_PREFIX}{number}");
        let is_known = !matches!(wallet.order(&id)?, OrderState::Unknown);
        Ok::<_, WalletError>(
            is_known || wallet.is_id_taken(&id)? || wallet.last_refusal(&id)?.is_some(),
        )
    };
    let (mut used, mut unused) = (0_u64, 1);
    while unused < 1 << 62 && is_used(unused)? {
        (used, unused) = (unused, unused * 2);
    }
    while unused - used > 1 {
        let middle = used.midpoint(unused);
        *(if is_used(middle)? { &mut used } else { &mut unused }) = middle;
    }
    Ok(used)
}

/// The last sweep again if it can still be stopped, or else the next.
fn due_sweep(
    wallet: &Wallet,
    to: WalletAddress,
    keep: Amount,
) -> Result<Option<(PayAll, Amount)>, Error> {
    if wallet.is_own_address(to)? {
        return Err(Error::InvalidRequest("that address is this wallet's own".to_owned()));
    }
    let last = last_sweep(wallet)?;
    let [id, next] = [last, last + 1].map(|number| format!("{SWEEP_PREFIX}{number}"));
    match wallet.order(&id)? {
        OrderState::UnderWay(order) if !wallet.is_id_taken(&id)? => match &order.recipients[..] {
            [sole] if sole.payee == Payee::Address(to) => {
                Ok(Some((PayAll::new(id, to), sole.amount)))
            }
            _ => Err(Error::InvalidRequest(format!(
                "a sweep to another address is still waiting; first cancel its id, {id:?}"
            ))),
        },
        _ => Ok(above(wallet, keep)?.map(|amount| (PayAll::new(next, to), amount))),
    }
}

impl Handle {
    /// Like [`Handle::pay`], for all that is spendable once the network has confirmed the balance. Money that
    /// is frozen or pending stays. With nothing to send it fails as [invalid](Error::is_invalid).
    pub fn pay_all(&self, pay: PayAll) -> Reply<Receipt> {
        let (handle, patience) = (self.clone(), self.patience);
        Reply::new(async move {
            check_id(&pay.id)?;
            let _turn = handle.turns.take(TURN.to_owned()).await;
            let (asked, id) = (pay.clone(), pay.id.clone());
            let amount = handle.call(async move |wallet, client| {
                let amount = client.timeout(patience, amount_for(&wallet, &asked, patience)).await;
                amount.ok_or(Error::Unavailable)?
            });
            match pay.send(&handle, amount.await?).await {
                // Another copy has sent all under this id meanwhile.
                Err(Error::Send(SendError::IdReused)) => {
                    let swept = handle.ask(move |wallet| wallet.swept_by(&id)).await??;
                    pay.send(&handle, swept.ok_or(SendError::IdReused)?).await
                }
                outcome => outcome,
            }
        })
    }

    /// Pays another wallet what this copy can spend above `keep`, and above the rows of payouts that are not held.
    /// It takes the next id of `sweep:1`, `sweep:2` and so on, so a repeat, or several copies at once, take no more
    /// than one call would.
    pub fn sweep(&self, to: WalletAddress, keep: Amount) -> Reply<Option<Receipt>> {
        self.sweep_above(to, move |wallet| {
            Ok(Amount(keep.0.saturating_add(wallet.owed_by_payouts()?.0)))
        })
    }

    /// The same, but it leaves only the money for waiting payments.
    pub fn move_to(&self, to: WalletAddress) -> Reply<Option<Receipt>> {
        self.sweep_above(to, |_| Ok(Amount::ZERO))
    }

    /// `keep` is asked once the log is read.
    fn sweep_above(
        &self,
        to: WalletAddress,
        keep: impl FnOnce(&Wallet) -> Result<Amount, WalletError> + Send + 'static,
    ) -> Reply<Option<Receipt>> {
        let (handle, patience) = (self.clone(), self.patience);
        Reply::new(async move {
            let _turn = handle.turns.take(TURN.to_owned()).await;
            let due = handle.call(async move |wallet, client| {
                client.timeout(patience, read_log(&wallet)).await.ok_or(Error::Unavailable)??;
                due_sweep(&wallet, to, keep(&wallet)?)
            });
            let Some((pay, amount)) = due.await? else { return Ok(None) };
            pay.send(&handle, amount).await.map(Some)
        })
    }
}
