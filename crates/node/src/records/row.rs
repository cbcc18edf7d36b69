//! How an item is written in the store and in a chunk.
//!
//! A spend stays for ever, so one that has neither witness nor rival is packed: its numbers are short,
//! and its transaction's id is left out where it is quickly computed. Any other row is the item's own
//! encoding, as every row was up to format 2. The first byte tells the two apart.

use std::borrow::Cow;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::Signature;
use thistle_money::{
    Amount, Compact, Effect, Input, NetworkId, OneTimeKey, Output, Signed, Source, Transaction,
    TxId,
};
use thistle_protocol::replication::Item;
use thistle_protocol::{Held, Mark, Record, ShortId};
use thistle_store::StoreError;
use thistle_store::short::{List, Number};

use super::encode;
use crate::Result;

/// The first byte of a packed row has this bit, and those below that say which parts follow.
const PACKED: u8 = 0x80;
const IS_SETTLE: u8 = 0x20;
/// Turns [`PASSED_AFTER`] into [`Mark::AfterSettles`].
const AFTER_SETTLES: u8 = 0x10;
const IS_LEAD: u8 = 0x08;
const HAS_ID: u8 = 0x04;
const MARK: u8 = 0x03 | AFTER_SETTLES;
const SAVED: u8 = 1;
const PASSED: u8 = 2;
const PASSED_AFTER: u8 = 3;
/// The first byte of [`Item::Spend`].
const PLAIN_SPEND: u8 = 0;

/// A transaction with more inputs and outputs than this keeps its id, which takes a hash for each.
const MOST_HASHED: usize = 8;

#[derive(BorshSerialize, BorshDeserialize)]
struct Lead {
    inputs: List<(OneTimeKey, Source, Number<u32>, Number<u64>)>,
    outputs: List<(OneTimeKey, Number<u64>)>,
    shortcuts: List<OneTimeKey>,
}

impl Lead {
    fn new(inputs: &[Input], outputs: &[Output], shortcuts: &[OneTimeKey]) -> Self {
        let input = |it: &Input| (it.key, it.source, Number(it.index), Number(it.amount.0));
        Self {
            inputs: inputs.iter().map(input).collect(),
            outputs: outputs.iter().map(|it| (it.key, Number(it.amount.0))).collect(),
            shortcuts: List(shortcuts.to_vec()),
        }
    }

    fn expand(self, signature: Signature) -> Compact {
        let input = |(key, source, Number(index), Number(units))| Input {
            key,
            source,
            index,
            amount: Amount(units),
        };
        let output = |(key, Number(units))| Output { key, amount: Amount(units) };
        let transaction = Transaction {
            inputs: self.inputs.0.into_iter().map(input).collect(),
            effect: Effect::Pay(self.outputs.0.into_iter().map(output).collect()),
        };
        Compact::Lead { transaction, signature, shortcuts: self.shortcuts.0 }
    }
}

fn is_quickly_hashed(transaction: &Transaction) -> bool {
    transaction.inputs.len() + transaction.outputs().len() <= MOST_HASHED
}

/// The row of `item`. Nodes that hold the same item write the same bytes.
pub fn write(network: NetworkId, item: &Item) -> Vec<u8> {
    let packed = if let Item::Spend(record) = item { pack(network, record) } else { None };
    packed.unwrap_or_else(|| encode(item))
}

fn pack(network: NetworkId, Record { tx, held, rival }: &Record) -> Option<Vec<u8>> {
    let (compact, mark, parent) = match held {
        _ if rival.is_some() => return None,
        Held::Whole(_) => return None,
        Held::Settle { key, is_marked } => {
            return Some(encode(&(
                PACKED | IS_SETTLE | if *is_marked { PASSED } else { 0 },
                key,
                tx,
            )));
        }
        Held::Bare(compact) => (compact, 0, None),
        Held::Saved(compact) => (compact, SAVED, None),
        Held::Marked(compact, None) => (compact, PASSED, None),
        Held::Marked(compact, Some(parent)) => (compact, PASSED_AFTER, Some(parent)),
        Held::AfterSettles(compact, parent) => {
            (compact, PASSED_AFTER | AFTER_SETTLES, Some(parent))
        }
    };
    let mut row = match compact {
        Compact::Lead { transaction, signature, shortcuts } => {
            let Effect::Pay(outputs) = &transaction.effect else { return None };
            let lead = Lead::new(&transaction.inputs, outputs, shortcuts);
            if is_quickly_hashed(transaction) && transaction.id(network) == Ok(*tx) {
                encode(&(PACKED | IS_LEAD | mark, signature, lead))
            } else {
                encode(&(PACKED | IS_LEAD | HAS_ID | mark, signature, tx, lead))
            }
        }
        Compact::Other { key, signed } if signed.tx == *tx => {
            encode(&(PACKED | HAS_ID | mark, signed.signature, tx, key))
        }
        Compact::Other { .. } => return None,
    };
    row.extend(parent.iter().flat_map(|parent| parent.0));
    Some(row)
}

/// Takes one row off the front of `bytes`, which may be a neighbour's.
pub fn take(network: NetworkId, bytes: &mut &[u8]) -> io::Result<Item> {
    let Some((&flags @ PACKED.., rest)) = bytes.split_first() else {
        return Item::deserialize(bytes);
    };
    *bytes = rest;
    let malformed = || io::Error::other("it is no packed spend");
    if flags & !PASSED == PACKED | IS_SETTLE {
        let (key, tx) = BorshDeserialize::deserialize(bytes)?;
        let held = Held::Settle { key, is_marked: flags & PASSED != 0 };
        return Ok(Item::Spend(Record { tx, held, rival: None }));
    } else if flags & !(PACKED | IS_LEAD | HAS_ID | MARK) != 0 {
        return Err(malformed());
    }
    let signature = Signature::deserialize(bytes)?;
    let id = (flags & HAS_ID != 0).then(|| TxId::deserialize(bytes)).transpose()?;
    let compact = if flags & IS_LEAD != 0 {
        Lead::deserialize(bytes)?.expand(signature)
    } else {
        let signed = Signed { tx: id.ok_or_else(malformed)?, signature };
        Compact::Other { key: OneTimeKey::deserialize(bytes)?, signed }
    };
    let computed = || compact.transaction().filter(|it| is_quickly_hashed(it))?.id(network).ok();
    let tx = id.or_else(computed).ok_or_else(malformed)?;
    let mark = match flags & MARK {
        SAVED => Mark::Saved,
        PASSED => Mark::Passed(None),
        PASSED_AFTER => Mark::Passed(Some(ShortId::deserialize(bytes)?)),
        mark if mark == PASSED_AFTER | AFTER_SETTLES => {
            Mark::AfterSettles(ShortId::deserialize(bytes)?)
        }
        0 => Mark::None,
        _ => return Err(malformed()),
    };
    Ok(Item::Spend(Record { tx, held: Held::Bare(compact).with_mark(mark), rival: None }))
}

/// The item in a row of this node's own store.
pub fn read(network: NetworkId, mut row: &[u8]) -> Result<Item> {
    let damaged = |cause| StoreError::Damaged(format!("an item does not decode: {cause}"));
    let item = take(network, &mut row).map_err(damaged)?;
    if row.is_empty() { Ok(item) } else { Err(damaged(io::Error::other("bytes follow it"))) }
}

/// `row` as it would be written today. Neighbours compare chunks by their bytes, however old their stores are.
pub fn current(network: NetworkId, row: &[u8]) -> Result<Cow<'_, [u8]>> {
    let may_be_old = row.first() == Some(&PLAIN_SPEND);
    Ok(if may_be_old { write(network, &read(network, row)?).into() } else { row.into() })
}

#[cfg(test)]
mod tests {
    use thistle_crypto::{Hash, PublicKey, hash};

    use thistle_money::Address;
    use thistle_overlay::Cell;
    use thistle_protocol::replication::{Key, Kind};
    use thistle_store::{MemoryStore, Store, StoreExt};

    use super::*;
    use crate::records::{ITEMS, META, Records};

    const NETWORK: NetworkId = NetworkId(Hash([1; 32]));

    fn key(number: u8) -> OneTimeKey {
        OneTimeKey(PublicKey([number; 32]))
    }

    fn lead(outputs: u8, effect: Option<Effect>) -> Compact {
        let amount = Amount(300 * u64::from(outputs));
        let input = Input { key: key(2), source: Source::Lead(key(3)), index: 200, amount };
        let outputs = (0..outputs).map(|it| Output { key: key(10 + it), amount: Amount(300) });
        let effect = effect.unwrap_or(Effect::Pay(outputs.collect()));
        let transaction = Transaction { inputs: vec![input], effect };
        Compact::Lead { transaction, signature: Signature([4; 64]), shortcuts: Vec::new() }
    }

    fn items() -> Vec<Item> {
        let signed = Signed { tx: TxId(Hash([5; 32])), signature: Signature([6; 64]) };
        let ticket = lead(1, Some(Effect::Ticket(Hash([7; 32]))));
        let spends = [
            lead(1, None),
            lead(7, None),
            lead(8, None),
            ticket,
            Compact::Other { key: key(8), signed },
        ];
        let marks =
            [Mark::Passed(Some(ShortId([9; 16]))), Mark::Passed(None), Mark::Saved, Mark::None];
        let mut items = Vec::new();
        for (compact, mark) in spends.iter().flat_map(|it| marks.map(|mark| (it, mark))) {
            let held = Held::Bare(compact.clone()).with_mark(mark);
            let record = Record { tx: compact.signed(NETWORK).tx, held, rival: None };
            let false_id = Record { tx: TxId(Hash([0; 32])), ..record.clone() };
            let burnt = Record { rival: Some(signed), ..record.clone() };
            items.extend([record, false_id, burnt].map(Item::Spend));
        }
        items
    }

    #[test]
    fn every_spend_reads_back_from_either_form_and_both_give_one_chunk() {
        for item in items() {
            let (row, old) = (write(NETWORK, &item), encode(&item));
            assert!(row.len() <= old.len());
            for form in [&row, &old] {
                assert_eq!(read(NETWORK, form).unwrap(), item);
                assert_eq!(current(NETWORK, form).unwrap(), row);
            }
        }
    }

    #[test]
    fn a_store_of_format_2_opens_whole_and_has_the_chunks_of_a_new_one() {
        let (mut old, mut new) = (MemoryStore::new(), MemoryStore::new());
        old.save(META, b"format", &2_u32);
        let place = |number| Key { address: Address(hash("place", &number)), kind: Kind::Spend };
        let held = Vec::from_iter((0_u32..600).map(place).zip(items().into_iter().cycle()));
        for (key, item) in &held {
            old.save(ITEMS, &encode(key), item);
            new.put(ITEMS, &encode(key), write(NETWORK, item));
        }
        let [old, new] = [old, new].map(|store| Records::open(Box::new(store), NETWORK).unwrap());
        assert!(held.iter().all(|(key, item)| old.get(key).unwrap().as_ref() == Some(item)));
        let first = old.chunk(Cell::ALL, None).unwrap();
        assert_eq!(first, new.chunk(Cell::ALL, None).unwrap());
        let after = Some(first.0.through.expect("there is more than one chunk"));
        assert_eq!(old.chunk(Cell::ALL, after).unwrap(), new.chunk(Cell::ALL, after).unwrap());
    }

    #[test]
    fn rows_keep_their_encodings() {
        let rows: Vec<_> = items().iter().map(|item| write(NETWORK, item)).collect();
        assert_eq!((rows[0].len(), encode(&items()[0]).len()), (187, 247));
        assert_eq!(&hash("pin", &rows).to_string()[..16], "31db1382c182d4cf");
    }

    #[test]
    fn a_row_that_is_cut_padded_or_has_other_flags_is_refused_or_is_another_item() {
        for item in items() {
            let row = write(NETWORK, &item);
            assert!((0..row.len()).all(|length| read(NETWORK, &row[..length]).is_err()));
            assert!(read(NETWORK, &[&row[..], &[0]].concat()).is_err());
            for flags in (0..=u8::MAX).filter(|flags| *flags != row[0]) {
                assert_ne!(read(NETWORK, &[&[flags], &row[1..]].concat()).ok(), Some(item.clone()));
            }
        }
    }
}
