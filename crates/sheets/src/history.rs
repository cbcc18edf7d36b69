//! A wallet's payments as rows, and as CSV.

use std::collections::HashMap;

use jiff::Timestamp;
use serde::Serialize;
use thistle_money::{Amount, OneTimeKey, TxId, WalletAddress};
use thistle_wallet::{
    Entry, Kind, OpenOrder, Payee, Place, Recipient, Waiting, Wallet, WalletError,
};

use crate::inert;

/// The first line of the CSV.
pub const CSV_HEADER: &str = "sequence,time,kind,amount,address,memo,id,key,transaction,payout\n";
/// A wallet's thread does nothing else while it reads these.
const ENTRIES_PER_READ: usize = 256;

/// A payment in or out.
#[derive(Serialize)]
pub struct Row {
    /// An order that is under way has no number, and no key.
    pub sequence: Option<u64>,
    /// In UTC, to the second.
    pub time: String,
    /// `received`, `sent`, `lost` or `waiting`.
    pub kind: &'static str,
    /// How much.
    pub amount: Amount,
    /// The recipient: one of our own addresses, if the payment came in.
    pub address: Option<WalletAddress>,
    /// The payer's words.
    pub memo: String,
    /// The id that it was sent under.
    pub id: Option<String>,
    key: Option<OneTimeKey>,
    transaction: Option<TxId>,
    /// The id of the payout that this was a row of.
    pub payout: Option<String>,
    /// What to pass as `after` to go on from here. Only a list that was asked for so has it.
    #[serde(skip_serializing_if = "Option::is_none")]
    cursor: Option<u64>,
    /// It waits for its refusal to be recorded.
    #[serde(skip)]
    pub is_being_refused: bool,
}

fn time_of(unix_ms: u64) -> String {
    let seconds = i64::try_from(unix_ms / 1000).unwrap_or(i64::MAX);
    Timestamp::from_second(seconds).unwrap_or(Timestamp::MAX).to_string()
}

impl Row {
    fn waiting(order: &OpenOrder, recipient: &Recipient) -> Row {
        Row {
            sequence: None,
            time: time_of(order.unix_ms),
            kind: "waiting",
            amount: recipient.amount,
            address: match recipient.payee {
                Payee::Address(address) => Some(address),
                Payee::Key(_) => None,
            },
            memo: recipient.memo.clone(),
            id: Some(order.id.clone()).filter(|id| !id.is_empty()),
            key: None,
            transaction: None,
            payout: None,
            cursor: None,
            is_being_refused: order.waiting == Waiting::Refusal,
        }
    }

    fn cells(&self) -> [String; 10] {
        fn shown(value: Option<impl ToString>) -> String {
            value.map(|it| it.to_string()).unwrap_or_default()
        }
        [
            shown(self.sequence),
            self.time.clone(),
            self.kind.to_owned(),
            self.amount.to_string(),
            shown(self.address),
            inert(&self.memo),
            shown(self.id.as_deref().map(inert)),
            shown(self.key),
            shown(self.transaction),
            shown(self.payout.as_deref().map(inert)),
        ]
    }
}

/// The lines of CSV for `rows`, with amounts in tokens.
pub fn csv(rows: &[Row]) -> String {
    let mut writer = csv::Writer::from_writer(Vec::new());
    rows.iter().for_each(|row| writer.write_record(row.cells()).expect("memory takes it"));
    let bytes = writer.into_inner().expect("memory takes it");
    String::from_utf8(bytes).expect("each cell is text")
}

/// Goes through a wallet's payments as they stood when it was made, oldest first.
#[derive(Clone)]
pub struct Reader {
    place: Place,
    end: Place,
    gives_cursors: bool,
    orders: std::vec::IntoIter<OpenOrder>,
    payouts: HashMap<String, String>,
    /// Deriving one takes curve multiplications.
    addresses: HashMap<u32, Option<WalletAddress>>,
}

impl Reader {
    /// Reads the entries `after` a cursor or a number, or else all of them and then the orders that are under
    /// way. `None` if this history does not begin with the entries that `after` stands for.
    /// A running wallet must be [durable](Wallet::durable) before the first read.
    pub async fn new(wallet: &Wallet, after: Option<u64>) -> Result<Option<Reader>, WalletError> {
        let mut orders = match after {
            None => [wallet.unnamed_orders()?, wallet.orders()?].concat(),
            Some(_) => Vec::new(),
        };
        orders.retain(|order| !order.is_sent);
        let (start, last) = (after.unwrap_or(0), wallet.entries_made());
        let place = wallet.walk_history(Place::default(), Place::count_in(start).min(last)).await?;
        if !place.is(start) {
            return Ok(None);
        }
        Ok(Some(Reader {
            place,
            end: wallet.walk_history(place, last).await?,
            gives_cursors: after.is_some(),
            orders: orders.into_iter(),
            payouts: wallet.payout_names()?,
            addresses: HashMap::new(),
        }))
    }

    /// The cursor after its last entry.
    pub fn cursor(&self) -> u64 {
        self.end.cursor()
    }

    /// The next rows, or none at the end.
    pub fn read(&mut self, wallet: &Wallet) -> Result<Vec<Row>, WalletError> {
        let left = self.end.count.saturating_sub(self.place.count).min(ENTRIES_PER_READ as u64);
        let entries = wallet.history(self.place.count, left as usize)?.into_iter();
        let mut rows = entries.map(|it| self.row(it, wallet)).collect::<Result<Vec<_>, _>>()?;
        if rows.is_empty()
            && let Some(order) = self.orders.next()
        {
            rows.extend(order.recipients.iter().map(|it| Row::waiting(&order, it)));
        }
        for row in &mut rows {
            row.payout = row.id.as_ref().and_then(|id| self.payouts.get(id)).cloned();
        }
        Ok(rows)
    }

    fn row(&mut self, entry: Entry, wallet: &Wallet) -> Result<Row, WalletError> {
        self.place.pass_entry(&entry);
        let (kind, address, id, transaction) = match entry.kind {
            Kind::Received { address_index: index } => {
                let known = self.addresses.get(&index).copied();
                let address = known.map_or_else(|| wallet.address_at(index), Ok)?;
                self.addresses.insert(index, address);
                ("received", address, None, None)
            }
            Kind::Sent { transaction, to, id } => ("sent", to, id, Some(transaction)),
            Kind::Lost => ("lost", None, None, None),
        };
        Ok(Row {
            sequence: Some(entry.sequence),
            time: time_of(entry.unix_ms),
            kind,
            amount: entry.amount,
            address,
            memo: entry.memo,
            id,
            key: Some(entry.key),
            transaction,
            payout: None,
            cursor: self.gives_cursors.then(|| self.place.cursor()),
            is_being_refused: false,
        })
    }
}
