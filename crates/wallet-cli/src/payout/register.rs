//! What the wallet's payouts have paid or set out to pay, as every copy can learn it.
//!
//! These encodings, and the ids, stay in the overlay for ever: add variants at the end, and change
//! nothing.

use std::collections::{HashMap, HashSet};
use std::sync::LazyLock;

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::{Hash, hash};
use thistle_money::{Amount, TxId, WalletAddress};
use thistle_wallet::{Entry, Kind, MAX_REGISTER_PAGE_BYTES, RegisterEnd, Wallet};

use super::months::month_before;

pub const ROWS_PER_BATCH: usize = 500;
pub const MAX_NAME_BYTES: usize = 1000;
const BATCHES_PER_PAGE: usize = 8;
const _: () = assert!(
    BATCHES_PER_PAGE
        * (ROWS_PER_BATCH * (size_of::<Mark>() + size_of::<u32>()) + MAX_NAME_BYTES + 128)
        <= MAX_REGISTER_PAGE_BYTES
);
const ENTRIES_PER_READ: usize = 4096;

/// The digest of an `--id` and a file's rows, whatever their order and dialect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Digest([u8; 16]);

pub type Contents<'a> = (WalletAddress, Amount, &'a str);

impl Digest {
    pub fn of(id: Option<&str>, sorted: &[Contents]) -> Digest {
        hash("thistle/payout", &(id, sorted)).into()
    }

    /// The id that pays a batch which the file with this digest brought. Release 0.2.0 gave the same
    /// file the same ids, so what it began is finished and not repeated.
    pub fn batch_id(self, number: usize) -> String {
        format!("payout-{}-{number}", hex::encode(self.0))
    }

    pub fn in_id(id: &str) -> Option<Digest> {
        let (digits, _) = id.strip_prefix("payout-")?.split_once('-')?;
        hex::FromHex::from_hex(digits).ok().map(Digest)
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
    pub payee: [u8; 12],
    pub units: u64,
    memo: [u8; 4],
}

impl Mark {
    pub fn of((address, amount, memo): Contents) -> Mark {
        Mark {
            payee: start_of(hash("thistle/payout-payee", &address).0),
            units: amount.0,
            memo: memo_mark(memo),
        }
    }

    /// A row that shares one of these may be the same payment, with one cell corrected.
    pub fn likenesses(self) -> impl Iterator<Item = Likeness> + Clone {
        static NO_MEMO: LazyLock<[u8; 4]> = LazyLock::new(|| memo_mark(""));
        let by_memo = (self.memo != *NO_MEMO).then_some(Likeness::Memo(self.payee, self.memo));
        by_memo.into_iter().chain([Likeness::Amount(self.payee, self.units)])
    }
}

fn memo_mark(memo: &str) -> [u8; 4] {
    start_of(hash("thistle/payout-memo", &memo).0)
}

/// An address, with one other cell of its row.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Likeness {
    Amount([u8; 12], u64),
    Memo([u8; 12], [u8; 4]),
}

/// Which payout a batch is part of.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Name {
    Given(String),
    /// It had no `--id`, and goes by its first file.
    Unnamed(Digest),
    /// The history has only its digest: release 0.2.0 paid it, or its page of the register is unread.
    Forgotten(Digest),
}

impl Name {
    pub fn new(id: Option<&str>, digest: Digest) -> Name {
        // An empty one is a script's unset variable.
        match id.filter(|id| !id.trim().is_empty()) {
            Some(id) => Name::Given(id.to_owned()),
            None => Name::Unnamed(digest),
        }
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
    pub payout: Name,
    pub id: String,
    /// In the order of payment, each with its line in the file, or 0 if that is not known.
    pub rows: Vec<(Mark, u32)>,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Page {
    Bookings(Vec<Booking>),
}

pub fn pages(bookings: &[Booking]) -> Result<Vec<Vec<u8>>> {
    let page = |bookings: &[Booking]| Ok(borsh::to_vec(&Page::Bookings(bookings.to_vec()))?);
    bookings.chunks(BATCHES_PER_PAGE).map(page).collect()
}

/// The bookings on the pages that this copy has read, and where those end.
fn registered(wallet: &Wallet) -> Result<(Vec<Booking>, RegisterEnd)> {
    let ((pages, end), mut all, mut ids) = (wallet.register()?, Vec::new(), HashSet::new());
    for page in &pages {
        let Page::Bookings(bookings) = borsh::from_slice(page)
            .ok()
            .context("a newer release has made a payout from this wallet; upgrade Thistle")?;
        // A batch is booked again by a copy from which a stalled cell hid its page.
        all.extend(bookings.into_iter().filter(|it| ids.insert(it.id.clone())));
    }
    Ok((all, end))
}

/// The `--id` of the payout that each payment's id belongs to.
pub fn names(wallet: &Wallet) -> Result<HashMap<String, String>> {
    let named = registered(wallet)?.0.into_iter().filter_map(|booking| match booking.payout {
        Name::Given(name) => Some((booking.id, name)),
        _ => None,
    });
    Ok(named.collect())
}

fn each_entry(wallet: &Wallet, mut visit: impl FnMut(Entry) -> Result<()>) -> Result<()> {
    let mut after = 0;
    loop {
        let entries = wallet.history(after, ENTRIES_PER_READ)?;
        let Some(last) = entries.last() else { return Ok(()) };
        after = last.sequence;
        entries.into_iter().try_for_each(&mut visit)?;
    }
}

/// All earlier payouts.
#[derive(Default)]
pub struct Past {
    /// Oldest first. The first `unregistered` are known from the history alone: those of 0.2.0,
    /// which kept no register, and those whose pages are in a stalled cell.
    pub bookings: Vec<Booking>,
    pub unregistered: usize,
    pub end: RegisterEnd,
    /// The ids that are known to have paid.
    pub paid: HashSet<String>,
    /// The amounts of transactions for which neither the recipients nor an id are known.
    pub untold: HashMap<TxId, Vec<Amount>>,
}

impl Past {
    /// What this copy knows. `id` is the one given now, by which payouts of 0.2.0 may be recognised.
    pub fn load(wallet: &Wallet, id: Option<&str>) -> Result<Past> {
        let (registered, end) = registered(wallet)?;
        let known: HashSet<&str> = registered.iter().map(|booking| &booking.id[..]).collect();
        let mut past = Past { end, ..Past::default() };
        let mut old = Vec::new();
        each_entry(wallet, |entry| {
            match entry.kind {
                Kind::Sent { to: Some(to), id: Some(id), .. } => {
                    let Some(digest) = Digest::in_id(&id) else { return Ok(()) };
                    if !known.contains(&id[..]) {
                        old.push((digest, id.clone(), to, entry.amount, entry.memo));
                    }
                    past.paid.insert(id);
                }
                Kind::Sent { transaction, .. } if wallet.is_untold(&transaction)? => {
                    past.untold.entry(transaction).or_default().push(entry.amount);
                }
                _ => {}
            }
            Ok(())
        })?;
        let old = old
            .iter()
            .map(|(digest, id, to, amount, memo)| (*digest, &id[..], (*to, *amount, &memo[..])));
        past.bookings = old_bookings(old.collect(), id);
        past.unregistered = past.bookings.len();
        past.bookings.extend(registered);
        Ok(past)
    }

    /// Enters a batch that 0.2.0 paid and did not live to archive.
    pub fn add_unregistered(&mut self, booking: Booking) {
        self.bookings.insert(self.unregistered, booking);
        self.unregistered += 1;
    }
}

/// The batches that 0.2.0 paid, from the history's rows. A finished payout's digest confirms a
/// guess at its name.
fn old_bookings(paid: Vec<(Digest, &str, Contents)>, id: Option<&str>) -> Vec<Booking> {
    let mut files: HashMap<Digest, Vec<Contents>> = HashMap::new();
    let mut batches: HashMap<&str, (usize, Digest, Vec<Contents>)> = HashMap::new();
    for (position, (digest, id, row)) in paid.into_iter().enumerate() {
        files.entry(digest).or_default().push(row);
        batches.entry(id).or_insert((position, digest, Vec::new())).2.push(row);
    }
    let months = month_before(id.unwrap_or_default());
    let name = |(digest, mut rows): (Digest, Vec<Contents>)| {
        rows.sort();
        let mut guesses = [id, None].into_iter().chain(months.iter().map(|it| Some(&it[..])));
        let found = guesses.find(|guess| Digest::of(*guess, &rows) == digest);
        (digest, found.map_or(Name::Forgotten(digest), |id| Name::new(id, digest)))
    };
    let names: HashMap<_, _> = files.into_iter().map(name).collect();
    let mut batches: Vec<_> = batches.into_iter().collect();
    batches.sort_by_key(|(_, (position, ..))| *position);
    let booking = |(id, (_, digest, mut rows)): (&str, (usize, Digest, Vec<Contents>))| {
        rows.sort();
        let rows = rows.into_iter().map(|row| (Mark::of(row), 0)).collect();
        Booking { payout: names[&digest].clone(), id: id.to_owned(), rows }
    };
    batches.into_iter().map(booking).collect()
}
