//! Moving the coins out of a wallet whose log has lost its quorum.
//!
//! The log is what keeps two copies from signing one coin twice. In its place stand the owner's word that no other
//! copy runs, and all that this one can find out:
//!
//! ```text
//! salvage the log ─► claim the notes ─► survey ─► end the open transactions ─► sweep
//!                                         ^────────── their change ─────────┘
//! ```
//!
//! `survey` reads every coin's key before anything is signed, and `sweep` moves the coins that are free.

mod survey;
mod sweep;
mod theft;

use thistle_books::{Books, InvalidPayment, Stage, WalletError};
use thistle_client::sync::Semaphore;
use thistle_money::{Amount, PublicKeys, TxId, WalletAddress};

use crate::context::{Result, part};
use crate::dispatcher::Dispatcher;
use crate::receiving::Receiving;
use crate::transfers::Transfers;
use crate::watching::{Search, Watching};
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
    /// The ids of the orders that were waiting here, only proposed or overtaken, and that this store will never pay.
    pub dropped_orders: Vec<String>,
    /// Those ids come here instead if the store `lacks_records`, since another may have paid them.
    pub unknown_orders: Vec<String>,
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
    /// The store has read what a thief may have written.
    #[error(
        "this folder has read what desks have written, which a thief may have forged. Nothing was changed; \
         `restore --offline` the seed words into a new folder, and run this there"
    )]
    Tainted,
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

part! {
    pub(crate) struct Rescue(
        context, transfers: Transfers, receiving: Receiving, dispatcher: Dispatcher, watching: Watching
    ) {
        turn: Semaphore = Semaphore::new(1),
    }
}

impl Rescue {
    pub async fn rescue(&self, to: WalletAddress) -> Result<RescueReport, RescueError> {
        self.run(async move |this| {
            let _turn = this.turn.acquire().await;
            this.check_rescue(to).await?;
            let keys = this.payee_of_rescue(to)?;
            if !this.is_rescued() {
                this.enter_stage(Stage::Begun)?;
            }
            this.transfers.forget_cleared();
            this.watching.go_offline();
            this.log.abandon();
            this.durable().await?;
            this.find_coins().await?;
            // The log may have told of more addresses.
            this.payee_of_rescue(to)?;
            let mut survey = Survey::new(&this, keys);
            survey.run().await?;
            this.sweep(survey.free_coins().await?, keys).await?;
            let report = this.report_rescue(&survey)?;
            this.durable().await?;
            Ok(report)
        })
        .await
    }

    pub async fn check_rescue(&self, to: WalletAddress) -> Result<(), RescueError> {
        self.keys.spending()?;
        let keys = self.payee_of_rescue(to)?;
        self.learn_stalls().await;
        let is_needed = || self.is_rescued() || self.log.is_stalled(&self.client().stalls());
        if !is_needed() {
            // Homes that are silent and not listed are no proof of either. Any answer may bring the list.
            let read = self.log.read().await.map_err(WalletError::from);
            if !is_needed() {
                return Err(read.map_or_else(RescueError::from, |_| RescueError::Needless));
            }
        }
        let is_reachable = self.can_reach_recipients(&sweep::order(keys, Amount(1)));
        if is_reachable { Ok(()) } else { Err(RescueError::Unreachable) }
    }

    fn payee_of_rescue(&self, to: WalletAddress) -> Result<PublicKeys, RescueError> {
        if self.receiving.is_own_address(to)? {
            return Err(RescueError::OwnAddress);
        }
        let keys = to.keys_on(self.keys.network);
        keys.map_err(|error| RescueError::Invalid(InvalidPayment::Address(error)))
    }

    /// The notes stay in their inboxes, since nothing logs them. So another store finds them too.
    async fn find_coins(&self) -> Result<()> {
        self.heed_stalls()?;
        match self.salvage().await? {
            // Homes have returned, and an earlier salvage has folded entries that lost.
            Err(thistle_log::Error::Contradicted) => self.enter_stage(Stage::Outdated)?,
            salvaged => salvaged?,
        }
        if !self.is_imported()? {
            return Err(WalletError::UnreadPages);
        }
        let (search, receiving) = (Search::new(&self.watching), &self.receiving);
        receiving.find_treasury()?;
        search.take_new_notes().await?;
        receiving.retry(receiving.waiting_claims()?).await?;
        self.heed_stalls()
    }

    /// Finishes these open transactions, for as long as some keep ending.
    async fn finish_cleared(&self, transactions: &[TxId]) -> Result<()> {
        // Whatever may be signed is on disk first.
        self.durable().await?;
        self.transfers.clear_to_finish(transactions);
        transactions.iter().for_each(|it| self.transfers.finish_transfer(it));
        let open = || transactions.iter().filter(|it| self.transfers.get(it).is_some()).count();
        self.wait_while_progressing([&self.transfers.signal], || Ok(open() as u64)).await
    }

    fn report_rescue(&self, survey: &Survey<'_>) -> Result<RescueReport> {
        self.heed_stalls()?;
        let lacks_records = self.is_outdated() || self.is_restoring();
        let unpaid = [self.read(Books::dropped_for_rescue)?, survey.overtaken_orders()].concat();
        let (dropped_orders, unknown_orders) =
            if lacks_records { (Vec::new(), unpaid) } else { (unpaid, Vec::new()) };
        Ok(RescueReport {
            moved: self.read(Books::swept)?,
            unknown_notes: self.receiving.count_unknown(),
            has_stalled_records: self.receiving.hides_records(),
            lacks_records,
            dropped_orders,
            unknown_orders,
            ..survey.what_is_left()?
        })
    }
}
