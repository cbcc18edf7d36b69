//! The sends whose outcome nobody has been told, which a repeat must not pay again.
//!
//! Each has a file of its own beside the store, since the store may be damaged or lost meanwhile. The
//! file is durable before the wallet hears of the payment, and goes only once the outcome is written out.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use thistle_crypto::hash;
use thistle_money::{Amount, WalletAddress};
use thistle_program::files::{Readers, replace};
use thistle_program::output::notice;
use thistle_wallet::payout::is_batch;
use thistle_wallet::{Entry, Kind, OpenOrder, OrderState, Payee, Payment, Recipient, SendError};

use crate::report::ENTRIES_PER_READ;
use crate::{Session, failure};

const PREFIX: &str = "untold-send-";

/// A payment to one address.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Untold {
    /// Empty if a release before 0.3.0 stored none.
    pub id: String,
    /// The wallet chose the id, so the user cannot repeat the payment by it.
    pub is_minted: bool,
    pub address: WalletAddress,
    pub amount: Amount,
    /// The user asked for `all`.
    pub is_all: bool,
    pub memo: String,
    /// The id of an equal send whose user has been told that this one is stuck.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub successor: Option<String>,
    /// The contact that its user named. That may have another address by the time of a repeat.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub contact: Option<String>,
}

impl Untold {
    /// Every untold send of the folder. It opens no store.
    pub fn in_folder(folder: &Path) -> Result<Vec<Untold>> {
        let mut found = Vec::new();
        for entry in fs::read_dir(folder)? {
            let entry = entry?;
            if entry.file_name().as_encoded_bytes().starts_with(PREFIX.as_bytes()) {
                let path = entry.path();
                let bytes = fs::read(&path).with_context(|| {
                    format!(
                        "cannot read {}. Keep it, since it guards against paying twice, and try again",
                        path.display()
                    )
                })?;
                found.push(serde_json::from_slice(&bytes).with_context(|| {
                    format!(
                        "cannot read {}, which records a `send` that was cut short. Look for that \
                         payment in `history`, and then delete the file",
                        path.display()
                    )
                })?);
            }
        }
        Ok(found)
    }

    /// Those, and the other orders under way that pay one address.
    pub fn list(session: &Session) -> Result<Vec<Untold>> {
        let mut found = Self::in_folder(session.directory.path())?;
        for order in session.wallet.orders()? {
            if let Some((address, Recipient { amount, memo, .. })) = sole_recipient(&order)
                && found.iter().all(|untold| untold.id != order.id)
            {
                let (amount, memo) = (*amount, memo.clone());
                let (id, is_minted, is_all) = (order.id, false, false);
                let mut untold = Untold {
                    id,
                    is_minted,
                    address,
                    amount,
                    is_all,
                    memo,
                    successor: None,
                    contact: None,
                };
                untold.is_minted = untold.is_minted_in_store(session)?;
                found.push(untold);
            }
        }
        Ok(found)
    }

    /// The sends to `address` that an earlier release left untold, and that are under way or paid.
    pub fn minted_in_store(session: &Session, address: WalletAddress) -> Result<Vec<Untold>> {
        let mut found = Vec::new();
        let mut consider = |untold: Untold| {
            if untold.address == address && untold.is_minted_in_store(session)? {
                found.push(untold);
            }
            anyhow::Ok(())
        };
        Self::list(session)?.into_iter().try_for_each(&mut consider)?;
        let mut after = 0;
        loop {
            let entries = session.wallet.history(after, ENTRIES_PER_READ)?;
            let Some(last) = entries.last() else { return Ok(found) };
            after = last.sequence;
            for Entry { kind, amount, memo, .. } in entries {
                if let Kind::Sent { to: Some(address), id, .. } = kind {
                    let id = id.unwrap_or_default();
                    consider(Untold {
                        id,
                        is_minted: true,
                        address,
                        amount,
                        is_all: false,
                        memo,
                        successor: None,
                        contact: None,
                    })?;
                }
            }
        }
    }

    pub fn payment(&self) -> Payment {
        let (payee, amount, memo) = (Payee::Address(self.address), self.amount, self.memo.clone());
        Payment { id: Some(self.id.clone()), recipients: vec![Recipient { payee, amount, memo }] }
    }

    /// The same, unless another copy has sent `all` under the id, where that stood for another amount.
    pub fn as_paid(&self, session: &Session) -> Result<Payment> {
        let swept = if self.is_all { session.wallet.swept_by(&self.id)? } else { None };
        Ok(Untold { amount: swept.unwrap_or(self.amount), ..self.clone() }.payment())
    }

    /// Release 0.3.0 kept a minted id in the store alone.
    fn is_minted_in_store(&self, session: &Session) -> Result<bool> {
        Ok(session.wallet.minted_id(&self.terms())?.as_ref() == Some(&self.id))
    }

    pub fn terms(&self) -> Payment {
        Payment { id: None, ..self.payment() }
    }

    pub fn keep(&self, session: &Session) -> Result<()> {
        Ok(replace(&path(session, &self.id), &serde_json::to_vec(self)?, Readers::Owner)?)
    }

    /// Ends the record, once the outcome is written out. If that fails, a repeat only tells it again.
    pub fn release(&self, session: &Session) {
        let release = || {
            if self.is_minted_in_store(session)? {
                session.wallet.release_id(&self.terms())?;
            }
            match fs::remove_file(path(session, &self.id)) {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
                removed => removed?,
            }
            anyhow::Ok(File::open(session.directory.path())?.sync_all()?)
        };
        if let Err(error) = release() {
            notice!("That outcome stands, but the same `send` may tell it once more: {error:#}");
        }
    }

    /// Tells the user an `outcome` that fails the command, and only then ends the record.
    pub fn fail(&self, session: &Session, outcome: &anyhow::Error) -> anyhow::Error {
        match failure::tell(outcome) {
            Ok(told) => {
                self.release(session);
                told
            }
            Err(error) => error.into(),
        }
    }
}

fn sole_recipient(order: &OpenOrder) -> Option<(WalletAddress, &Recipient)> {
    match &order.recipients[..] {
        [sole @ Recipient { payee: Payee::Address(address), .. }] => Some((*address, sole)),
        _ => None,
    }
}

/// The orders under way that are not [`Untold`], such as a payout's.
pub(crate) struct Batches(Vec<OpenOrder>);

impl Batches {
    pub fn list(session: &Session) -> Result<Batches> {
        let orders = session.wallet.orders()?.into_iter();
        Ok(Batches(orders.filter(|order| sole_recipient(order).is_none()).collect()))
    }

    /// Tells of each that has ended unpaid since, if its id is `wanted`. It wakes no order.
    pub fn tell_unpaid(&self, session: &Session, wanted: impl Fn(&str) -> bool) -> Result<()> {
        for OpenOrder { id, recipients, .. } in self.0.iter().filter(|order| wanted(&order.id)) {
            let (verdict, why) = match session.wallet.order(id)? {
                OrderState::UnderWay(_) | OrderState::Paid(_) => continue,
                OrderState::Refused(refusal) => ("NOT PAID", refusal.to_string()),
                OrderState::Unknown => {
                    ("UNKNOWN", "this copy's attempt has ended unpaid".to_owned())
                }
            };
            let whose = match session.wallet.payout_names()?.get(id) {
                Some(name) => format!("of the payout with --id {name:?}"),
                None => format!("with the id {id:?}"),
            };
            let rows = recipients.len();
            writeln!(
                io::stderr(),
                "{verdict}: the earlier payment of {rows} rows {whose}: {why}."
            )?;
        }
        Ok(())
    }
}

fn path(session: &Session, id: &str) -> PathBuf {
    let name = hex::encode(&hash("thistle/untold-send", &id).0[..16]);
    session.directory.path().join(format!("{PREFIX}{name}.json"))
}

/// Does `work`, which wakes the folder's orders, and then tells of those that have ended unpaid, however it went.
pub(crate) fn telling_unpaid<T>(
    session: &mut Session,
    work: impl FnOnce(&mut Session) -> Result<T>,
) -> Result<T> {
    let (sends, batches) = (Untold::list(session)?, Batches::list(session)?);
    let outcome = work(session);
    // Nothing may fail a command whose payment is made. The next sync tells of them instead.
    let _ = tell_unpaid(session, &sends);
    let _ = batches.tell_unpaid(session, |_| true);
    outcome
}

/// Tells of each of the `earlier` sends that has ended unpaid, or that the store no longer has.
pub(crate) fn tell_unpaid(session: &mut Session, earlier: &[Untold]) -> Result<()> {
    let wallet = session.wallet.clone();
    for untold in earlier {
        let Untold { id, amount, address, .. } = untold;
        let payment =
            format!("the earlier payment of {amount} tokens to {address}, with the id {id:?}");
        let refusal = match wallet.order(id)? {
            OrderState::UnderWay(_) => continue,
            OrderState::Refused(refusal) => refusal,
            OrderState::Paid(_) if wallet.goes_on_with(&untold.as_paid(session)?, None)? => {
                continue;
            }
            OrderState::Paid(_) => SendError::IdReused,
            OrderState::Unknown => {
                let command = if is_batch(id) { "payout" } else { "send" };
                notice!(
                    "UNKNOWN: {payment}, is not in the wallet's records. Repeat that `{command}`, or `cancel` the id."
                );
                continue;
            }
        };
        writeln!(io::stderr(), "NOT PAID: {payment}: {refusal}.")?;
        untold.release(session);
    }
    Ok(())
}
