//! What has become of an id, at any copy. Nothing here stops a payment.
//!
//! This copy's word is certain only if the id is paid, closed or under way here. All else takes a [`Look`].

use std::time::Duration;

use futures_util::future::try_join;
use thistle_books::log::Record;
use thistle_books::{IdState, Receipt, SendError, Stop, WalletError, payout};
use thistle_money::{Amount, PaymentUri};

use super::{OrderState, Orders};
use crate::context::{Interest, Result};
use crate::transfers::Waiting;

/// What has become of one of this wallet's payments.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// Some copy of the wallet has paid it.
    Paid(Receipt),
    /// This copy goes on with it.
    UnderWay(Waiting),
    /// Another copy has begun to pay it.
    BegunElsewhere,
    /// It is stopped, but its cancel has yet to stop any payout of that name.
    BeingCancelled,
    /// It has not paid, and never can.
    Never(SendError),
    /// No copy has paid it so far. Another may have an order for it, so only a
    /// [cancel](crate::Wallet::cancel) makes sure.
    NotYet {
        /// Why its last request was refused, if it had one.
        refusal: Option<SendError>,
    },
}

/// What all copies had done with an id when a [look](crate::Wallet::look_at_id) began. Only one that has read
/// the log to its end, and the records of earlier releases, can make it.
#[derive(Clone, Copy, Debug)]
pub struct Look {
    paid: Option<Amount>,
    is_proposed: bool,
    is_closed: bool,
}

impl Look {
    /// The total of the transaction that is decided under the id. A repeat of the payment finishes it.
    pub fn paid(self) -> Option<Amount> {
        self.paid
    }

    /// Whether a payment is decided or proposed. If not, an order that waits at some copy may yet pay the id.
    pub fn may_have_paid(self) -> bool {
        self.paid.is_some() || self.is_proposed
    }

    /// Whether it has not paid, and never will.
    pub fn is_closed(self) -> bool {
        self.is_closed
    }
}

impl Orders {
    pub async fn outcome(&self, id: &str, patience: Duration) -> Result<Outcome, SendError> {
        let client = self.client();
        // Any payment may be a request's.
        let rivals = async || match PaymentUri::first_id(id) {
            Some(_) => self.catch_up(Interest::Money).await,
            None => Ok(()),
        };
        let try_to_look = async || {
            let (look, ()) =
                client.timeout(patience, try_join(self.look_once(id), rivals())).await?.ok()?;
            Some(look)
        };
        let mut look = match self.order(id)? {
            OrderState::Paid(_)
            | OrderState::UnderWay(_)
            | OrderState::Refused(SendError::IdClosed) => None,
            _ => try_to_look().await,
        };
        if look.is_some_and(Look::may_have_paid) {
            client.timeout(patience, self.finish_payment(id)).await.transpose()?;
            if self.receipt(id)?.is_none()
                && let Some(Ok(Some(receipt))) =
                    client.timeout(patience, self.old.find_receipt(id)).await
            {
                return Ok(Outcome::Paid(receipt));
            }
        }
        // Only another copy can end what a watch-only one has seen under way.
        if self.is_watch_only() && matches!(self.order(id)?, OrderState::UnderWay(_)) {
            look = try_to_look().await.or(look);
        }
        let refusal = match self.order(id)? {
            OrderState::Paid(receipt) => return Ok(Outcome::Paid(receipt)),
            OrderState::UnderWay(order) => return Ok(Outcome::UnderWay(order.waiting)),
            OrderState::Refused(refusal) => Some(refusal),
            OrderState::Unknown => None,
        };
        if refusal == Some(SendError::IdClosed) || look.is_some_and(Look::is_closed) {
            let is_ending = self.read(|books| books.is_cancelling_name(id))?;
            return Ok(if is_ending {
                Outcome::BeingCancelled
            } else {
                Outcome::Never(SendError::IdClosed)
            });
        }
        Ok(match (look.ok_or(WalletError::Unavailable)?, refusal) {
            (_, Some(burnt @ SendError::Burnt)) => Outcome::Never(burnt),
            (look, _) if look.may_have_paid() => Outcome::BegunElsewhere,
            _ if self.is_paid_otherwise(id)? => return Err(SendError::RequestPaid),
            // It may have been asked for again since, and an order on another copy's disk leaves no trace.
            (_, refusal) => Outcome::NotYet { refusal },
        })
    }

    pub fn sent_receipt(&self, id: &str) -> Result<Option<Receipt>> {
        let transfer = self.transfers.transfer_of(id)?.filter(|it| it.is_saved());
        let untold = transfer.and_then(|it| {
            let position =
                it.built.plan.orders.iter().position(|it| it.id.as_deref() == Some(id))?;
            Some(it.built.receipt(position))
        });
        Ok(self.receipt(id)?.or(untold))
    }

    pub async fn look_at_id(&self, id: &str) -> Result<Look> {
        self.persist(async |_| self.look_once(id).await).await
    }

    async fn look_once(&self, id: &str) -> Result<Look> {
        let paid = |total| Look { paid: Some(total), is_proposed: false, is_closed: false };
        if let Some(receipt) = self.receipt(id)? {
            let total = Amount::checked_sum(receipt.outputs.iter().map(|output| output.amount));
            return total.map(paid).ok_or(WalletError::NewerFormat);
        }
        let may_pay = |it: &Record| {
            matches!(it, Record::Intent(_) | Record::Old(_) | Record::Signed(_) | Record::Moved(_))
        };
        Ok(match self.read_id(id).await? {
            (IdState::Taken { total, .. }, _) => paid(total),
            (IdState::Open(life), open) => {
                let is_closed = life.is_closed();
                Look { paid: None, is_proposed: !is_closed && open.iter().any(may_pay), is_closed }
            }
        })
    }

    /// Returns once this copy has folded any payment that was proposed under the id before the call.
    pub(super) async fn learn_of_id(&self, id: &str) -> Result<()> {
        if self.look_at_id(id).await?.is_proposed {
            self.persist(async |_| self.catch_up(Interest::Id(id)).await).await?;
        }
        Ok(())
    }

    /// The id's state, and the open records that might change it.
    async fn read_id(&self, id: &str) -> Result<(IdState, Vec<Record>)> {
        let (mut open, ()) =
            try_join(self.read_log(Interest::Id(id)), self.old.consult_old_id(id)).await?;
        // Its writer may have been told that the cancel holds.
        if open.iter().any(|record| closes(record, id)) {
            self.keys.logging().map_err(|_| WalletError::Undecided)?;
            self.log.confirm().await?;
            open.clear();
        }
        self.transfers.finish_transfers();
        Ok((self.read(|books| books.id_state(id))?, open))
    }
}

fn closes(record: &Record, wanted: &str) -> bool {
    match record {
        Record::Stopped { id, stop, .. } => *stop == Stop::Close && id.0 == wanted,
        Record::Payout(payout::Record::Cancel(cancel)) => cancel.closes_id && cancel.name == wanted,
        _ => false,
    }
}
