//! What the pages of the [register](Wallet::register) say: which rows each payout has bound to which ids.
//!
//! These encodings, and the ids, stay in the overlay for ever: add variants at the end, and change
//! nothing.

use std::collections::{HashMap, HashSet};
use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::{Hash, hash};
use thistle_money::{Amount, WalletAddress};

use crate::{MAX_REGISTER_PAGE_BYTES, Wallet, WalletError};

/// The most rows that one id pays.
pub const ROWS_PER_BATCH: usize = 500;
/// The longest `--id`.
pub const MAX_NAME_BYTES: usize = 1000;
const BATCHES_PER_PAGE: usize = 8;
const _: () = assert!(
    BATCHES_PER_PAGE
        * (ROWS_PER_BATCH * (size_of::<Mark>() + size_of::<u32>()) + MAX_NAME_BYTES + 128)
        <= MAX_REGISTER_PAGE_BYTES
);
const IDS_PER_PAGE: usize = 1000;
const _: () = assert!(IDS_PER_PAGE * 64 <= MAX_REGISTER_PAGE_BYTES);

/// The digest of an `--id` and a file's rows, whatever their order and dialect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Digest([u8; 16]);

/// A row's address, amount and memo.
pub type Contents<'a> = (WalletAddress, Amount, &'a str);

impl Digest {
    /// How each batch's id begins.
    pub(crate) const ID_PREFIX: &str = "payout-";

    /// The rows must be in ascending order.
    pub fn of(id: Option<&str>, sorted: &[Contents]) -> Digest {
        hash("thistle/payout", &(id, sorted)).into()
    }

    /// The id that pays a batch which the file with this digest brought. Release 0.2.0 gave the same
    /// file the same ids, so what it began is finished and not repeated.
    pub fn batch_id(self, number: usize) -> String {
        format!("{}{}-{number}", Self::ID_PREFIX, hex::encode(self.0))
    }

    /// The digest in a batch's id.
    pub fn in_id(id: &str) -> Option<Digest> {
        let (digits, _) = id.strip_prefix(Self::ID_PREFIX)?.split_once('-')?;
        hex::FromHex::from_hex(digits).ok().map(Digest)
    }

    /// Whether these ids, each with its count of rows, run from this file's first batch to a last one.
    /// A full batch may be the last too, but nothing shows that.
    pub fn is_whole_file<'a>(self, batches: impl Iterator<Item = (&'a String, usize)>) -> bool {
        let (ids, sizes): (HashSet<_>, Vec<_>) = batches.unzip();
        (0..ids.len()).all(|number| ids.contains(&self.batch_id(number)))
            && sizes.iter().any(|rows| *rows < ROWS_PER_BATCH)
    }
}

impl From<Hash> for Digest {
    fn from(whole: Hash) -> Digest {
        Digest(start_of(whole.0))
    }
}

fn start_of<const N: usize>(bytes: [u8; 32]) -> [u8; N] {
    *bytes.first_chunk().expect("no longer than a hash")
}

/// Enough of a row to know it again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Mark {
    /// The start of a hash of its address.
    pub payee: [u8; 12],
    /// Its amount.
    pub units: u64,
    /// The start of a hash of its memo.
    pub memo: [u8; 4],
}

impl Mark {
    /// The mark of a row.
    pub fn of((address, amount, memo): Contents) -> Mark {
        Mark {
            payee: start_of(hash("thistle/payout-payee", &address).0),
            units: amount.0,
            memo: memo_mark(memo),
        }
    }

    /// False if its memo is empty.
    pub fn has_memo(self) -> bool {
        static NO_MEMO: LazyLock<[u8; 4]> = LazyLock::new(|| memo_mark(""));
        self.memo != *NO_MEMO
    }
}

fn memo_mark(memo: &str) -> [u8; 4] {
    start_of(hash("thistle/payout-memo", &memo).0)
}

/// Which payout a batch is part of.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Name {
    /// Its `--id`.
    Given(String),
    /// It had no `--id`, and goes by its first file.
    Unnamed(Digest),
    /// The history has only its digest: release 0.2.0 paid it, or its page of the register is unread.
    Forgotten(Digest),
}

impl Name {
    /// The name of the payout that a file with this digest begins.
    pub fn new(id: Option<&str>, digest: Digest) -> Name {
        // An empty one is a script's unset variable.
        match id.filter(|id| !id.trim().is_empty()) {
            Some(id) => Name::Given(id.to_owned()),
            None => Name::Unnamed(digest),
        }
    }

    /// Its `--id`, if it is known to have one.
    pub fn given(&self) -> Option<&str> {
        let Name::Given(id) = self else { return None };
        Some(id)
    }
}

impl std::fmt::Display for Name {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Name::Given(id) => write!(formatter, "the payout with --id {id:?}"),
            Name::Unnamed(_) => write!(formatter, "a payout without --id"),
            Name::Forgotten(_) => write!(
                formatter,
                "a payout made with Thistle 0.2.0 or earlier, or booked in a stalled cell"
            ),
        }
    }
}

/// Rows that are bound for good to one payment's id, which pays all of them once, or none.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Booking {
    /// Whose rows they are.
    pub payout: Name,
    /// The payment's id.
    pub id: String,
    /// In the order of payment, each with its line in the file, or 0 if that is not known.
    pub rows: Vec<(Mark, u32)>,
}

impl Booking {
    /// Whether it was made from the history, after its rows were paid.
    pub fn is_copied(&self) -> bool {
        self.rows.iter().all(|(_, line)| *line == 0)
    }
}

/// One page of the register.
#[derive(BorshSerialize, BorshDeserialize)]
pub enum Page {
    /// Batches that are about to be paid.
    Bookings(Vec<Booking>),
    /// Ids that a takeover has closed for good, each with whether it had paid first.
    TakenOver(Vec<(String, bool)>),
}

impl Page {
    /// Reads one of the register's pages.
    pub fn decode(page: &[u8]) -> Result<Page, WalletError> {
        borsh::from_slice(page).map_err(|_| WalletError::NewerFormat)
    }
}

/// The pages that hold these bookings.
pub fn pages(bookings: &[Booking]) -> std::io::Result<Vec<Vec<u8>>> {
    let page = |bookings: &[Booking]| borsh::to_vec(&Page::Bookings(bookings.to_vec()));
    bookings.chunks(BATCHES_PER_PAGE).map(page).collect()
}

/// The pages that hold what a takeover has found.
pub fn takeover_pages(fates: &[(String, bool)]) -> std::io::Result<Vec<Vec<u8>>> {
    let page = |fates: &[(String, bool)]| borsh::to_vec(&Page::TakenOver(fates.to_vec()));
    fates.chunks(IDS_PER_PAGE).map(page).collect()
}

impl Wallet {
    /// The `--id` of the payout that each payment's id belongs to, as far as this copy has read.
    pub fn payout_names(&self) -> Result<HashMap<String, String>, WalletError> {
        let booked = self.booked_payouts()?.into_iter();
        Ok(booked.filter_map(|(id, payout)| Some((id, payout.given()?.to_owned()))).collect())
    }

    /// The payout of each id in the register, as far as this copy has read.
    pub(crate) fn booked_payouts(&self) -> Result<HashMap<String, Name>, WalletError> {
        let mut names = HashMap::new();
        for page in self.register()?.0 {
            let Page::Bookings(bookings) = Page::decode(&page)? else { continue };
            for Booking { payout, id, .. } in bookings {
                names.entry(id).or_insert(payout);
            }
        }
        Ok(names)
    }
}
