//! Finding what happened while this copy was not looking.
//!
//! ```text
//! list the inboxes ─┬─► claim their notes ─┬─► try the parked ─┬─► confirm the log ─► finish open transactions
//!                   └─► read the log ──────┘                   └─► log, and clear
//! ```

use std::cell::{LazyCell, RefCell};
use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::TryFutureExt;
use futures_util::future::{join, join_all, join3, try_join_all};
use thistle_books::{Claim, WalletError};
use thistle_client::Bookmarks;
use thistle_crypto::Hash;
use thistle_money::{Note, Receiver};

use super::Watching;
use crate::context::{Interest, Result};
use crate::receiving::{Cue, Outlook};

/// Steps wait for the listing, which saves repeating them, but not for an inbox that is this slow.
const LISTING_PATIENCE: Duration = Duration::from_secs(1);

type Listing = (u32, Arc<Receiver>, (Vec<Note>, Result<()>));

/// What the inboxes of one address have had since their bookmarks.
struct NewNotes {
    number: u32,
    notes: Vec<Note>,
    bookmarks: [Bookmarks; 2],
}

/// How a search ends with the log.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum LogCheck {
    /// It has a head decided, if it has the seed. Otherwise an intent that one member holds could come back
    /// after the user has paid anew.
    Confirm,
    /// It only reads, for an order, whose intent or refusal will take a head.
    Read,
    /// It does neither, for a wallet that has just been opened. The first question about its balance does both.
    Later,
}

pub(crate) struct Search<'a> {
    watching: &'a Watching,
    /// The claims that it has tried in vain.
    unanswered: RefCell<BTreeSet<Hash>>,
}

/// The attempt begins at once, and goes on if the result is dropped.
fn take_listed(
    watching: &Watching,
    receiver: Arc<Receiver>,
    claim: Claim,
) -> impl Future<Output = Result<()>> {
    watching.start(async move |watching| {
        let _permit = watching.receiving.permit().await;
        watching.receiving.take(&receiver, claim, Cue::Listing).await
    })
}

impl<'a> Search<'a> {
    pub fn new(watching: &'a Watching) -> Self {
        Self { watching, unanswered: RefCell::default() }
    }

    /// Whether the log has brought a note since the search tried them, as it may whenever this copy writes
    /// to it. An online wallet tries such a note by itself.
    pub fn has_left_notes(&self) -> bool {
        let is_untried = |id| !self.unanswered.borrow().contains(id);
        !self.watching.is_online() && self.watching.receiving.unanswered().iter().any(is_untried)
    }

    /// The whole search. It fails if an inbox or the log is out of reach, but does the rest first.
    pub async fn run(&self, log_check: LogCheck) -> Result<()> {
        let (watching, freshness) = (self.watching, &self.watching.freshness);
        watching.transfers.begin_finishing();
        let (start, start_unix_ms) = (freshness.start(), watching.unix_ms());
        let found = self.collect_for(log_check).await;
        self.unanswered.replace(watching.receiving.unanswered().into_iter().collect());
        watching.heed_stalls()?;
        found.inspect_err(|_| watching.doubt())?;
        let check = async {
            // The log comes after the credits, so that no spending is missing that came before one.
            if watching.is_watch_only() || log_check == LogCheck::Read {
                watching.catch_up(Interest::Money).await?;
            } else if log_check == LogCheck::Confirm {
                watching.confirm_log().await?;
            }
            if !watching.is_online() && !watching.is_watch_only() {
                watching.await_transfers(|| watching.dispatcher.moving_transfers()).await?;
            }
            self.check_spending().await?;
            let is_answered = watching.receiving.are_all_answered(None);
            let is_hidden = watching.receiving.may_be_final(None);
            watching.change(|books| {
                books.totals.restoring &= !is_answered || books.doubted_coins > 0;
                if is_answered {
                    books.end_first_listing();
                    books.set_listed_at(start_unix_ms);
                }
                if is_answered && !is_hidden {
                    books.reveal_unparked_claims();
                }
            })?;
            if is_answered && log_check == LogCheck::Confirm && !watching.is_online() {
                watching.write(|books| books.log_if_empty(start_unix_ms))?;
            }
            if !watching.is_restoring() {
                freshness.searched_from(start);
                watching.signal.notify_all();
            }
            Ok::<_, WalletError>(())
        };
        if log_check == LogCheck::Read {
            watching.hurry_archive();
        }
        check.await.inspect_err(|_| watching.doubt())
    }

    /// What a reading of the log leaves to be asked about the wallet's own money.
    pub async fn check_spending(&self) -> Result<()> {
        let watching = self.watching;
        let (coins, transfers) =
            join(watching.old.check_old_coins(), watching.transfers.check_transfers()).await;
        coins.and(transfers).and(watching.heed_stalls())?;
        watching.await_frozen_coins().await
    }

    /// Credits every payment that was final when this began, for a wallet that watches its inboxes. Returns
    /// how many waiting notes it has asked after.
    ///
    /// A payment may be final although its push was lost, its attempt here is still under way, or it was
    /// contested when last tried.
    pub async fn find_receipts(&self, interest: Interest<'_>) -> Result<usize> {
        let (watching, receiving) = (self.watching, &self.watching.receiving);
        let (open, parked) = (receiving.open_claims()?, receiving.waiting_claims()?);
        let (listed, retried) =
            join(self.find_news(&open, interest), receiving.retry(open.clone())).await;
        listed.and(retried)?;
        // The history shows an entry only once it is on disk.
        watching.durable().await.map(|()| parked.len())
    }

    /// The same for the payments with one memo, after [`Self::end_news`].
    pub async fn find_receipts_with(&self, memo: &str) -> Result<usize> {
        let receiving = &self.watching.receiving;
        let tried = receiving.retry_with(memo).await?;
        self.watching.durable().await.map(|()| tried)
    }

    /// Tries the notes that this run has not met, and reads the log. It also tries those that the watch has met since
    /// the claims were `open`, which the listings leave out.
    async fn find_news(&self, open: &[Hash], interest: Interest<'_>) -> Result<()> {
        let (watching, receiving) = (self.watching, &self.watching.receiving);
        let mut done = BTreeSet::new();
        // The log may tell of more addresses.
        while let numbers @ [_, ..] = &self.addresses_beyond(&mut done)?[..] {
            let listed = self.list_new_notes(numbers).await?;
            let mut met = receiving.open_claims()?;
            met.retain(|id| open.binary_search(id).is_err());
            let (claimed, retried, caught_up) =
                join3(self.queue(listed), receiving.retry(met), watching.catch_up(interest)).await;
            claimed.and(retried).and(caught_up)?;
        }
        Ok(())
    }

    /// The first half of a look for news opens a claim for each note that this run has not met. Returns the addresses.
    pub async fn begin_news(&self) -> Result<BTreeSet<u32>> {
        let mut done = BTreeSet::new();
        drop(self.queue(self.list_new_notes(&self.addresses_beyond(&mut done)?).await?));
        Ok(done)
    }

    /// The second reads the log, into which another copy may have moved a note.
    pub async fn end_news(&self, mut done: BTreeSet<u32>) -> Result<()> {
        self.watching.catch_up(Interest::Receipts).await?;
        while let numbers @ [_, ..] = &self.addresses_beyond(&mut done)?[..] {
            drop(self.queue(self.list_new_notes(numbers).await?));
            self.watching.catch_up(Interest::Receipts).await?;
        }
        Ok(())
    }

    /// Gives an attempt to each note that this run has not met.
    pub async fn take_new_notes(&self) -> Result<()> {
        self.begin_new_notes().await?.await
    }

    /// The same, but it returns once they are listed, with the end of their attempts.
    pub async fn begin_new_notes(&self) -> Result<impl Future<Output = Result<()>> + use<'a>> {
        let numbers = Vec::from_iter(self.watching.address_numbers()?);
        Ok(self.queue(self.list_new_notes(&numbers).await?))
    }

    /// The numbers that are not yet in `done`, which gets them.
    fn addresses_beyond(&self, done: &mut BTreeSet<u32>) -> Result<Vec<u32>> {
        Ok(self.watching.address_numbers()?.filter(|it| done.insert(*it)).collect())
    }

    async fn list_new_notes(&self, numbers: &[u32]) -> Result<Vec<NewNotes>> {
        let watching = self.watching;
        let list = async |&number| {
            let has_met = |note| watching.receiving.has_met(number, note);
            let listed = watching.list_news(number, has_met).await;
            listed.map(|(notes, bookmarks)| NewNotes { number, notes, bookmarks })
        };
        try_join_all(numbers.iter().map(list)).await
    }

    /// Opens their claims with this call, and gives the end of their attempts.
    fn queue(&self, listed: Vec<NewNotes>) -> impl Future<Output = Result<()>> + use<'a> {
        let (watching, mut attempts) = (self.watching, Vec::new());
        for NewNotes { number, notes, bookmarks } in listed {
            let receiver = LazyCell::new(|| Arc::new(watching.keys.view.receiver(number)));
            let queue =
                |note| watching.receiving.queue(Arc::clone(&receiver), Claim::new(number, note));
            attempts.extend(notes.into_iter().map(queue));
            watching.inboxes(number).bookmarks.replace(bookmarks);
        }
        try_join_all(attempts).map_ok(drop)
    }

    /// What a search would find. It changes nothing on the network.
    pub async fn glance(&self) -> Result<Outlook> {
        let (watching, mut done, mut listed) = (self.watching, BTreeSet::new(), Vec::new());
        // The log comes second, since another copy may be moving a note there. It may tell of more addresses.
        while let listings @ [_, ..] = &mut self.list(&done, false).await?[..] {
            for (number, _, (notes, result)) in listings {
                result.clone()?;
                done.insert(*number);
                listed.extend(notes.drain(..).map(|note| Claim::new(*number, note)));
            }
            watching.glance_at_log(Interest::Money).await?;
        }
        let (claims, spending) =
            join(watching.receiving.glance(listed), self.check_spending()).await;
        let past = if watching.is_restoring() { Outlook::Behind } else { Outlook::Complete };
        spending.and(claims).map(|claims| claims.max(past))
    }

    /// Lists the inboxes of the addresses whose numbers are not in `done`. Most payments go to the main address, so only
    /// that is worth more messages to a caller who `is_hurried`.
    async fn list(&self, done: &BTreeSet<u32>, is_hurried: bool) -> Result<Vec<Listing>> {
        let keys = &self.watching.keys;
        let list = async |number| {
            let receiver = Arc::new(keys.view.receiver(number));
            (number, receiver, self.watching.list_notes(number, is_hurried && number == 0).await)
        };
        Ok(join_all(self.watching.address_numbers()?.filter(|it| !done.contains(it)).map(list))
            .await)
    }

    /// Gives every note an attempt, whether it is in an inbox, in the log or parked.
    pub async fn collect(&self) -> Result<()> {
        self.collect_for(LogCheck::Read).await
    }

    async fn collect_for(&self, log_check: LogCheck) -> Result<()> {
        let (watching, receiving) = (self.watching, &self.watching.receiving);
        let (none, mut done) = (BTreeSet::new(), BTreeSet::new());
        let (mut listing, mut place) = (
            pin!(self.list(&none, !watching.is_online())),
            Some(watching.receiving.head_the_line()),
        );
        // The import takes a settled note for the work of an earlier release.
        let is_far_behind =
            watching.is_server() || watching.is_restoring() || !watching.is_imported()?;
        let patience = if is_far_behind { Duration::ZERO } else { LISTING_PATIENCE };
        let (mut listings, mut read) = match watching.client().timeout(patience, &mut listing).await
        {
            Some(listings) => (listings, Ok(())),
            None => join(listing, self.read_log()).await,
        };
        let mut result = Ok(());
        let mut tried = BTreeSet::new();
        // The log may tell of more addresses.
        while !listings.as_ref().map_err(Clone::clone)?.is_empty() {
            let mut claims = Vec::new();
            for (number, receiver, (notes, listed)) in listings? {
                done.insert(number);
                result = result.and(listed);
                for note in notes {
                    let claim = Claim::new(number, note);
                    tried.insert(claim.id());
                    claims.push(take_listed(watching, Arc::clone(&receiver), claim));
                }
            }
            // A note is logged before it is cleared, so a reading that follows the listing finds
            // whatever another copy has taken out of the inbox.
            let will_write = !claims.is_empty() || log_check == LogCheck::Confirm && !is_far_behind;
            if will_write && !watching.is_online() {
                watching.lead_soon();
            }
            let reading = async {
                let _place = place.take();
                if read.is_ok() { self.read_log().await } else { Ok(()) }
            };
            let (reading, claimed) = join(reading, try_join_all(claims)).await;
            claimed?;
            read = read.and(reading);
            listings = self.list(&done, false).await;
        }
        drop(place);
        if read.is_ok() {
            receiving.find_treasury()?;
        }
        if read.is_err() && result.is_err() {
            // The parked claims may be thousands, and each would wait out its own time-out.
            return read;
        }
        let result = read.and(result);
        let mut parked = receiving.waiting_claims()?;
        parked.retain(|id| tried.insert(*id));
        receiving.retry(parked).await?;
        self.retry_unanswered(tried.len()).await.and(result)
    }

    /// Tries the claims that have no answer, for as long as there are fewer than `before`.
    pub async fn retry_unanswered(&self, mut before: usize) -> Result<()> {
        loop {
            let ids = self.watching.receiving.unanswered();
            if ids.is_empty() || ids.len() >= before {
                return Ok(());
            }
            before = ids.len();
            self.watching.receiving.retry(ids).await?;
        }
    }

    /// Folds all that was decided before this call. No listed note is credited meanwhile.
    async fn read_log(&self) -> Result<()> {
        let watching = self.watching;
        watching.dispatcher.on_reading();
        watching.receiving.credit_after(watching.catch_up(Interest::Watchers)).await
    }
}
