//! Cancelling what a user names: an id, and the batches of any payout with that name.
//!
//! No copy can tell which of the two a user means, since an order may wait unseen at another. So one
//! entry stops both, "paid" is said only of the payment, and "not paid" only if it holds for both.
//! The cancel is on disk before it sends anything, and until it is in the log this copy's batches stand still.

use std::cell::RefCell;
use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::future::try_join_all;
use thistle_store::{StoreError, StoreExt, Table};

use super::register::{Cancel, IN_THE_LOG, Record};
use super::rows::{Digest, MAX_NAME_BYTES, Name};
use crate::books::Books;
use crate::order::{Stop, cancel_of, is_derived};
use crate::payment::Order;
use crate::search::Search;
use crate::{OpenOrder, OrderState, Payment, Wallet, WalletError, log};

/// Name to [`Stored`], for cancels that have yet to end.
const NAME_CANCELS: Table = Table(54);

/// What [`Wallet::cancel_by_name`] found. All that it found unpaid is stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cancelled {
    /// Nothing of that name has paid.
    Unpaid {
        /// How many batches a payout of this name has.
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
    /// No payment has this id, but a stalled cell hides whether an earlier release has paid a payout of
    /// this name. What it booked in a page that cannot be read is not stopped until some copy reads it.
    MayMissBatches,
    /// No payment has this id, and the batches that are booked under this name are stopped. But an earlier
    /// release may have paid some, or left some waiting here, and nothing shows their name.
    MayBeOldPayout,
}

#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
struct Stored {
    name: String,
    nonce: [u8; 16],
}

type Observer = Box<dyn Fn(&str, Option<[u8; 16]>)>;

#[derive(Default)]
pub(crate) struct Cancels(RefCell<Option<Observer>>);

impl Books {
    /// Release 0.4.0 kept more after these fields.
    fn name_cancels_from(&self, name: &str, limit: usize) -> Result<Vec<Stored>, StoreError> {
        let mut found = Vec::new();
        self.store.scan(NAME_CANCELS, name.as_bytes(), &mut |_, mut value| {
            found.push(
                Stored::deserialize(&mut value).map_err(|_| crate::books::missing("cancels")),
            );
            match found.len() < limit {
                true => std::ops::ControlFlow::Continue(()),
                false => std::ops::ControlFlow::Break(()),
            }
        })?;
        found.into_iter().collect()
    }

    fn name_cancels(&self) -> Result<Vec<Stored>, StoreError> {
        self.name_cancels_from("", usize::MAX)
    }

    fn name_cancel(&self, name: &str) -> Result<Option<Stored>, StoreError> {
        Ok(self.name_cancels_from(name, 1)?.pop().filter(|it| it.name == name))
    }

    /// Whether a user has ever cancelled the name, even with no answer.
    pub(super) fn was_cancelled(&self, name: &str) -> Result<bool, StoreError> {
        Ok(self.standing(&Name::Given(name.to_owned()))?.cancels > 0
            || self.name_cancel(name)?.is_some())
    }

    /// The cancels that this copy has stored, and the log lacks.
    fn unlogged_cancels(&self) -> Result<Vec<Stored>, StoreError> {
        let mut unlogged = Vec::new();
        for stored in self.name_cancels()? {
            if !self.has_counted(&stored.nonce)? {
                unlogged.push(stored);
            }
        }
        Ok(unlogged)
    }

    /// Whether an order of this id must wait for one of those. Its booking may have yet to be imported.
    pub fn is_payout_being_cancelled(&self, id: &str) -> Result<bool, StoreError> {
        if Digest::in_id(id).is_none() {
            return Ok(false);
        }
        let payout = self.payout_of(id)?;
        if payout.is_none() && self.import.is_needless {
            return Ok(false);
        }
        let is_meant =
            |it: &Stored| payout.as_ref().is_none_or(|own| own.given() == Some(&it.name));
        Ok(self.unlogged_cancels()?.iter().any(is_meant))
    }
}

impl Wallet {
    /// [Cancels](Wallet::cancel) the id, and stops the payout that has it for a name until a later run
    /// books that again. It goes on without its caller, and after a restart.
    pub async fn cancel_by_name(&self, name: &str) -> Result<Cancelled, WalletError> {
        let cancel = self.store_name_cancel(name, self.client().random_bytes())?;
        self.run(async move |wallet| {
            let is_paid = wallet.decide_name_cancel(&cancel).await?;
            if is_paid { Ok(Cancelled::Paid) } else { wallet.fate_of_payout(&cancel.name).await }
        })
        .await
    }

    /// Whether this copy has a [cancel of the name](Wallet::cancel_by_name) that the log lacks.
    pub fn is_cancelling_name(&self, name: &str) -> Result<bool, WalletError> {
        self.read(|books| match books.name_cancel(name)? {
            Some(stored) => Ok(!books.has_counted(&stored.nonce)?),
            None => Ok(false),
        })
    }

    /// The batches under way that a logged cancel of this name came too late for.
    pub fn committed_batches(&self, name: &str) -> Result<Vec<OpenOrder>, WalletError> {
        let standing = self.read(|books| books.standing(&Name::Given(name.to_owned())))?;
        let mut committed = Vec::new();
        for (id, _) in standing.batches.iter().filter(|_| standing.is_stopped) {
            if self.is_id_taken(id)?
                && !self.is_cancelling_name(name)?
                && let OrderState::UnderWay(order) = self.order(id)?
            {
                committed.push(order);
            }
        }
        Ok(committed)
    }

    /// Has `observer` told the name and the nonce of each such cancel as it is stored, and the name alone as it ends.
    /// It must not call the wallet. What it records outlives the store, for [`Wallet::recall_cancel`].
    pub fn observe_cancels(&self, observer: impl Fn(&str, Option<[u8; 16]>) + 'static) {
        self.0.name_cancels.0.replace(Some(Box::new(observer)));
    }

    /// Stores a cancel that the observer has recorded, unless the store still has it or has seen it end. It goes
    /// on as after a restart. Releases up to 0.5.0 recorded no nonce.
    pub fn recall_cancel(&self, name: &str, nonce: Option<[u8; 16]>) -> Result<(), WalletError> {
        let nonce = nonce.unwrap_or_else(|| self.client().random_bytes());
        if let Some(stored) = self.read(|books| books.name_cancel(name))? {
            if stored.nonce != nonce {
                self.tell_of_cancel(name, Some(stored.nonce));
            }
        } else if self.read(|books| books.has_counted(&nonce))? {
            self.tell_of_cancel(name, None);
        } else {
            let cancel = self.store_name_cancel(name, nonce)?;
            self.resume_cancel(cancel.name.clone());
            self.resume_name_cancel(cancel);
        }
        Ok(())
    }

    /// Picks up the cancels of names that an earlier run left unfinished.
    pub(crate) fn reload_name_cancels(&self) -> Result<(), WalletError> {
        let stored = self.read(Books::name_cancels)?;
        stored.into_iter().for_each(|cancel| self.resume_name_cancel(cancel));
        Ok(())
    }

    /// How many of those have yet to end, but for those that wait for a stalled cell. A sync waits for them.
    pub(crate) fn count_name_cancels(&self) -> Result<u64, WalletError> {
        let mut stored = self.read(Books::name_cancels)?;
        let unlogged = self.read(Books::unlogged_cancels)?;
        stored.retain(|it| unlogged.contains(it) || !self.is_id_stalled(&it.name));
        Ok(stored.len() as u64)
    }

    /// Has the log take this copy's cancel of the name, if there is one. It wakes no order.
    pub(super) async fn log_cancel_of(&self, name: &str) -> Result<(), WalletError> {
        match self.read(|books| books.name_cancel(name))? {
            Some(cancel) if !self.is_watch_only() => self.log_name_cancel(&cancel).await,
            _ => Ok(()),
        }
    }

    fn resume_name_cancel(&self, cancel: Stored) {
        self.spawn(async move |wallet| {
            wallet.awake().await?;
            // A later cancel of the name goes on in its place.
            if wallet.holds(&cancel)? {
                wallet.log_name_cancel(&cancel).await?;
                wallet.await_cancel(&cancel.name).await?;
                wallet.end_name_cancel(&cancel)?;
            }
            Ok(())
        });
    }

    fn holds(&self, cancel: &Stored) -> Result<bool, WalletError> {
        Ok(self.read(|books| books.name_cancel(&cancel.name))?.as_ref() == Some(cancel))
    }

    fn tell_of_cancel(&self, name: &str, nonce: Option<[u8; 16]>) {
        if let Some(observer) = &*self.0.name_cancels.0.borrow() {
            observer(name, nonce);
        }
    }

    /// All of it reaches the disk together.
    fn store_name_cancel(&self, name: &str, nonce: [u8; 16]) -> Result<Stored, WalletError> {
        self.0.keys.spending()?;
        if name.len() > MAX_NAME_BYTES {
            return Err(WalletError::Oversized);
        }
        let cancel = Stored { name: name.to_owned(), nonce };
        self.store_cancel(name, cancel_of(name))?;
        self.tell_of_cancel(name, Some(nonce));
        self.change(|books| books.store.save(NAME_CANCELS, name.as_bytes(), &cancel))?;
        let batches = self.read(|books| books.standing(&Name::Given(name.to_owned())))?.batches;
        batches.iter().for_each(|(id, _)| self.halt_order(id));
        Ok(cancel)
    }

    /// Says whether the payment with the name for its id had been made.
    async fn decide_name_cancel(&self, cancel: &Stored) -> Result<bool, WalletError> {
        self.log_name_cancel(cancel).await?;
        let is_paid = self.cancel(cancel.name.clone()).await?;
        self.end_name_cancel(cancel)?;
        self.durable().await?;
        Ok(is_paid)
    }

    async fn log_name_cancel(&self, Stored { name, nonce }: &Stored) -> Result<(), WalletError> {
        self.durable().await?;
        if self.read(|books| books.has_counted(nonce))? {
            return Ok(());
        }
        // An id whose old slot is silent must not spare the batches. Its own cancel goes on.
        let is_known = self.consult_all(std::slice::from_ref(name)).await?.is_empty();
        let closes_id = is_known && cancel_of(name) == Stop::Close;
        let cancel = Cancel { name: name.clone(), nonce: *nonce, closes_id };
        self.record(&log::Record::Payout(Record::Cancel(cancel))).await?;
        self.0.progress.notify_all();
        Ok(())
    }

    fn end_name_cancel(&self, cancel: &Stored) -> Result<(), WalletError> {
        if self.holds(cancel)? {
            self.tell_of_cancel(&cancel.name, None);
            self.change(|books| books.store.delete(NAME_CANCELS, cancel.name.as_bytes()))?;
            self.0.progress.notify_all();
        }
        Ok(())
    }

    /// What a payout had paid when it was stopped.
    async fn fate_of_payout(&self, name: &str) -> Result<Cancelled, WalletError> {
        // A derived id is a payment's own, and the way to cancel a batch whose booking is in a gap.
        let may_be_hidden = !is_derived(name);
        let is_surveyed = !may_be_hidden || self.survey_old_coins().await?;
        let booked = self.read(|books| books.standing(&Name::Given(name.to_owned())))?.batches;
        let mut old = Vec::new();
        for (id, _) in booked.iter().filter(|(_, place)| *place != IN_THE_LOG) {
            old.extend(self.read(|books| books.may_have_paid_unseen(id))?.then(|| id.clone()));
        }
        let is_silent = !self.consult_all(&old).await?.is_empty();
        let (mut batches, has_nameless) = self.stop_unbooked(name).await?;
        batches.extend(booked.into_iter().map(|(id, _)| id));
        let mut late = Vec::new();
        for id in &batches {
            match self.read(|books| books.has_batch_paid(id))? {
                true => late.push(self.goes_through(id)),
                false => {
                    self.finish_stop(id).await?;
                    self.await_halted_order(id).await?;
                }
            }
        }
        let paid = try_join_all(late).await?.into_iter().filter(|is_paid| *is_paid).count();
        self.explain_old_joins().await?;
        self.durable().await?;
        let doubts = self.read(Books::old_doubts)?;
        let may_be_old = has_nameless || doubts.lost_plans > 0 || !is_surveyed;
        Ok(match (paid, batches.len()) {
            _ if is_silent || (may_be_hidden && doubts.unread > 0) => Cancelled::MayMissBatches,
            (1.., _) if has_nameless => Cancelled::MayBeOldPayout,
            (0, _) if may_be_hidden && may_be_old => Cancelled::MayBeOldPayout,
            (0, batches) => Cancelled::Unpaid { batches },
            (paid, batches) => Cancelled::PayoutPaid { paid, batches },
        })
    }

    /// Decides any stop of the batch that is stored here. One of an earlier run would wait for the wallet to wake.
    pub(super) async fn finish_stop(&self, id: &str) -> Result<(), WalletError> {
        if self.read(|books| books.cancel(id))?.is_some() {
            self.unless_id_stalled(id, self.is_paid(id.to_owned())).await.transpose()?;
        }
        Ok(())
    }

    /// A batch that release 0.2.0 left in another folder shows only in its coins. So this has the log say of
    /// each coin that it is spent, or that no such batch may spend it. False if some coin stays in doubt.
    async fn survey_old_coins(&self) -> Result<bool, WalletError> {
        if self.0.keys.is_new_seed {
            return Ok(true);
        }
        let survey = async {
            match self.0.freshness.has_searched() {
                true => self.import_old().await?,
                false => Search::new(self).collect().await?,
            }
            // This folder's own drafts hold their coins.
            Ok(self.check_old_coins().await? || !self.drafted_orders()?.is_empty())
        };
        let is_whole = match survey.await {
            Err(WalletError::Unavailable) => false,
            is_whole => is_whole?,
        };
        self.await_archive().await?;
        Ok(is_whole && !self.read(|books| Ok(books.frost.hides_a_doubt))?)
    }

    /// Stops the batches that release 0.2.0 left waiting here under the name. Returns those and its paid
    /// ones, and whether a payout of that release may have the name unseen.
    async fn stop_unbooked(&self, name: &str) -> Result<(BTreeSet<String>, bool), WalletError> {
        let network = self.0.keys.network;
        let order = |OpenOrder { id, recipients, .. }| {
            Order::new(&Payment { id: Some(id), recipients }, network).ok()
        };
        let waiting: Vec<_> = self.drafted_orders()?.into_iter().filter_map(order).collect();
        let files = self.read(|books| books.old_files(network, &[name.to_owned()], &waiting))?;
        let named = files.iter().filter(|it| it.payout.given() == Some(name));
        let ids: BTreeSet<_> =
            named.flat_map(|it| &it.batches).map(|(_, it)| it.id.clone()).collect();
        let stops = waiting.into_iter().filter_map(|it| it.id).filter(|id| ids.contains(id));
        try_join_all(stops.map(|id| self.cancel(id))).await?;
        Ok((ids, files.iter().any(|it| it.is_nameless())))
    }
}
