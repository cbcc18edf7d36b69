//! Two flags, which spare a reader from looking beyond the archive's first empty place.
//!
//! A place that was passed over can reopen empty. So before a page is written beyond one, either flag is
//! raised to that page's number. A flag is a slot's generation. The two lie in different halves of the
//! address space, so that no one stalled cell takes both.

use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{join_all, select_ok};
use thistle_client::{Peeked, Prepared};
use thistle_crypto::SecretKey;

use crate::books::Books;
use crate::keyring::Lasting;
use crate::{Wallet, WalletError};

/// A flag that does not answer is taken as raised, so it must not hold a search up.
const FLAG_PATIENCE: Duration = Duration::from_secs(1);

/// What the flags say of the pages that were decided before they were read.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Gaps {
    /// The highest place that a flag names.
    pub flagged: u64,
    /// No page that directly follows an empty place lies beyond this one. It is `flagged`, if both flags answered.
    pub end: u64,
}

/// Whether a writer has passed over a place, and gone on in later ones that are now stalled.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Ahead {
    None,
    Flagged,
    /// A flag that this store has yet to read may say so.
    Unknown,
}

impl Wallet {
    /// For the writer of place `number`, who may close or lease later places only if they hold no page.
    /// It fails while a flag that is not known to be stalled gives no answer.
    pub(crate) async fn pages_ahead(
        &self,
        number: u64,
        is_next_stalled: bool,
    ) -> Result<Ahead, WalletError> {
        if !is_next_stalled && self.read(|books| Ok(books.places.unread.last() <= Some(&number)))? {
            return Ok(Ahead::None);
        }
        let (gaps, is_silent) = self.read_flags().await;
        Ok(if self.read(|books| Ok(books.places.flagged))? > number {
            Ahead::Flagged
        } else if is_silent {
            return Err(WalletError::Unavailable);
        } else if gaps.end > number && self.read(|books| Ok(books.places.may_lack_a_flag))? {
            Ahead::Unknown
        } else {
            Ahead::None
        })
    }

    /// Which half of the address space has this slot.
    pub(crate) fn half_of(&self, slot: &Lasting) -> u8 {
        self.address_of(slot).0.0[0] >> 7
    }

    fn gap_flags(&self) -> [Lasting<'static>; 2] {
        let first = self.half_of(&Lasting::Gap(0));
        let second = (1..).map(Lasting::Gap).find(|flag| self.half_of(flag) != first);
        [Lasting::Gap(0), second.expect("every other key is in the other half")]
    }

    /// Makes known that a page may be in place `number`, although an earlier place is empty.
    pub(crate) async fn flag_gap(&self, number: u64) -> Result<(), WalletError> {
        let generation = u32::try_from(number).unwrap_or(u32::MAX);
        let raise = async |flag: Lasting<'static>| {
            self.raise_flag(&self.0.keys.owner(&flag)?, generation).await
        };
        select_ok(self.gap_flags().map(|flag| raise(flag).boxed_local())).await.map(drop)
    }

    /// Brings a majority of the slot's group to this generation, or a later one.
    pub(crate) async fn raise_flag(
        &self,
        owner: &SecretKey,
        mut generation: u32,
    ) -> Result<(), WalletError> {
        let client = self.client();
        // A later generation is one member's word, and readers need a majority's.
        while let Prepared::Moved { generation: later } = client.prepare(owner, generation).await? {
            generation = later;
        }
        Ok(())
    }

    pub(crate) async fn read_gaps(&self) -> Gaps {
        self.read_flags().await.0
    }

    /// Also tells whether a flag gave no answer although its cell is not listed.
    async fn read_flags(&self) -> (Gaps, bool) {
        let client = self.client();
        let read = async |flag: Lasting<'static>| {
            let owner = self.0.keys.public_owner(&flag);
            let peek = async {
                match client.with_patience(FLAG_PATIENCE).peek(owner).await {
                    // Reading on cannot stand in for the flag if the page is in a stalled cell.
                    Err(_) if !client.holes().is_empty() => client.peek(owner).await,
                    peeked => peeked,
                }
            };
            match self.unless_stalled(|| self.address_of(&flag), peek).await {
                Some(Ok(Peeked::Empty { generation })) if generation < u32::MAX => {
                    Some(u64::from(generation))
                }
                _ => None,
            }
        };
        let flags = join_all(self.gap_flags().map(read)).await;
        let flagged = flags.iter().flatten().copied().fold(0, u64::max);
        let end = if flags.contains(&None) { u64::MAX } else { flagged };
        let has_caught_up =
            |it: &Books| Ok(it.places.may_lack_a_flag && end <= it.totals.next_page);
        // A failure has stopped the wallet, which every later call reports.
        if self.read(|books| Ok(books.places.flagged < flagged)) == Ok(true) {
            let _ = self.change(|books| books.set_flagged(flagged));
        }
        if self.read(has_caught_up) == Ok(true) {
            let _ = self.change(|books| books.set_may_lack_a_flag(false));
        }
        let is_silent = (self.gap_flags().iter().zip(flags))
            .any(|(flag, read)| read.is_none() && !self.is_slot_stalled(flag));
        (Gaps { flagged, end }, is_silent)
    }
}
