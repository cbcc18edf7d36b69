//! Cancelling what a user names: an id, and the batches of any payout with that name.
//!
//! The name is stopped as an id, and then the register is read. A payout books, and then looks at that
//! id, so one of the two sees the other. Such a cancel is on disk until it has read the whole register, and all
//! that it found has a verdict. While a stalled cell hides a part, it is set aside, and holds nothing up.
//!
//! No copy can tell which of the two a user means, since an order may wait unseen at another. So both
//! are stopped, "paid" is said only of the payment, and "not paid" only if it holds for both.
//!
//! Payouts of 0.2.0 and earlier booked nothing, and are looked for apart: see `unbooked`.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::future::{try_join, try_join_all};

use super::cancel::{cancel_of, is_derived};
use crate::books::Books;
use crate::{OrderState, Wallet, WalletError};

/// What [`Wallet::cancel_by_name`] found. All that it found unpaid is stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cancelled {
    /// Nothing of that name has paid.
    Unpaid {
        /// How many batches of a payout of this name are known.
        batches: usize,
    },
    /// The payment with this very id had been made.
    Paid,
    /// No payment has this id, but a payout of this name had paid some rows.
    PayoutPaid {
        /// How many batches had paid.
        paid: usize,
        /// How many are known.
        batches: usize,
    },
    /// No payment has this id, but part of the archive cannot be read. Batches that are booked there are
    /// not stopped until this copy can read them, and may have paid.
    MayMissBatches,
    /// No payment has this id. But a payout of release 0.2.0 or earlier has paid some batches, or waits
    /// here, and nothing shows whether this is its name. It is not stopped. Other batches of the name
    /// are, unless they had paid.
    MayBeOldPayout,
}

/// A cancel of a name that has yet to end. It is stored.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct NameCancel {
    pub name: String,
    /// A later cancel of the name takes over the record.
    nonce: [u8; 16],
    /// It stops each batch once, or a payout that is run again beside a stall could never pay.
    batches: BTreeSet<String>,
    /// The places that its last reading lacked.
    unread: BTreeSet<u64>,
}

impl NameCancel {
    fn is_set_aside(&self, books: &Books) -> bool {
        !self.unread.is_empty() && self.unread.is_subset(&books.places.unread)
    }
}

/// What a reading of the register has shown.
struct Found {
    /// The places that it could not read.
    unread: BTreeSet<u64>,
    /// How many of the batches that were new had paid.
    paid: usize,
    /// An old payout may have the name.
    has_nameless: bool,
}

impl Wallet {
    /// [Cancels](Wallet::cancel) the id, and each batch of the payout that has it for a name. It goes on
    /// without its caller, and after a restart.
    pub async fn cancel_by_name(&self, name: &str) -> Result<Cancelled, WalletError> {
        let (cancel, batches) = self.store_name_cancel(name)?;
        self.run(async move |wallet| wallet.decide_name_cancel(cancel, batches).await).await
    }

    /// Whether this copy has a [cancel of the name](Wallet::cancel_by_name) that has yet to stop all that
    /// it can find.
    pub fn is_cancelling_name(&self, name: &str) -> Result<bool, WalletError> {
        self.read(|books| Ok(books.name_cancel(name)?.is_some_and(|it| !it.is_set_aside(books))))
    }

    /// Has `observer` told the name and `true` as each such cancel is stored, and `false` as it ends. It must
    /// not call the wallet. What it records outlives the store, for [`Wallet::recall_cancel`].
    pub fn observe_cancels(&self, observer: impl Fn(&str, bool) + 'static) {
        self.0.orders.cancels.observer.replace(Some(Box::new(observer)));
    }

    /// Stores a cancel of the name, unless the store still has it. It goes on as after a restart.
    pub fn recall_cancel(&self, name: &str) -> Result<(), WalletError> {
        if self.read(|books| books.name_cancel(name))?.is_none() {
            let (cancel, batches) = self.store_name_cancel(name)?;
            self.resume_name_cancel(cancel, batches);
        }
        Ok(())
    }

    /// Picks up those that an earlier run left unfinished.
    pub(super) fn reload_name_cancels(&self) -> Result<(), WalletError> {
        for cancel in self.read(|books| books.name_cancels())? {
            self.resume_name_cancel(cancel, Vec::new());
        }
        Ok(())
    }

    fn resume_name_cancel(&self, cancel: NameCancel, known: Vec<String>) {
        self.spawn(async move |wallet| {
            wallet.awake().await?;
            wallet.until(|| wallet.read(|books| Ok(!cancel.is_set_aside(books)))).await?;
            // A later cancel of the name goes on in its place.
            if wallet.holds_record(&cancel)? {
                wallet.decide_name_cancel(cancel, known).await?;
            }
            Ok(())
        });
    }

    fn tell_of_cancel(&self, name: &str, is_under_way: bool) {
        if let Some(observer) = &*self.0.orders.cancels.observer.borrow() {
            observer(name, is_under_way);
        }
    }

    /// How many cancels have yet to end, but for those that wait for a stalled cell.
    pub(crate) fn count_cancels(&self) -> Result<u64, WalletError> {
        let (ids, names) = self.read(|books| {
            let mut names = books.name_cancels()?;
            names.retain(|it| !it.is_set_aside(books));
            Ok((books.cancelled_ids()?, names))
        })?;
        let (stalled, moving): (Vec<_>, Vec<_>) = ids.iter().partition(|id| self.is_id_stalled(id));
        let waits =
            |it: &NameCancel| stalled.iter().any(|id| **id == it.name || it.batches.contains(*id));
        Ok((moving.len() + names.iter().filter(|it| !waits(it)).count()) as u64)
    }

    /// All of it reaches the disk together. Returns the batches that this copy knows of.
    fn store_name_cancel(&self, name: &str) -> Result<(NameCancel, Vec<String>), WalletError> {
        self.0.keys.spending()?;
        let mut cancel = NameCancel {
            name: name.to_owned(),
            nonce: self.client().random_bytes(),
            batches: BTreeSet::new(),
            unread: BTreeSet::new(),
        };
        self.store_cancel(name, cancel_of(name))?;
        self.tell_of_cancel(name, true);
        self.change(|books| books.save_name_cancel(&cancel))?;
        let (batches, _) = self.store_batch_cancels(&mut cancel)?;
        Ok((cancel, batches))
    }

    /// Returns the batches that are new to this cancel, and whether a payout with no known name may have more.
    fn store_batch_cancels(
        &self,
        cancel: &mut NameCancel,
    ) -> Result<(Vec<String>, bool), WalletError> {
        let booked = self.booked_payouts()?;
        let unbooked = self.unbooked_batches(&cancel.name, &booked)?;
        let booked = booked.into_iter().filter(|(_, payout)| payout.given() == Some(&cancel.name));
        let known: BTreeSet<_> = booked.map(|(id, _)| id).chain(unbooked.batches).collect();
        let new: Vec<_> = known.difference(&cancel.batches).cloned().collect();
        for id in &new {
            self.store_cancel(id, cancel_of(id))?;
            cancel.batches.insert(id.clone());
        }
        if !new.is_empty() && self.holds_record(cancel)? {
            self.change(|books| books.save_name_cancel(cancel))?;
        }
        // A file that this cancel has recognised no longer shows its name once a batch is stopped.
        Ok((new, unbooked.nameless.iter().any(|id| !cancel.batches.contains(id))))
    }

    fn holds_record(&self, cancel: &NameCancel) -> Result<bool, WalletError> {
        let stored = self.read(|books| books.name_cancel(&cancel.name))?;
        Ok(stored.is_some_and(|it| it.nonce == cancel.nonce))
    }

    async fn decide_name_cancel(
        &self,
        mut cancel: NameCancel,
        known: Vec<String>,
    ) -> Result<Cancelled, WalletError> {
        let name = cancel.name.clone();
        cancel.unread.clear();
        let stop_the_rest = async {
            let early = self.unless_id_stalled(&name, self.cancel(name.clone())).await;
            let (is_paid, paid) = match early {
                Some(is_paid) => (is_paid?, 0),
                // A stalled name has no verdict, which must not spare the batches.
                None => {
                    let paid = self.stop_new_batches(&mut cancel).await?.paid;
                    (self.cancel(name.clone()).await?, paid)
                }
            };
            let found = self.stop_new_batches(&mut cancel).await?;
            Ok((is_paid, Found { paid: paid + found.paid, ..found }))
        };
        let ((is_paid, Found { unread, paid, has_nameless }), more) =
            try_join(stop_the_rest, self.count_paid(known)).await?;
        // Those of an earlier run go on by their own records.
        try_join_all(cancel.batches.iter().map(|id| self.await_cancel(id))).await?;
        let (is_whole, batches) = (unread.is_empty(), cancel.batches.len());
        if self.holds_record(&cancel)? {
            if is_whole {
                self.tell_of_cancel(&name, false);
                self.change(|books| books.end_name_cancel(&name))?;
            } else {
                cancel.unread = unread;
                self.change(|books| books.save_name_cancel(&cancel))?;
                self.resume_name_cancel(cancel, Vec::new());
            }
            self.0.progress.notify_all();
        }
        self.durable().await?;
        Ok(match paid + more {
            _ if is_paid => Cancelled::Paid,
            _ if !is_whole => Cancelled::MayMissBatches,
            paid if has_nameless && (paid > 0 || !self.is_payments_id(&name)?) => {
                Cancelled::MayBeOldPayout
            }
            0 => Cancelled::Unpaid { batches },
            paid => Cancelled::PayoutPaid { paid, batches },
        })
    }

    /// Whether the name is known for a payment's. The doubt about an old payout may never end, and must
    /// not keep a shop from hearing that its own order is stopped.
    fn is_payments_id(&self, name: &str) -> Result<bool, WalletError> {
        Ok(is_derived(name)
            || matches!(self.order(name)?, OrderState::UnderWay(_))
            || self.read(|books| books.unpaid(name))?.is_some())
    }

    /// Reads the register, and stops the batches that are new in it.
    async fn stop_new_batches(&self, cancel: &mut NameCancel) -> Result<Found, WalletError> {
        let read = async |_| match self.read_archive().await {
            Ok(()) | Err(WalletError::UnreadPages) => {
                self.read(|books| Ok(books.places.unread.clone()))
            }
            Err(error) => Err(error),
        };
        // A derived id is a payment's own, and the way to cancel a batch whose booking is hidden.
        let unread =
            if is_derived(&cancel.name) { BTreeSet::new() } else { self.persist(read).await? };
        let (new, has_nameless) = self.store_batch_cancels(cancel)?;
        Ok(Found { unread, paid: self.count_paid(new).await?, has_nameless })
    }

    /// Cancels the ids, and counts those that had paid.
    async fn count_paid(&self, ids: Vec<String>) -> Result<usize, WalletError> {
        let paid = try_join_all(ids.into_iter().map(|id| self.cancel(id))).await?;
        Ok(paid.into_iter().filter(|is_paid| *is_paid).count())
    }
}
