//! Moving the coins out of a wallet whose log has lost its quorum.
//!
//! The log is what keeps two copies from signing one coin twice. In its place stand the owner's word that no other
//! copy runs, and all that this one can find out:
//!
//! ```text
//! salvage the log ─► claim the notes ─► survey ─► end the open transactions ─► sweep
//!                           ^             ^────────── their change ─────────┘      │
//!                           └──────────────────── notes that came meanwhile ───────┘
//! ```
//!
//! `survey` reads every coin's key before anything is signed, `sweep` moves the coins that are free, and `report`
//! accounts for the rest.

mod report;
mod survey;
mod sweep;
mod theft;

use std::collections::BTreeSet;

use futures_util::{StreamExt, stream};
use thistle_books::{InvalidPayment, MAX_ADDRESSES, Stage, WalletError};
use thistle_client::sync::Semaphore;
use thistle_money::{Amount, PublicKeys, TxId, WalletAddress};

use crate::context::{Result, part};
use crate::dispatcher::Dispatcher;
use crate::payout::Payouts;
use crate::receiving::Receiving;
use crate::transfers::Transfers;
use crate::watching::{Search, Watching};
pub use report::{RescueReport, UnpaidPayout, Untold};
use survey::Survey;

const NEXT_ADDRESSES: u32 = 16;
/// Steady income must not keep a rescue from ending.
const MAX_LATE_ROUNDS: u32 = 3;
const LISTINGS_IN_FLIGHT: usize = 64;

/// Whether a rescue sweeps the coins that might burn: see [`RescueReport::at_risk`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Risk {
    /// They are withheld.
    Refused,
    /// One of them burns, or strands a payment's other coins, if a copy died as it began to spend it.
    Accepted,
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
        context, transfers: Transfers, receiving: Receiving, dispatcher: Dispatcher, watching: Watching,
        payouts: Payouts
    ) {
        turn: Semaphore = Semaphore::new(1),
    }
}

impl Rescue {
    pub async fn rescue(&self, to: WalletAddress) -> Result<RescueReport, RescueError> {
        self.rescue_with(to, Risk::Refused).await
    }

    pub async fn rescue_with(
        &self,
        to: WalletAddress,
        risk: Risk,
    ) -> Result<RescueReport, RescueError> {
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
            let mut late_rounds = 0..MAX_LATE_ROUNDS;
            loop {
                let mut report = this.move_coins(to, keys, risk).await?;
                if this.find_addresses(&mut report).await?
                    || this.find_late_coins(&mut report).await? && late_rounds.next().is_some()
                {
                    continue;
                }
                return Ok(this.durable().await.map(|()| report)?);
            }
        })
        .await
    }

    async fn move_coins(
        &self,
        to: WalletAddress,
        keys: PublicKeys,
        risk: Risk,
    ) -> Result<RescueReport, RescueError> {
        let has_log = self.find_coins().await?;
        // The log may have told of more addresses.
        self.payee_of_rescue(to)?;
        let mut survey = Survey::new(self, keys, risk);
        survey.run().await?;
        self.sweep(survey.free_coins().await?, keys).await?;
        Ok(self.report(&survey, has_log)?)
    }

    /// Looks for notes at the addresses that only the stalled homes may know of: at the next few, and at all before it
    /// lets the report be whole. Whether it has found any.
    async fn find_addresses(&self, report: &mut RescueReport) -> Result<bool> {
        let first = self.address_numbers()?.rfind(|it| *it < MAX_ADDRESSES).unwrap_or(0) + 1;
        let end = if report.is_whole() { MAX_ADDRESSES } else { first + NEXT_ADDRESSES };
        let list = async |number| (number, self.list_all_notes(number).await);
        let mut listings =
            stream::iter(first..end.min(MAX_ADDRESSES)).map(list).buffered(LISTINGS_IN_FLIGHT);
        let mut last = None;
        while let Some((number, listed)) = listings.next().await {
            match listed {
                Ok((notes, _)) => last = notes.first().map(|_| number).or(last),
                Err(WalletError::Unavailable) => {
                    report.has_stalled_records = true;
                    break;
                }
                Err(error) => return Err(error),
            }
        }
        last.inspect(|number| self.books.borrow_mut().expect_address(*number));
        Ok(last.is_some())
    }

    /// Takes in what has come since the notes were claimed, such as a payment to itself that the survey has finished,
    /// and counts it as unfinished. Whether there is any.
    async fn find_late_coins(&self, report: &mut RescueReport) -> Result<bool> {
        let known = BTreeSet::from_iter(self.coins()?.into_iter().map(|it| it.key));
        match self.claim_notes().await {
            Err(WalletError::Unavailable) => report.has_stalled_records = true,
            claimed => claimed?,
        }
        report.unknown_notes = report.unknown_notes.max(self.receiving.count_unknown());
        report.has_stalled_records |= self.receiving.hides_records();
        let mut late = self.coins()?;
        late.retain(|it| !known.contains(&it.key));
        let Amount(units) = &mut report.unfinished;
        late.iter().for_each(|it| *units = units.saturating_add(it.amount.0));
        Ok(!late.is_empty())
    }

    pub fn needs_rescue(&self) -> bool {
        !self.is_rescued() && self.log.is_stalled(&self.client().stalls())
    }

    pub async fn check_rescue(&self, to: WalletAddress) -> Result<(), RescueError> {
        self.keys.spending()?;
        let keys = self.payee_of_rescue(to)?;
        self.learn_stalls().await;
        let is_needed = || self.is_rescued() || self.needs_rescue();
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

    /// The notes stay in their inboxes, since nothing logs them. So another store finds them too. False if no home, or
    /// some page, of the log could be read.
    async fn find_coins(&self) -> Result<bool> {
        self.heed_stalls()?;
        let has_log = match self.salvage().await? {
            // Homes have returned, and an earlier salvage has folded entries that lost.
            Err(thistle_log::Error::Contradicted) => {
                self.enter_stage(Stage::Outdated).map(|()| false)?
            }
            salvaged => salvaged?,
        };
        if !self.is_imported()? {
            return Err(WalletError::UnreadPages);
        }
        self.receiving.find_treasury()?;
        self.claim_notes().await.map(|()| has_log)
    }

    async fn claim_notes(&self) -> Result<()> {
        Search::new(&self.watching).take_new_notes().await?;
        self.receiving.retry(self.receiving.waiting_claims()?).await?;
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
}
