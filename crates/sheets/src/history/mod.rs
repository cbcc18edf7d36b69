//! A wallet's payments, for people and for their books.

mod completeness;
mod day;
mod form;
mod query;
mod row;

use std::collections::HashMap;
use std::ops::Range;

use thistle_money::WalletAddress;
use thistle_wallet::{Entry, Incomplete, Kind, OpenOrder, Place, Wallet, WalletError};

pub use self::completeness::{complete, explain};
pub use self::day::{Day, NoDay};
pub use self::form::Form;
use self::form::{Balances, Layout};
pub use self::query::Query;
use self::row::Row;
use crate::{Contacts, Search};

/// A wallet's thread does nothing else while it reads these.
const ENTRIES_PER_READ: usize = 256;

/// Goes through a wallet's payments as they stood when it was made, oldest first, and writes them out.
#[derive(Clone)]
pub struct Reader {
    query: Query,
    search: Option<Search>,
    layout: Layout,
    place: Place,
    end: Place,
    /// The numbers of the entries that lie between the balances, in order. An income's date may change after the sums.
    period: Vec<Range<u64>>,
    head: String,
    rows_written: usize,
    has_ended: bool,
    orders: std::vec::IntoIter<OpenOrder>,
    payouts: HashMap<String, String>,
    contacts: HashMap<WalletAddress, String>,
    /// Deriving one takes curve multiplications.
    addresses: HashMap<u32, Option<WalletAddress>>,
}

impl Reader {
    /// `None` if this history does not begin with the entries that [`Query::after`] stands for. The `lack` is what
    /// [`complete`] has found. A running wallet must be [durable](Wallet::durable) before the first read.
    pub async fn new(
        wallet: &Wallet,
        query: Query,
        form: Form,
        lack: Option<Incomplete>,
    ) -> Result<Option<Reader>, WalletError> {
        let mut orders = match query.after.is_some() || query.is_dated() {
            true => Vec::new(),
            false => [wallet.unnamed_orders()?, wallet.orders()?].concat(),
        };
        orders.retain(|order| !order.is_sent);
        let mut balances =
            Balances { lack, is_filtered: query.is_filtered(), ..Balances::default() };
        let mut period = Vec::<Range<u64>>::new();
        // The entries are in the order in which this copy learnt of them, and not of their dates.
        let mut count = |entry: &Entry| {
            let sign = if matches!(entry.kind, Kind::Received { .. }) { 1 } else { -1 };
            let amount = sign * i128::from(entry.amount.0);
            balances.opening.0 += if query.is_before(entry.unix_ms) { amount } else { 0 };
            balances.closing.0 += if query.is_after(entry.unix_ms) { 0 } else { amount };
            if !query.is_before(entry.unix_ms) && !query.is_after(entry.unix_ms) {
                match period.last_mut() {
                    Some(run) if run.end == entry.sequence => run.end += 1,
                    _ => period.push(entry.sequence..entry.sequence + 1),
                }
            }
        };
        let (start, last) = (query.after.unwrap_or(0), wallet.entries_made());
        let skipped = Place::count_in(start).min(last);
        let place = wallet.walk_history(Place::default(), skipped, &mut count).await?;
        if !place.is(start) {
            return Ok(None);
        }
        let end = wallet.walk_history(place, last, &mut count).await?;
        let contacts = Contacts::of(wallet)?;
        let search = query.search.as_deref().map(|it| Search::new(it).among(&contacts));
        let contacts = contacts.labels();
        let balances = query.is_dated().then_some(balances);
        let layout = Layout { form, balances, has_contacts: !contacts.is_empty() };
        Ok(Some(Reader {
            search: search.filter(|it| !it.is_empty()),
            head: layout.head(&query),
            query,
            layout,
            contacts,
            place,
            end,
            period,
            rows_written: 0,
            has_ended: false,
            orders: orders.into_iter(),
            payouts: wallet.payout_names()?,
            addresses: HashMap::new(),
        }))
    }

    /// The cursor after its last entry. With a last day there is none, since later payments may lie behind it.
    pub fn cursor(&self) -> Option<u64> {
        self.query.to.is_none().then(|| self.end.cursor())
    }

    /// Whether it has listed no payment so far.
    pub fn has_found_none(&self) -> bool {
        self.rows_written == 0
    }

    /// The next part of the text, which may be empty, or `None` at the end.
    pub fn read(&mut self, wallet: &Wallet) -> Result<Option<String>, WalletError> {
        if self.has_ended {
            return Ok(None);
        }
        let text = match self.next_rows(wallet)? {
            Some(mut rows) => {
                for row in &mut rows {
                    row.payout = row.id.as_ref().and_then(|id| self.payouts.get(id)).cloned();
                    row.contact = row.address.and_then(|it| self.contacts.get(&it)).cloned();
                }
                rows.retain(|row| self.query.wants(row, self.search.as_ref()));
                let text = self.layout.rows(&rows, self.has_found_none());
                self.rows_written += rows.len();
                text
            }
            None => {
                self.has_ended = true;
                self.layout.foot(&self.query)
            }
        };
        Ok(Some(std::mem::take(&mut self.head) + &text))
    }

    fn next_rows(&mut self, wallet: &Wallet) -> Result<Option<Vec<Row>>, WalletError> {
        let left = self.end.count.saturating_sub(self.place.count).min(ENTRIES_PER_READ as u64);
        let entries = wallet.history(self.place.count, left as usize)?;
        if entries.is_empty() {
            if left > 0 {
                // The wallet is not durable yet, and a short list must not pass for the whole.
                return Err(WalletError::Unavailable);
            }
            let rows = |order: OpenOrder| {
                order.recipients.iter().map(|it| Row::waiting(&order, it)).collect()
            };
            return Ok(self.orders.next().map(rows));
        }
        let mut rows = Vec::new();
        for entry in entries {
            self.place.pass_entry(&entry);
            let run = self.period.partition_point(|it| it.end <= entry.sequence);
            if self.period.get(run).is_some_and(|it| it.contains(&entry.sequence)) {
                rows.push(self.row(entry, wallet)?);
            }
        }
        Ok(Some(rows))
    }

    fn row(&mut self, entry: Entry, wallet: &Wallet) -> Result<Row, WalletError> {
        let mut own_address = None;
        if let Kind::Received { address_index: index } = entry.kind {
            let known = self.addresses.get(&index).copied();
            own_address = known.map_or_else(|| wallet.address_at(index), Ok)?;
            self.addresses.insert(index, own_address);
        }
        Ok(Row::of(entry, own_address, self.query.after.map(|_| self.place.cursor())))
    }
}
