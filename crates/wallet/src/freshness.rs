//! The one test of "up to date".
//!
//! A copy of a wallet is up to date when
//!
//! 1. it knows the past: its keys were made in this run, or in this run it has read every inbox and
//!    the archive, and has looked at every coin since it last learnt of one that it had missed;
//! 2. no coin is in doubt, unless it is shown as frozen;
//! 3. every note has had an answer, or is known to wait for a stalled cell; and
//! 4. no stalled cell may hide a note or a page from it.
//!
//! That is as of its last look, since another copy tells nobody when it pays. So whatever is shown
//! to a person comes from [`Wallet::checked_balance`], which looks again.

use std::cell::Cell;
use std::time::Duration;

use futures_util::future::join;
use thistle_protocol::Time;

use crate::books::{Books, PARKED};
use crate::search::Search;
use crate::{Balance, Wallet, WalletError};

/// The pause after a look, and what each coin, inbox and parked note adds: callers can cost 500 reads a second.
const LOOK_GAP: Duration = Duration::from_millis(20);
const LOOK_GAP_PER_ITEM: Duration = Duration::from_millis(2);
/// A wallet that keeps its coins merged never waits for their share of the pause.
const FREE_ITEMS: u64 = 256;

pub(crate) struct Freshness {
    is_newborn: Cell<bool>,
    /// How often this run has had cause to think that it missed something.
    doubts: Cell<u64>,
    /// That count when the last whole search began.
    searched: Cell<Option<u64>>,
    /// [`Books::strays`] when the last survey of all coins began.
    pub surveyed: Cell<u64>,
    /// When the last survey began.
    pub surveyed_at: Cell<Option<Time>>,
    /// A sync is running for orders that the balance does not cover.
    pub is_sought: Cell<bool>,
    receipts: Looks,
    coins: Looks,
}

/// Looks of one kind. They run one at a time, and each serves all who asked before it began.
#[derive(Default)]
struct Looks {
    wanted: Cell<u64>,
    begun: Cell<u64>,
    ended: Cell<u64>,
    rest_until: Cell<Option<Time>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Scope {
    Receipts,
    Coins,
}

/// The beginning of a search.
#[derive(Clone, Copy)]
pub(crate) struct Start(u64);

impl Freshness {
    pub fn new(books: &Books) -> Self {
        Self {
            is_newborn: Cell::new(books.is_new && !books.totals.restoring),
            doubts: Cell::new(0),
            searched: Cell::new(None),
            surveyed: Cell::new(0),
            surveyed_at: Cell::new(None),
            is_sought: Cell::new(false),
            receipts: Looks::default(),
            coins: Looks::default(),
        }
    }

    pub fn is_newborn(&self) -> bool {
        self.is_newborn.get()
    }

    /// Whether a search has found all that there was, and nothing has cast doubt on it since.
    pub fn has_searched(&self) -> bool {
        self.searched.get() == Some(self.doubts.get())
    }

    pub fn knows_the_past(&self) -> bool {
        self.is_newborn() || self.has_searched()
    }

    /// Whether the coin that a watched note brings needs no peek. A note is pushed when it is first
    /// posted, so if that was after the last survey began, no copy had spent its coin by then.
    pub fn is_unspent(&self, pushed_at: Option<Time>) -> bool {
        match self.surveyed_at.get() {
            None => self.is_newborn(),
            surveyed_at => pushed_at >= surveyed_at,
        }
    }

    /// Something may have been missed that only a whole search would find.
    pub fn doubt(&self) {
        self.is_newborn.set(false);
        self.doubts.update(|count| count + 1);
    }

    pub fn start(&self) -> Start {
        Start(self.doubts.get())
    }

    pub fn searched_from(&self, Start(doubts): Start) {
        self.searched.set(self.searched.get().max(Some(doubts)));
    }

    pub fn are_coins_checked(&self, books: &Books) -> bool {
        books.doubted_coins == 0 && books.strays == self.surveyed.get()
    }

    fn looks(&self, scope: Scope) -> &Looks {
        match scope {
            Scope::Receipts => &self.receipts,
            Scope::Coins => &self.coins,
        }
    }
}

impl Wallet {
    /// Whether this copy began from the seed alone, and has never yet been up to date.
    pub fn is_restoring(&self) -> bool {
        self.0.books.borrow().totals.restoring
    }

    pub(crate) fn is_up_to_date(&self) -> bool {
        self.knows(Scope::Coins, self.0.freshness.knows_the_past())
    }

    fn knows(&self, scope: Scope, knows_the_past: bool) -> bool {
        let are_coins_checked = || self.read(|books| Ok(self.0.freshness.are_coins_checked(books)));
        knows_the_past
            && !self.0.books.borrow().hides_records()
            && self.0.claims.are_all_answered()
            && (scope == Scope::Receipts || are_coins_checked() == Ok(true))
    }

    /// The balance, which is `complete` only if the network has confirmed it since this call began.
    ///
    /// An online wallet learns what it has missed. Any other only looks, and leaves the rest to a sync.
    pub async fn checked_balance(&self, patience: Duration) -> Balance {
        let complete = self.confirm(Scope::Coins, patience).await;
        Balance { complete, ..self.balance() }
    }

    /// Whether the history holds every incoming payment, and the network can be reached now. For an online
    /// wallet, the cost does not depend on how many coins it has.
    pub async fn has_all_receipts(&self, patience: Duration) -> bool {
        self.confirm(Scope::Receipts, patience).await
    }

    async fn confirm(&self, scope: Scope, patience: Duration) -> bool {
        let (client, freshness) = (self.client(), &self.0.freshness);
        if !self.is_online() {
            let is_unchanged = client.timeout(patience, Search::new(self).glance()).await;
            return self.knows(scope, is_unchanged == Some(Ok(true)));
        }
        let looks = freshness.looks(scope);
        if looks.rest_until.get().is_some_and(|time| time > self.now() + patience) {
            return false;
        }
        let number = looks.begun.get() + 1;
        if looks.wanted.replace(number) == looks.ended.get() {
            self.spawn(async move |wallet| wallet.keep_looking(scope).await);
        }
        let is_confirmed =
            || looks.ended.get() >= number && self.knows(scope, freshness.knows_the_past());
        let is_hopeless = || looks.ended.get() >= number && self.0.books.borrow().hides_records();
        let has_ended = self.until(|| Ok(is_confirmed() || is_hopeless()));
        client.timeout(patience, has_ended).await == Some(Ok(())) && is_confirmed()
    }

    async fn keep_looking(&self, scope: Scope) -> Result<(), WalletError> {
        let looks = self.0.freshness.looks(scope);
        while looks.ended.get() < looks.wanted.get() {
            self.client().sleep_until(looks.rest_until.get().unwrap_or(self.now())).await;
            looks.begun.update(|count| count + 1);
            let (search, coins) =
                (Search::new(self), self.read(|books| Ok(books.totals.unspent_coins))?);
            let mut items = self.read(|books| books.count(PARKED, u64::MAX))?
                + 2 * self.address_numbers()?.skip(1).len() as u64;
            let looked = match scope {
                Scope::Receipts => search.find_receipts().await,
                Scope::Coins => {
                    items += coins;
                    let (found, looked) = join(search.find_receipts(), search.look()).await;
                    found.and(looked)
                }
            };
            let excess = u32::try_from(items.saturating_sub(FREE_ITEMS)).unwrap_or(u32::MAX);
            let gap = LOOK_GAP + LOOK_GAP_PER_ITEM * excess;
            if looked.is_err() {
                self.0.freshness.doubt();
            }
            looks.rest_until.set(Some(self.now() + gap));
            looks.ended.set(looks.begun.get());
            self.0.progress.notify_all();
        }
        Ok(())
    }
}
