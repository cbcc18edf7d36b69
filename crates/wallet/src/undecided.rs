//! Pages that may yet lose their place. A copy with the seed has them decided, and a watch-only one cannot.
//!
//! What such a page says of payments is true all the same, and if any page was decided there, it is this
//! one. So the balance does not wait. Values, bookings and the chronicle do.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::future::join;
use thistle_client::Peeked;
use thistle_crypto::{Hash, hash};
use thistle_store::{StoreError, StoreExt};

use crate::archive::Record;
use crate::books::{Books, HEAD};
use crate::keyring::Lasting;
use crate::pages::{Place, READ_AHEAD_PATIENCE, VOTE_PATIENCE};
use crate::{Wallet, WalletError};

const UNDECIDED: &[u8] = b"undecided-page";
/// The first look may have met the page on its way to the members.
const SECOND_LOOKS: usize = 2;
/// The least time between two looks of one run at a page that it has turned.
const CONFIRM_GAP: Duration = Duration::from_secs(30);

/// The archive's last page, while it is not known to be decided.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Undecided {
    place: u64,
    digest: Hash,
    /// It has values or bookings.
    pub holds_back: bool,
}

pub(crate) enum Verdict {
    Decided(Vec<u8>),
    /// It is undecided, and no page follows it.
    Last,
    /// It is undecided, and later writers may have passed over its place.
    PassedOver,
}

fn digest(sealed: &[u8]) -> Hash {
    hash("thistle/undecided-page", sealed)
}

impl Books {
    pub fn undecided_page(&self) -> Result<Option<Undecided>, StoreError> {
        let page = self.store.load::<Undecided>(HEAD, UNDECIDED)?;
        Ok(page.filter(|page| page.place >= self.totals.next_page))
    }
}

impl Wallet {
    /// Finds out what it can about a page that a peek did not show as decided.
    pub(crate) async fn judge_page(
        &self,
        number: u64,
        mut sealed: Vec<u8>,
    ) -> Result<Verdict, WalletError> {
        if !self.is_watch_only() {
            return self.decide_page(number, &sealed).await.map(Verdict::Decided);
        }
        let (mut is_passed, mut is_last) = (false, false);
        for _ in 0..SECOND_LOOKS {
            let next = self.peek_place(self.client(), number + 1).await;
            // In this order: the next page's writer had seen this place decided, or had raised a flag.
            let (again, gaps) =
                join(self.peek_place(self.client(), number), self.read_gaps()).await;
            let is_proven = matches!(next, Place::Page { .. }) && gaps.end <= number;
            match again {
                Place::Page { sealed, is_decided } if is_decided || is_proven => {
                    return Ok(Verdict::Decided(sealed));
                }
                Place::Page { sealed: latest, .. } => sealed = latest,
                Place::Empty => {}
                Place::Stalled | Place::Silent => return Err(WalletError::Unavailable),
            }
            is_last = matches!(next, Place::Empty) && gaps.end <= number;
            is_passed = gaps.flagged > number || !self.client().holes().is_empty();
        }
        let holds_back = self.take_in_undecided(number, &sealed)?;
        if !is_last {
            return is_passed.then_some(Verdict::PassedOver).ok_or(WalletError::Unavailable);
        }
        let page = Undecided { place: number, digest: digest(&sealed), holds_back };
        self.change(|books| books.store.save(HEAD, UNDECIDED, &page))?;
        Ok(Verdict::Last)
    }

    /// A copy that was behind, and was cut short, can leave a promise above the last page. That hides the
    /// votes from watch-only copies, so a copy with the seed has the page accepted again.
    pub(crate) async fn confirm_last_page(&self) {
        let confirmed_at = &self.0.archive.confirmed_at;
        let Some(number) = self.next_page().ok().and_then(|next| next.checked_sub(1)) else {
            return;
        };
        let page = Lasting::Page(number);
        let Ok(owner) = self.0.keys.owner(&page) else { return };
        if self.is_online() && confirmed_at.get().is_some_and(|it| self.now() < it + CONFIRM_GAP) {
            return;
        }
        confirmed_at.set(Some(self.now()));
        let client = self.client().with_patience(READ_AHEAD_PATIENCE);
        let confirm = async {
            let peeked = client.peek_with_grace(owner.public(), VOTE_PATIENCE).await;
            if let Ok(Peeked::Value { value, decided: false, .. }) = peeked {
                let _ = client.decide(&owner, 0, None, &value).await;
            }
        };
        self.unless_stalled(|| self.address_of(&page), confirm).await;
    }

    /// Takes in the records that do no harm if the page loses. Returns whether it has values or bookings.
    pub(crate) fn take_in_undecided(&self, number: u64, page: &[u8]) -> Result<bool, WalletError> {
        let owner = self.0.keys.public_owner(&Lasting::Page(number));
        let mut holds_back = false;
        for record in self.0.keys.unseal::<Vec<Record>>(&owner, page)? {
            match record {
                Record::Attachment(..) | Record::Register(_) => holds_back = true,
                Record::Closed(_) | Record::Leased(_) => {}
                // An address too many only makes this copy look in more places.
                record => self.take_in_record(number, record)?,
            }
        }
        self.coins_changed();
        Ok(holds_back)
    }

    /// The first place that may have a page which this copy has not taken in, even as undecided.
    pub(crate) async fn first_unseen_place(&self) -> Result<u64, WalletError> {
        if let Some(page) = self.read(Books::undecided_page)?
            && let Place::Page { sealed, .. } = self.peek_place(self.client(), page.place).await
            && digest(&sealed) == page.digest
        {
            return Ok(page.place + 1);
        }
        self.next_page()
    }

    pub(crate) fn forget_undecided_page(&self) -> Result<(), WalletError> {
        if self.read(Books::undecided_page)?.is_some() {
            self.change(|books| books.store.delete(HEAD, UNDECIDED))?;
        }
        Ok(())
    }
}
