//! How payouts and their items are stored. After the fence only the fold writes these tables.

use std::ops::{ControlFlow, Range};

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::hash;
use thistle_money::{Amount, NetworkId, PublicKeys, TxId};
use thistle_payout_rules::{Mark, Name, Payee, Place, Request, Row};
use thistle_store::{StoreError, StoreExt, Table, decode};

use crate::StopsHeard;
use crate::books::{Books, missing};
use crate::fold::tables::{ADOPTED, BATCHES, BY_PAYEE, ITEMS, NUMBERS, PAYOUTS, RESERVED, TAKERS};
use crate::payment::{Destination, Line};

/// The start of a hash of a payout's name.
pub type Key = [u8; 16];

pub fn key_of(name: &Name) -> Key {
    *hash("thistle/payout-name", name).0.first_chunk().expect("a hash is longer")
}

/// All of a payout but its items.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Standing {
    pub name: Name,
    pub number: u32,
    pub version: u32,
    /// `None` if it has only been cancelled.
    pub born: Option<Place>,
    /// `None` if it is open.
    pub held_since: Option<Place>,
    pub items: u32,
    pub unpaid: u32,
    /// It was ever cancelled, or dropped an item.
    pub was_stopped: bool,
    pub is_reported: bool,
    pub is_from_archive: bool,
    /// When this copy heard of the last hold. No record's count depends on it.
    pub heard: StopsHeard,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Item {
    pub mark: Mark,
    /// Earlier releases kept only the mark.
    pub terms: Option<Terms>,
    pub state: State,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum State {
    Unpaid,
    /// Committed, and paid once the batch's id has its receipt.
    Taken {
        batch: String,
        position: u32,
        at: Place,
    },
    Dropped,
}

/// A row, with bare keys as in a [`Line`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Terms {
    pub to: PublicKeys,
    pub amount: Amount,
    pub memo: String,
    pub request: Option<Request>,
}

impl Standing {
    pub(super) fn new(name: Name, number: u32) -> Self {
        Standing {
            name,
            number,
            version: 0,
            born: None,
            held_since: None,
            items: 0,
            unpaid: 0,
            was_stopped: false,
            is_reported: false,
            is_from_archive: false,
            heard: StopsHeard::default(),
        }
    }
}

impl Terms {
    pub fn row(&self, line: u64, network: NetworkId) -> Row {
        let Self { to, amount, memo, request } = self.clone();
        Row {
            line,
            address: to.address(network),
            amount,
            memo,
            request,
            counted: Default::default(),
        }
    }

    pub fn line(&self) -> Line {
        Line { to: Destination::Wallet(self.to), amount: self.amount, memo: self.memo.clone() }
    }

    pub fn mark(&self, network: NetworkId) -> Mark {
        Mark::of((self.to.address(network), self.amount, &self.memo))
    }

    pub fn request_id(&self, network: NetworkId) -> Option<String> {
        self.request.and_then(|_| self.row(0, network).request_id())
    }
}

fn item_key(payout: u32, number: u32) -> Vec<u8> {
    [payout, number].map(u32::to_be_bytes).concat()
}

fn batch_key(payout: u32, id: &str) -> Vec<u8> {
    [&payout.to_be_bytes(), id.as_bytes()].concat()
}

impl Books {
    /// The rows whose keys begin with the first `shared` bytes of `from`, each with the rest of its key.
    pub(crate) fn rows_from<T: BorshDeserialize>(
        &self,
        table: Table,
        from: &[u8],
        shared: usize,
    ) -> Result<Vec<(Vec<u8>, T)>, StoreError> {
        let mut found = Vec::new();
        self.store.scan(table, from, &mut |key, value| {
            let Some(rest) = key.strip_prefix(&from[..shared]) else {
                return ControlFlow::Break(());
            };
            found.push(decode(table, value).map(|value| (rest.to_vec(), value)));
            ControlFlow::Continue(())
        })?;
        found.into_iter().collect()
    }

    pub fn standing_by_key(&self, key: &Key) -> Result<Option<Standing>, StoreError> {
        self.store.load(PAYOUTS, key)
    }

    pub fn standing_of(&self, name: &Name) -> Result<Option<Standing>, StoreError> {
        self.standing_by_key(&key_of(name))
    }

    /// A new one has its number only until another is saved.
    pub fn standing_or_new(&self, name: &Name) -> Result<Standing, StoreError> {
        if let Some(known) = self.standing_of(name)? {
            return Ok(known);
        }
        Ok(Standing::new(name.clone(), self.next_payout_number()?))
    }

    pub(super) fn next_payout_number(&self) -> Result<u32, StoreError> {
        Ok(self.range::<u32>(NUMBERS, &[], 1)?.first().map_or(0, |(_, last)| last + 1))
    }

    pub(super) fn save_standing(&mut self, standing: &Standing) {
        self.store.save(PAYOUTS, &key_of(&standing.name), standing);
        self.store.save(NUMBERS, &(!standing.number).to_be_bytes(), &standing.number);
    }

    /// By their numbers.
    pub fn standings(&self) -> Result<Vec<Standing>, StoreError> {
        let found = self.range::<Standing>(PAYOUTS, &[], usize::MAX)?;
        let mut all = Vec::from_iter(found.into_iter().map(|(_, it)| it));
        all.sort_by_key(|it| it.number);
        Ok(all)
    }

    pub fn item(&self, payout: u32, number: u32) -> Result<Option<Item>, StoreError> {
        self.store.load(ITEMS, &item_key(payout, number))
    }

    /// Those that it has of these numbers, in order.
    pub(super) fn items_in(
        &self,
        payout: u32,
        numbers: Range<u32>,
    ) -> Result<Vec<Item>, StoreError> {
        let (end, mut items) = (item_key(payout, numbers.end), Vec::new());
        self.store.scan(ITEMS, &item_key(payout, numbers.start), &mut |key, value| {
            if *key >= *end {
                return ControlFlow::Break(());
            }
            items.push(decode(ITEMS, value));
            ControlFlow::Continue(())
        })?;
        items.into_iter().collect()
    }

    /// By their numbers, from 0.
    pub fn items(&self, payout: u32) -> Result<Vec<Item>, StoreError> {
        let found = self.rows_from(ITEMS, &payout.to_be_bytes(), size_of::<u32>())?;
        Ok(found.into_iter().map(|(_, item)| item).collect())
    }

    /// The items for the payee in the payouts from this number on, each with its payout's number.
    pub fn items_to(&self, payee: &Payee, from: u32) -> Result<Vec<(u32, Item)>, StoreError> {
        let from = [&payee[..], &from.to_be_bytes()].concat();
        let item = |(key, ()): (Vec<u8>, ())| {
            let item = self.store.load(ITEMS, &key)?.ok_or_else(|| missing("payouts"))?;
            Ok((key.first_chunk().copied().map_or(0, u32::from_be_bytes), item))
        };
        self.rows_from(BY_PAYEE, &from, payee.len())?.into_iter().map(item).collect()
    }

    /// Whether an unpaid item has the request with this id.
    pub(crate) fn is_reserved(&self, request: &str) -> Result<bool, StoreError> {
        Ok(self.store.get(RESERVED, request.as_bytes())?.is_some())
    }

    /// Adds an unpaid item, and returns its number. Like all that follows, it leaves the standing to be saved.
    pub(super) fn add_item(
        &mut self,
        payout: &mut Standing,
        mark: Mark,
        terms: Option<Terms>,
    ) -> Result<u32, StoreError> {
        let (number, item) = (payout.items, Item { mark, terms, state: State::Unpaid });
        let key = item_key(payout.number, number);
        payout.items += 1;
        self.store.save(BY_PAYEE, &[&mark.payee[..], &key].concat(), &());
        self.store.save(ITEMS, &key, &item);
        self.tally(payout, &item, 1).map(|()| number)
    }

    pub(super) fn change_item(
        &mut self,
        payout: &mut Standing,
        number: u32,
        change: impl FnOnce(&mut Item),
    ) -> Result<(), StoreError> {
        let mut item = self.item(payout.number, number)?.ok_or_else(|| missing("payouts"))?;
        self.tally(payout, &item, -1)?;
        change(&mut item);
        self.store.save(ITEMS, &item_key(payout.number, number), &item);
        self.tally(payout, &item, 1)
    }

    pub(super) fn set_state(
        &mut self,
        payout: &mut Standing,
        number: u32,
        state: State,
    ) -> Result<(), StoreError> {
        self.change_item(payout, number, |item| item.state = state)
    }

    fn tally(&mut self, payout: &mut Standing, item: &Item, step: i32) -> Result<(), StoreError> {
        if item.state != State::Unpaid {
            return Ok(());
        }
        payout.unpaid = payout.unpaid.saturating_add_signed(step);
        if let Some(request) = item.terms.as_ref().and_then(|it| it.request_id(self.network)) {
            let count: u32 = self.store.load(RESERVED, request.as_bytes())?.unwrap_or(0);
            match count.saturating_add_signed(step) {
                0 => self.store.delete(RESERVED, request.as_bytes()),
                count => self.store.save(RESERVED, request.as_bytes(), &count),
            }
        }
        Ok(())
    }

    /// Gives the items to the batch. If it has a `transaction`, a burn of that gives them back.
    pub(super) fn take_items(
        &mut self,
        payout: &mut Standing,
        items: Range<u32>,
        id: &str,
        transaction: Option<TxId>,
        at: Place,
    ) -> Result<(), StoreError> {
        self.store.save(BATCHES, &batch_key(payout.number, id), &items);
        if let Some(TxId(transaction)) = transaction {
            let mut takers: Vec<_> = self.store.load(TAKERS, &transaction.0)?.unwrap_or_default();
            takers.push((payout.name.clone(), id.to_owned()));
            self.store.save(TAKERS, &transaction.0, &takers);
        }
        for (position, number) in (0..).zip(items) {
            self.set_state(payout, number, State::Taken { batch: id.to_owned(), position, at })?;
        }
        Ok(())
    }

    /// Forgets that the transaction is open, and returns its batches.
    pub(super) fn end_taker(&mut self, id: &TxId) -> Result<Vec<(Name, String)>, StoreError> {
        let Some(takers) = self.store.load(TAKERS, &id.0.0)? else { return Ok(Vec::new()) };
        self.store.delete(TAKERS, &id.0.0);
        Ok(takers)
    }

    /// Makes the batch's items unpaid again.
    pub(super) fn give_back(&mut self, payout: &mut Standing, id: &str) -> Result<(), StoreError> {
        let key = batch_key(payout.number, id);
        let items: Range<u32> = self.store.load(BATCHES, &key)?.unwrap_or_default();
        self.store.delete(BATCHES, &key);
        items.into_iter().try_for_each(|number| self.set_state(payout, number, State::Unpaid))
    }

    /// The ids that have taken the payout's items.
    pub fn batches(&self, payout: u32) -> Result<Vec<String>, StoreError> {
        let found =
            self.rows_from::<Range<u32>>(BATCHES, &payout.to_be_bytes(), size_of::<u32>())?;
        Ok(found.iter().map(|(id, _)| String::from_utf8_lossy(id).into_owned()).collect())
    }

    /// Empties the tables, which before the fence hold only a preview of old payouts.
    pub(super) fn clear_items(&mut self) -> Result<(), StoreError> {
        for table in [PAYOUTS, NUMBERS, ITEMS, BY_PAYEE, BATCHES, TAKERS, RESERVED, ADOPTED] {
            let mut keys = Vec::new();
            self.store.scan(table, &[], &mut |key, _| {
                keys.push(key.to_vec());
                ControlFlow::Continue(())
            })?;
            keys.iter().for_each(|key| self.store.delete(table, key));
        }
        Ok(())
    }
}
