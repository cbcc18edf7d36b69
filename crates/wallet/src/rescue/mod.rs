//! Moving the coins out of a wallet whose log has lost its quorum.
//!
//! The log is what keeps two copies from signing one coin twice. In its place stand the owner's word that no other
//! copy runs, and all that this one can find out:
//!
//! ```text
//! salvage the log ─► claim the notes ─► survey ─► finish the open transactions ─► sweep
//!                                         ^─────────── their change ───────────┘
//! ```
//!
//! `survey` reads every coin's key before anything is signed, and `sweep` moves the coins that are free.

mod survey;
mod sweep;

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

use thistle_books::{Books, Stage};
use thistle_client::sync::Semaphore;
use thistle_money::{Amount, PublicKeys, TxId, WalletAddress};
use thistle_store::StoreError;

use crate::claim::Collector;
use crate::search::Search;
use crate::{InvalidPayment, Wallet, WalletError};
use survey::Survey;

/// What a rescue has moved, and what it has not.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RescueReport {
    /// What all the rescues in this store have paid to new wallets.
    pub moved: Amount,
    /// Coins that are on their way to the new wallet, or in a payment that was begun before. A repeat goes on with them.
    pub unfinished: Amount,
    /// Coins that a stalled cell holds, or whose parents it does. A repeat moves them if it reopens.
    pub frozen: Amount,
    /// Coins that may have signed another transaction, which this copy cannot finish. To move them could burn them.
    pub withheld: Amount,
    /// Announced payments that may be final, and that could not be checked.
    pub unknown_notes: u64,
    /// A stalled cell holds an inbox, or hides a payment in some other way.
    pub has_stalled_records: bool,
    /// The store began from the seed alone, or has met payments that neither it nor the homes have. The last home
    /// may lack the latest income, so coins may be unknown.
    pub lacks_records: bool,
    /// The ids of the orders that were waiting here, and that this store will never pay.
    pub dropped_orders: Vec<String>,
}

impl RescueReport {
    /// Whether no money is known to be left, and nothing suggests that any is hidden.
    pub fn is_whole(&self) -> bool {
        [self.unfinished, self.frozen, self.withheld] == [Amount::ZERO; 3]
            && self.unknown_notes == 0
            && !self.has_stalled_records
            && !self.lacks_records
    }
}

/// Why a rescue gave no report. It can be repeated after each.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RescueError {
    /// The log has a quorum outside the listed stalled cells.
    #[error(
        "the network does not list two of this wallet's homes as stalled, so it needs no rescue. \
         Nothing was changed; to move its money, `send` all of it"
    )]
    Needless,
    /// The address cannot be paid.
    #[error("{0}. Nothing was changed")]
    Invalid(InvalidPayment),
    /// The money would stay in this wallet.
    #[error("that address is this wallet's own. `create` a new wallet, and give its address")]
    OwnAddress,
    /// The new wallet could not be told of its coins.
    #[error("stalled cells hold both inboxes of that address; give another")]
    Unreachable,
    /// The network or the store failed.
    #[error(transparent)]
    Wallet(#[from] WalletError),
}

pub(crate) struct Rescue {
    stage: Cell<Stage>,
    /// The open transactions that this run has found safe to sign.
    cleared: RefCell<BTreeSet<TxId>>,
    turn: Semaphore,
}

impl Rescue {
    pub fn load(books: &Books) -> Result<Self, StoreError> {
        let stage = Cell::new(books.stage_of_rescue()?);
        Ok(Self { stage, cleared: RefCell::default(), turn: Semaphore::new(1) })
    }
}

impl Wallet {
    /// Moves every coin that it safely can to the wallet at `to`, if two of this one's homes are stalled. **The caller
    /// vouches that no other copy with the seed runs, or ever will.** One that does may burn coins.
    ///
    /// Payments that were proposed to the log are finished first, and other orders are never paid. From then on this
    /// store [can do nothing else](WalletError::Rescued). The call may be cut short and repeated at any time, and at
    /// another store if `to` is the same.
    pub async fn rescue(&self, to: WalletAddress) -> Result<RescueReport, RescueError> {
        self.run(async move |wallet| {
            let _turn = wallet.0.rescue.turn.acquire().await;
            wallet.check_rescue(to).await?;
            let keys = wallet.payee_of_rescue(to)?;
            if !wallet.is_rescued() {
                wallet.enter_stage(Stage::Begun)?;
            }
            wallet.0.rescue.cleared.take();
            wallet.go_offline();
            wallet.0.log.abandon();
            wallet.durable().await?;
            wallet.find_coins().await?;
            // The log may have told of more addresses.
            wallet.payee_of_rescue(to)?;
            let mut survey = Survey::new(&wallet, keys);
            survey.run().await?;
            wallet.sweep(survey.free_coins().await?, keys).await?;
            let report = wallet.report_rescue(&survey)?;
            wallet.durable().await?;
            Ok(report)
        })
        .await
    }

    /// Fails if a [rescue](Self::rescue) would not begin. It changes nothing.
    pub async fn check_rescue(&self, to: WalletAddress) -> Result<(), RescueError> {
        self.0.keys.spending()?;
        let keys = self.payee_of_rescue(to)?;
        self.learn_stalls().await;
        let is_needed = || self.is_rescued() || self.0.log.is_stalled(&self.client().stalls());
        if !is_needed() {
            // Homes that are silent and not listed are no proof of either. Any answer may bring the list.
            let read = self.0.log.read().await.map_err(WalletError::from);
            if !is_needed() {
                return Err(read.map_or_else(RescueError::from, |_| RescueError::Needless));
            }
        }
        let is_reachable = self.can_reach_recipients(&sweep::order(keys, Amount(1)));
        if is_reachable { Ok(()) } else { Err(RescueError::Unreachable) }
    }

    /// Whether a [rescue](Self::rescue) has begun in this store.
    pub fn is_rescued(&self) -> bool {
        self.0.rescue.stage.get() != Stage::Unneeded
    }

    /// Fails if one has.
    pub fn check_unrescued(&self) -> Result<(), WalletError> {
        if self.is_rescued() { Err(WalletError::Rescued) } else { Ok(()) }
    }

    /// A salvaged intent may never have been decided, and its coins may have signed another.
    pub(crate) fn may_finish(&self, transaction: &TxId) -> bool {
        !self.is_rescued() || self.0.rescue.cleared.borrow().contains(transaction)
    }

    fn enter_stage(&self, stage: Stage) -> Result<(), WalletError> {
        self.0.rescue.stage.set(stage);
        self.change(|books| books.enter_stage(stage))
    }

    fn is_outdated(&self) -> bool {
        self.0.rescue.stage.get() == Stage::Outdated
    }

    fn payee_of_rescue(&self, to: WalletAddress) -> Result<PublicKeys, RescueError> {
        for number in self.address_numbers()? {
            if self.address_at(number)? == Some(to) {
                return Err(RescueError::OwnAddress);
            }
        }
        let keys = to.keys_on(self.0.keys.network);
        keys.map_err(|error| RescueError::Invalid(InvalidPayment::Address(error)))
    }

    /// The notes stay in their inboxes, since nothing logs them. So another store finds them too.
    async fn find_coins(&self) -> Result<(), WalletError> {
        self.heed_stalls()?;
        match self.0.log.salvage().await {
            // Homes have returned, and an earlier salvage has folded entries that lost.
            Err(thistle_log::Error::Contradicted) => self.enter_stage(Stage::Outdated)?,
            salvaged => salvaged?,
        }
        if !self.is_imported()? {
            return Err(WalletError::UnreadPages);
        }
        let (search, collector) = (Search::new(self), Collector(self));
        collector.find_treasury()?;
        search.take_new_notes().await?;
        collector.retry(collector.waiting_claims()?).await?;
        self.heed_stalls()
    }

    /// Finishes these open transactions, for as long as some keep ending.
    async fn finish_cleared(&self, transactions: &[TxId]) -> Result<(), WalletError> {
        // Whatever may be signed is on disk first.
        self.durable().await?;
        self.0.rescue.cleared.borrow_mut().extend(transactions);
        transactions.iter().for_each(|it| self.finish_transfer(it));
        let open = || transactions.iter().filter(|it| self.0.transfers.get(it).is_some()).count();
        self.wait_while_progressing(|| Ok(open() as u64)).await
    }

    fn report_rescue(&self, survey: &Survey<'_>) -> Result<RescueReport, WalletError> {
        self.heed_stalls()?;
        let mut dropped_orders = Vec::new();
        for id in self.read(Books::placed_orders)?.into_iter().filter_map(|it| it.order.id) {
            if !self.is_id_taken(&id)? {
                self.write(|books| books.drop_for_rescue(&id))?;
                dropped_orders.push(id);
            }
        }
        Ok(RescueReport {
            moved: self.read(Books::swept)?,
            unknown_notes: self.0.claims.count_unknown(),
            has_stalled_records: self.hides_records(),
            lacks_records: self.is_outdated() || self.is_restoring(),
            dropped_orders,
            ..survey.what_is_left()?
        })
    }
}
