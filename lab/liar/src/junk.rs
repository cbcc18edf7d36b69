//! Made-up settles, which verify. Each neighbour is shown other ones, so it alone relays them.

use std::collections::BTreeMap;

use thistle_crypto::{PublicKey, hash};
use thistle_money::{Address, OneTimeKey, TxId};
use thistle_protocol::replication::{Entry, Item, Key, Kind};
use thistle_protocol::{Held, Record};

use crate::Scene;

/// How many a page of the log lists.
const PER_PAGE: u64 = 512;
/// One in this many is listed, and never handed out.
const WITHHELD: u64 = 8;

impl Scene<'_> {
    fn junk(&self, number: u64) -> Record {
        let name = hash("thistle/liar-junk", &(self.plot.seed, self.from.key, number));
        let (key, is_marked) = (OneTimeKey(PublicKey(name.0)), number.is_multiple_of(16));
        Record { tx: TxId(name), held: Held::Settle { key, is_marked }, rival: None }
    }

    /// What the page with this `id` lists.
    pub(crate) fn junk_entries(&self, id: u64) -> impl Iterator<Item = Entry> {
        let first = self.plot.roll(&id) / 2;
        (first..first + PER_PAGE.min(self.plot.junk)).map(|number| {
            let record = self.junk(number % self.plot.junk);
            let key = Key { address: record.address(), kind: Kind::Spend };
            Entry { key, version: Item::Spend(record).version() }
        })
    }

    pub(crate) fn junk_on_offer(&self) -> BTreeMap<Address, Record> {
        let numbers = (0..self.plot.junk).filter(|number| number % WITHHELD != 1);
        numbers.map(|number| self.junk(number)).map(|it| (it.address(), it)).collect()
    }
}
