//! What has been read and checked so far. Any prefix of its writes is consistent, so a run may be
//! killed at any moment.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    ops::ControlFlow,
};

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::PublicKey;
use thistle_money::{Input, NetworkId, OneTimeKey, Source, Transaction, TxId};
use thistle_store::{Store, StoreError, StoreExt, Table, decode, encode};

use crate::{
    Error,
    judge::pays,
    rows::{ROWS, Row, Rows},
};

/// A cache of version 1 is taken over. Only its burnt keys are used, and the rest is read again.
const VERSION: u8 = 2;
/// These bound both the writes held in memory and the work lost to an interruption.
const SYNC_BYTES: usize = 4 << 20;
const SYNC_ROWS: usize = 16_384;

/// The widest are 42 kB each.
const PAGE_SPENDS: usize = 1024;

/// The identity, and the `Header`.
const HEADER: Table = Table(0);
/// Keys whose burn proof was checked.
const BURNT: Table = Table(2);
/// Sequence number -> a key that is worth reading ahead.
const HINTS: Table = Table(5);
/// Source and index of an output -> first input key of the finished transaction that spent it.
const SPENDERS: Table = Table(9);

/// A saved spend whose signature and sums were checked.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Saved {
    pub tx: TxId,
    /// Only at the transaction's first input.
    pub transaction: Option<Transaction>,
}

/// A saved spend, with what is known of the transaction that it leads.
pub(crate) struct Entry {
    pub key: OneTimeKey,
    pub saved: Saved,
    pub verdict: Option<Verdict>,
    /// The indices of its outputs that finished transactions have spent, in order.
    pub spent: Vec<u32>,
}

/// Where the next page of entries starts.
pub(crate) enum Cursor {
    At([u8; 32]),
    End,
}

impl Cursor {
    pub const START: Cursor = Cursor::At([0; 32]);
}

/// The judgement of a finished transaction, which is the worst of its parents'.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Verdict {
    /// All its money comes from genesis.
    Sound,
    /// No fault was found, but some of its ancestry is out of reach.
    Unverified,
    /// It or an ancestor has a fault.
    Tainted,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) enum Mark {
    Sound,
    /// Holds for one run only, so that every run finds and names the fault anew.
    Tainted {
        run: u64,
    },
    Unverified {
        run: u64,
    },
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Header {
    run: u64,
    hints: u64,
    settles: u64,
}

pub(crate) struct Cache {
    store: Box<dyn Store>,
    header: Header,
    rows: RefCell<Rows>,
    burnt: BTreeSet<OneTimeKey>,
    /// Not stored: the reads of an interrupted run may never have ended, so each run starts from the first.
    next_hint: u64,
    unsynced_bytes: usize,
}

/// A node's or a wallet's store has the same form as a cache, and uses the same table numbers.
fn is_empty(store: &dyn Store) -> Result<bool, StoreError> {
    let mut is_empty = true;
    for table in 0..=u8::MAX {
        store.scan(Table(table), &[], &mut |_, _| {
            is_empty = false;
            ControlFlow::Break(())
        })?;
    }
    Ok(is_empty)
}

impl Cache {
    pub fn open(mut store: Box<dyn Store>, network: NetworkId) -> Result<Cache, Error> {
        let identity = |version: u8| [&[version], &network.0.0[..]].concat();
        match store.get(HEADER, b"identity")? {
            Some(found) if found == identity(VERSION) => {}
            Some(found) if found != identity(1) => return Err(Error::ForeignCache),
            None if !is_empty(&*store)? => return Err(Error::NotACache),
            _ => store.put(HEADER, b"identity", identity(VERSION)),
        }
        let header = store.load(HEADER, b"header")?.unwrap_or_default();
        let burnt = store.range::<()>(BURNT, &[], usize::MAX)?;
        let burnt = burnt.iter().map(|(key, ())| decode(BURNT, key)).collect::<Result<_, _>>()?;
        Ok(Cache {
            store,
            header,
            rows: RefCell::default(),
            burnt,
            next_hint: 0,
            unsynced_bytes: 0,
        })
    }

    pub fn begin_run(&mut self) {
        self.header.run += 1;
        self.next_hint = 0;
    }

    /// For a run that will ask about most keys, and about many that are absent.
    pub fn sift(&mut self) -> Result<(), StoreError> {
        self.rows.get_mut().sift(&*self.store)
    }

    pub fn sync(&mut self) -> Result<(), StoreError> {
        self.flush();
        self.store.sync()
    }

    /// The same, but the disk works while the run goes on. It waits only for the sync before.
    pub fn start_sync(&mut self) -> Result<(), StoreError> {
        self.flush();
        self.store.start_sync()
    }

    fn flush(&mut self) {
        self.rows.get_mut().flush(&mut *self.store);
        self.store.save(HEADER, b"header", &self.header);
        self.unsynced_bytes = 0;
    }

    fn put(
        &mut self,
        table: Table,
        key: &[u8],
        value: &impl BorshSerialize,
    ) -> Result<(), StoreError> {
        let bytes = encode(value);
        self.unsynced_bytes += key.len() + bytes.len();
        self.store.put(table, key, bytes);
        self.sync_if_due()
    }

    fn sync_if_due(&mut self) -> Result<(), StoreError> {
        let is_due =
            self.unsynced_bytes >= SYNC_BYTES || self.rows.get_mut().changed() >= SYNC_ROWS;
        if is_due { self.start_sync() } else { Ok(()) }
    }

    fn read<T>(&self, key: OneTimeKey, read: impl FnOnce(&Row) -> T) -> Result<T, StoreError> {
        self.rows.borrow_mut().read(&*self.store, key, read)
    }

    fn change(&mut self, key: OneTimeKey, change: impl FnOnce(&mut Row)) -> Result<(), StoreError> {
        change(self.rows.get_mut().change(&*self.store, key)?);
        self.sync_if_due()
    }

    pub fn saved(&self, key: OneTimeKey) -> Result<Option<Saved>, StoreError> {
        self.read(key, |row| row.saved.clone())
    }

    /// The keys of the transaction that the saved spend of `key` leads, if it leads any.
    pub fn inputs_led_by(&self, key: OneTimeKey) -> Result<Option<Vec<OneTimeKey>>, StoreError> {
        self.read(key, |row| {
            let inputs = row.saved.as_ref()?.transaction.iter().flat_map(|it| &it.inputs);
            Some(inputs.map(|input| input.key).collect())
        })
    }

    /// Whether `parent` leads a sound transaction that pays `input`, with all the settles that this needs. That is the
    /// common case, and it takes no copy of a payout of a thousand outputs for each of them.
    pub fn is_plainly_paid(&self, input: &Input, parent: OneTimeKey) -> Result<bool, StoreError> {
        let payer = self.read(parent, |row| {
            let Saved { tx, transaction } = row.saved.as_ref()?;
            let transaction = transaction.as_ref().filter(|it| pays(it.outputs(), input))?;
            let others = Vec::from_iter(transaction.inputs[1..].iter().map(|it| it.key));
            matches!(row.mark, Some(Mark::Sound)).then_some((*tx, row.settled, others))
        })?;
        let Some((tx, settled, others)) = payer.filter(|_| !self.is_burnt(parent)) else {
            return Ok(false);
        };
        let is_settled = |all, key| Ok::<_, StoreError>(all && self.settled(key)? == Some(tx));
        Ok(!self.is_after_settles(input.key)?
            || others.into_iter().try_fold(settled == Some(tx), is_settled)?)
    }

    pub fn has_saved(&self, key: OneTimeKey) -> Result<bool, StoreError> {
        self.read(key, |row| row.saved.is_some())
    }

    pub fn put_saved(&mut self, key: OneTimeKey, saved: Saved) -> Result<(), StoreError> {
        self.unsynced_bytes += borsh::object_length(&saved).unwrap_or(0);
        self.change(key, |row| row.saved = Some(saved))
    }

    /// Every saved spend as of the last sync, a page at a time in order of key.
    pub fn next_page(&self, cursor: &mut Cursor) -> Result<Option<Vec<Entry>>, StoreError> {
        let Cursor::At(from) = std::mem::replace(cursor, Cursor::End) else { return Ok(None) };
        let mut page = BTreeMap::new();
        self.scan(ROWS, &from, |key: OneTimeKey, Row { saved, mark, .. }| {
            if page.len() == PAGE_SPENDS {
                *cursor = Cursor::At(key.0.0);
                return false;
            }
            let verdict = mark.and_then(|mark| self.current(mark));
            page.extend(saved.map(|saved| (key, Entry { key, saved, verdict, spent: Vec::new() })));
            true
        })?;
        // Two scans in step cost a fraction of a look-up for each output.
        let last = page.keys().next_back().copied();
        let first = output_key(Source::Lead(OneTimeKey(PublicKey(from))), 0);
        self.scan(SPENDERS, &first, |(source, index): (Source, [u8; 4]), _: OneTimeKey| {
            let Source::Lead(lead) = source else { return false };
            page.entry(lead).and_modify(|entry| entry.spent.push(u32::from_be_bytes(index)));
            Some(lead) <= last
        })?;
        Ok(Some(page.into_values().collect()))
    }

    /// Visits a table from `from` on, while `visit` returns true.
    fn scan<K: BorshDeserialize, V: BorshDeserialize>(
        &self,
        table: Table,
        from: &[u8],
        mut visit: impl FnMut(K, V) -> bool,
    ) -> Result<(), StoreError> {
        let mut outcome = Ok(true);
        self.store.scan(table, from, &mut |key, value| {
            outcome = decode(table, key).and_then(|key| Ok(visit(key, decode(table, value)?)));
            if outcome == Ok(true) { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        })?;
        outcome.map(drop)
    }

    pub fn is_burnt(&self, key: OneTimeKey) -> bool {
        self.burnt.contains(&key)
    }

    pub fn put_burnt(&mut self, key: OneTimeKey) -> Result<(), StoreError> {
        self.burnt.insert(key);
        self.put(BURNT, &key.0.0, &())
    }

    pub fn settled(&self, key: OneTimeKey) -> Result<Option<TxId>, StoreError> {
        self.read(key, |row| row.settled)
    }

    /// The key must have no settle yet.
    pub fn put_settled(&mut self, key: OneTimeKey, tx: TxId) -> Result<(), StoreError> {
        self.header.settles += 1;
        self.change(key, |row| row.settled = Some(tx))
    }

    /// Whether a burn keeps the outputs of the key's transaction from being spent.
    pub fn blocks_children(&self, key: OneTimeKey) -> Result<bool, StoreError> {
        Ok(self.is_burnt(key) && self.settled(key)?.is_none())
    }

    pub fn is_after_settles(&self, key: OneTimeKey) -> Result<bool, StoreError> {
        self.read(key, |row| row.is_after_settles)
    }

    pub fn put_after_settles(&mut self, key: OneTimeKey) -> Result<(), StoreError> {
        self.change(key, |row| row.is_after_settles = true)
    }

    pub fn count_settled(&self) -> u64 {
        self.header.settles
    }

    pub fn burnt_unsettled(&self) -> Result<Vec<OneTimeKey>, StoreError> {
        let unsettled = |key| self.settled(key).map(|tx| tx.is_none().then_some(key)).transpose();
        self.burnt.iter().copied().filter_map(unsettled).collect()
    }

    /// The burnt keys that are settled, and whose spends are not here.
    pub fn settled_without_spend(&self) -> Result<Vec<(OneTimeKey, TxId)>, StoreError> {
        let mut found = Vec::new();
        for &key in &self.burnt {
            if !self.has_saved(key)? {
                found.extend(self.settled(key)?.map(|tx| (key, tx)));
            }
        }
        Ok(found)
    }

    pub fn count_burnt(&self) -> u64 {
        self.burnt.len() as u64
    }

    /// `None` until the transaction with this first input is known to be finished, and is judged.
    pub fn verdict(&self, lead: OneTimeKey) -> Result<Option<Verdict>, StoreError> {
        Ok(self.read(lead, |row| row.mark)?.and_then(|mark| self.current(mark)))
    }

    fn current(&self, mark: Mark) -> Option<Verdict> {
        match mark {
            Mark::Sound => Some(Verdict::Sound),
            Mark::Tainted { run } => (run == self.header.run).then_some(Verdict::Tainted),
            Mark::Unverified { run } => (run == self.header.run).then_some(Verdict::Unverified),
        }
    }

    pub fn put_verdict(&mut self, lead: OneTimeKey, verdict: Verdict) -> Result<(), StoreError> {
        let mark = match verdict {
            Verdict::Sound => Mark::Sound,
            Verdict::Unverified => Mark::Unverified { run: self.header.run },
            Verdict::Tainted => Mark::Tainted { run: self.header.run },
        };
        self.change(lead, |row| row.mark = Some(mark))
    }

    /// The first input of the finished transaction that spent an output.
    pub fn spender(&self, source: Source, index: u32) -> Result<Option<OneTimeKey>, StoreError> {
        self.store.load(SPENDERS, &output_key(source, index))
    }

    /// The indices of the genesis outputs that finished transactions have spent, in order.
    pub fn spent_of_genesis(&self) -> Result<Vec<u32>, StoreError> {
        let mut spent = Vec::new();
        self.scan(SPENDERS, &[], |(source, index): (Source, [u8; 4]), _: OneTimeKey| {
            spent.extend((source == Source::Genesis).then_some(u32::from_be_bytes(index)));
            source == Source::Genesis
        })?;
        Ok(spent)
    }

    pub fn put_spender(
        &mut self,
        source: Source,
        index: u32,
        lead: OneTimeKey,
    ) -> Result<(), StoreError> {
        self.put(SPENDERS, &output_key(source, index), &lead)
    }

    pub fn push_hint(&mut self, key: OneTimeKey) -> Result<(), StoreError> {
        self.put(HINTS, &self.header.hints.to_be_bytes(), &key)?;
        self.header.hints += 1;
        Ok(())
    }

    pub fn pop_hint(&mut self) -> Result<Option<OneTimeKey>, StoreError> {
        let hint = if self.next_hint < self.header.hints {
            self.store.load(HINTS, &self.next_hint.to_be_bytes())?
        } else {
            None
        };
        self.next_hint += u64::from(hint.is_some());
        Ok(hint)
    }

    /// Empties the queue. The next walk writes over its entries.
    pub fn clear_hints(&mut self) {
        (self.header.hints, self.next_hint) = (0, 0);
    }
}

/// Keeps the outputs of one transaction together and in order.
fn output_key(source: Source, index: u32) -> Vec<u8> {
    encode(&(source, index.to_be_bytes()))
}
