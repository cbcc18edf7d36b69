//! Cancelling what a user names: an id, and any payout with that name.
//!
//! No copy can tell which of the two a user means, since an order may wait unseen at another. So one
//! entry stops both, "paid" is said only of the payment, and "not paid" only if it holds for both.
//! The cancel is on disk before it sends anything, and until it is in the log this copy's batches stand still.

use std::cell::RefCell;

use futures_util::future::try_join_all;
use thistle_books::log::Plain;
use thistle_books::payout::{Batch, Cancel, Change, Item, ROWS_PER_BATCH, State, key_of};
use thistle_books::{Books, NameCancel, Stop, WalletError, cancel_of};
use thistle_payout_rules::{MAX_NAME_BYTES, Name, Objection};
use thistle_store::short::List;

use super::Payouts;
use super::booking::PayoutError;
use crate::context::{Draft, Interest, Proviso, Result};
use crate::orders::{OpenOrder, OrderState};

/// What [`Wallet::cancel_by_name`](crate::Wallet::cancel_by_name) found. All that it found unpaid is stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cancelled {
    /// Nothing of that name has paid.
    Unpaid {
        /// How many batches a payout of this name has.
        batches: usize,
    },
    /// The payment with this very id had been made.
    Paid,
    /// No payment has this id, but it is a payment request's, and another id has paid those terms.
    RequestPaid,
    /// No payment has this id, but a payout of this name had paid some rows.
    PayoutPaid {
        /// How many batches had paid.
        paid: usize,
        /// How many are known.
        batches: usize,
    },
    /// No payment has this id, but a stalled cell hides whether an earlier release has paid a payout of
    /// this name. What it booked in a page that cannot be read is not stopped until some copy reads it.
    MayMissBatches,
    /// No payment has this id, and the batches that are booked under this name are stopped. But an earlier
    /// release may have paid some, or left some waiting here, and nothing shows their name.
    MayBeOldPayout,
}

/// What [`Wallet::end_payout`](crate::Wallet::end_payout) has left.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ended {
    /// How many rows it has dropped.
    pub dropped: usize,
    /// How many are paid or committed.
    pub paid: usize,
}

type Observer = Box<dyn Fn(&str, Option<[u8; 16]>)>;

#[derive(Default)]
pub(crate) struct Cancels(RefCell<Option<Observer>>);

impl Payouts {
    pub async fn cancel_by_name(&self, name: &str) -> Result<Cancelled> {
        let cancel = self.store_name_cancel(name, self.client().random_bytes())?;
        self.run(async move |this| {
            let is_paid = this.decide_name_cancel(&cancel).await?;
            match is_paid {
                true => Ok(Cancelled::Paid),
                false if this.orders.is_paid_otherwise(&cancel.name)? => Ok(Cancelled::RequestPaid),
                false => this.fate_of_payout(&cancel.name).await,
            }
        })
        .await
    }

    pub fn is_cancelling_name(&self, name: &str) -> Result<bool> {
        self.read(|books| books.is_cancelling_name(name))
    }

    pub fn committed_batches(&self, name: &str) -> Result<Vec<OpenOrder>> {
        let mut committed = Vec::new();
        if let Some(payout) = self.find_payout(name)?.filter(|it| it.held_since.is_some())
            && !self.is_cancelling_name(name)?
        {
            for id in self.batches_of(&payout.name)? {
                if let OrderState::UnderWay(order) = self.orders.order(&id)? {
                    committed.push(order);
                }
            }
        }
        Ok(committed)
    }

    pub fn observe_cancels(&self, observer: impl Fn(&str, Option<[u8; 16]>) + 'static) {
        self.cancels.0.replace(Some(Box::new(observer)));
    }

    pub fn recall_cancel(&self, name: &str, nonce: Option<[u8; 16]>) -> Result<()> {
        let nonce = nonce.unwrap_or_else(|| self.client().random_bytes());
        if let Some(stored) = self.read(|books| books.name_cancel(name))? {
            if stored.nonce != nonce {
                self.tell_of_cancel(name, Some(stored.nonce));
            }
        } else if self.read(|books| books.has_counted(&nonce))? {
            self.tell_of_cancel(name, None);
        } else {
            let cancel = self.store_name_cancel(name, nonce)?;
            self.orders.resume_cancel(cancel.name.clone());
            self.resume_name_cancel(cancel);
        }
        Ok(())
    }

    /// Picks up the cancels of names that an earlier run left unfinished.
    pub fn reload_name_cancels(&self) -> Result<()> {
        let stored = self.read(Books::name_cancels)?;
        stored.into_iter().for_each(|cancel| self.resume_name_cancel(cancel));
        Ok(())
    }

    /// Has the log take this copy's cancel of the name, if there is one. It wakes no order.
    pub(super) async fn log_cancel_of(&self, name: &str) -> Result<()> {
        match self.read(|books| books.name_cancel(name))? {
            Some(cancel) if !self.is_watch_only() => self.log_name_cancel(&cancel).await,
            _ => Ok(()),
        }
    }

    /// Has the log take the stored cancels that hold up this id, which may be a batch's. It wakes no order.
    pub async fn log_cancels_for(&self, id: &str) -> Result<()> {
        let payout = Batch::of(id).map(|batch| batch.payout);
        for name in self.read(Books::names_being_cancelled)? {
            if payout.is_none_or(|key| Name::new(&name).is_ok_and(|it| key_of(&it) == key)) {
                self.log_cancel_of(&name).await?;
            }
        }
        if self.read(|books| books.cancel(id))?.is_some() {
            self.orders.is_paid(id.to_owned()).await?;
        }
        self.durable().await
    }

    fn resume_name_cancel(&self, cancel: NameCancel) {
        self.spawn(async move |this| {
            this.transfers.awake().await?;
            // A later cancel of the name goes on in its place.
            if this.holds(&cancel)? {
                this.log_name_cancel(&cancel).await?;
                this.orders.await_cancel(&cancel.name).await?;
                this.end_name_cancel(&cancel)?;
            }
            Ok(())
        });
    }

    fn holds(&self, cancel: &NameCancel) -> Result<bool> {
        Ok(self.read(|books| books.name_cancel(&cancel.name))?.as_ref() == Some(cancel))
    }

    fn tell_of_cancel(&self, name: &str, nonce: Option<[u8; 16]>) {
        if let Some(observer) = &*self.cancels.0.borrow() {
            observer(name, nonce);
        }
    }

    /// All of it reaches the disk together.
    fn store_name_cancel(&self, name: &str, nonce: [u8; 16]) -> Result<NameCancel> {
        self.keys.logging()?;
        if name.len() > MAX_NAME_BYTES {
            return Err(WalletError::Oversized);
        }
        let cancel = NameCancel { name: name.to_owned(), nonce };
        self.orders.store_cancel(name, cancel_of(name))?;
        self.tell_of_cancel(name, Some(nonce));
        self.change(|books| books.keep_name_cancel(&cancel))?;
        Name::new(name).iter().for_each(|name| self.take_back_batches(key_of(name)));
        Ok(cancel)
    }

    /// Says whether the payment with the name for its id had been made.
    async fn decide_name_cancel(&self, cancel: &NameCancel) -> Result<bool> {
        self.log_name_cancel(cancel).await?;
        let is_paid = self.orders.cancel(cancel.name.clone()).await?;
        self.end_name_cancel(cancel)?;
        self.durable().await?;
        Ok(is_paid)
    }

    async fn log_name_cancel(&self, NameCancel { name, nonce }: &NameCancel) -> Result<()> {
        self.durable().await?;
        if self.read(|books| books.has_counted(nonce))? {
            return Ok(());
        }
        // An id whose old slot is silent must not spare the batches. Its own cancel goes on.
        let is_known = self.consult_all(std::slice::from_ref(name)).await?.is_empty();
        let closes_id = is_known && cancel_of(name) == Stop::Close;
        let cancel = Cancel { name: name.clone(), nonce: *nonce, closes_id };
        self.record(Plain::Cancel(cancel)).await?;

        Ok(())
    }

    fn end_name_cancel(&self, cancel: &NameCancel) -> Result<()> {
        if self.holds(cancel)? {
            self.tell_of_cancel(&cancel.name, None);
            self.change(|books| books.drop_name_cancel(&cancel.name))?;
        }
        Ok(())
    }

    /// What a payout had paid when it was stopped.
    async fn fate_of_payout(&self, name: &str) -> Result<Cancelled> {
        let old = self.stop_old_payout(name).await?;
        let (mut decided, mut unpaid) = (old.paid, old.stopped);
        if let Some(payout) = self.find_payout(name)? {
            decided.extend(self.batches_of(&payout.name)?);
            unpaid += (payout.unpaid as usize).div_ceil(ROWS_PER_BATCH);
        }
        let late = try_join_all(decided.iter().map(|id| self.orders.goes_through(id))).await?;
        let paid = late.into_iter().filter(|is_paid| *is_paid).count();
        self.durable().await?;
        Ok(match (paid, decided.len() + unpaid) {
            _ if old.may_miss_batches => Cancelled::MayMissBatches,
            (1.., _) if old.has_nameless => Cancelled::MayBeOldPayout,
            (0, _) if old.may_be_nameless => Cancelled::MayBeOldPayout,
            (0, batches) => Cancelled::Unpaid { batches },
            (paid, batches) => Cancelled::PayoutPaid { paid, batches },
        })
    }

    pub async fn missed_by_end(&self, id: &str) -> Result<Option<Cancelled>> {
        let old = self.stop_old_payout(id).await?;
        let (items, unpaid) = self.find_payout(id)?.map_or((0, 0), |it| (it.items, it.unpaid));
        Ok(match old.paid.len() {
            _ if old.may_miss_batches || (unpaid > 0 && !self.keys.is_new_seed) => {
                Some(Cancelled::MayMissBatches)
            }
            _ if items > 0 => None,
            _ if old.may_be_nameless => Some(Cancelled::MayBeOldPayout),
            0 => None,
            paid => Some(Cancelled::PayoutPaid { paid, batches: paid + old.stopped }),
        })
    }

    pub async fn end_payout(&self, id: &str) -> Result<Ended, PayoutError> {
        let (name, mut dropped) = (Name::new(id)?, 0);
        self.keys.logging()?;
        self.persist(async |_| self.catch_up(Interest::Everything).await).await?;
        if !self.may_upgrade()? {
            return Err(Objection::NeedsUpgrade.into());
        }
        self.fence().await?;
        // An old batch counts as committed until its slot is seen.
        self.stop_old_payout(id).await?;
        self.await_archive().await?;
        loop {
            let payout = self.standing(&name)?;
            let items = self.read(|books| books.items(payout.number))?;
            if payout.born.is_some() && payout.unpaid == 0 {
                let paid = items.iter().filter(|it| it.state != State::Dropped).count();
                self.durable().await?;
                return Ok(Ended { dropped, paid });
            }
            let unpaid = (0..).zip(&items).filter(|(_, item)| item.state == State::Unpaid);
            let change = Change {
                payout: name.clone(),
                version: payout.version,
                seen: self.read(Books::last_place)?,
                drops: unpaid.map(|(number, _)| number).collect(),
                supplies: [].into_iter().collect(),
                rows: List(Vec::new()),
                opens: false,
            };
            self.record_by_gate(Draft::Change(change, Proviso::default())).await?;
            let count =
                |items: &[Item]| items.iter().filter(|it| it.state == State::Dropped).count();
            dropped +=
                count(&self.read(|books| books.items(books.standing_or_new(&name)?.number))?)
                    - count(&items);
        }
    }
}
