//! The witnesses of the spends that this node has lately marked.
//!
//! A mark drops the witness, and passes on only once `f+1` members have it. A neighbour that a write
//! missed gets the witness from here, and checks the parents itself. Nothing promised rests on that.

use std::collections::VecDeque;

use foldhash::HashMap;
use thistle_money::{Address, Spend};
use thistle_protocol::Record;

/// About a thousand spends, or five minutes of one node's share at the full size's peak.
const MAX_BYTES: usize = 512 << 10;

#[derive(Default)]
pub(crate) struct Witnesses {
    spends: HashMap<Address, Box<Spend>>,
    oldest_first: VecDeque<(Address, usize)>,
    bytes: usize,
}

impl Witnesses {
    pub fn add(&mut self, address: Address, spend: Box<Spend>) {
        let bytes = size_of::<Spend>() + borsh::object_length(&spend).unwrap_or(0);
        self.spends.insert(address, spend);
        self.oldest_first.push_back((address, bytes));
        self.bytes += bytes;
        while self.bytes > MAX_BYTES
            && let Some((oldest, bytes)) = self.oldest_first.pop_front()
        {
            self.spends.remove(&oldest);
            self.bytes -= bytes;
        }
    }

    /// The witness of the spend that `record` holds.
    pub fn of(&self, record: &Record) -> Option<&Spend> {
        let spend = self.spends.get(&record.address())?;
        (spend.signed().ok()? == record.signed()?).then_some(spend)
    }
}

#[cfg(test)]
mod tests {
    use thistle_protocol::Held;
    use thistle_world::{Plan, Purse, World};

    use super::*;

    /// A key of small order has one signature for all transactions.
    #[test]
    fn a_rival_with_the_same_signature_does_not_get_the_witness() {
        let world = World::found(Plan { outputs: Purse::outputs(3), ..Plan::default() });
        let [spend, mut rival] = [1, 2].map(|to| world.purse(0).pay(to).0);
        rival.signature = spend.signature;
        let mut witnesses = Witnesses::default();
        witnesses.add(spend.address(), spend.clone().into());
        let record = |spend: &Spend| Record {
            tx: spend.signed().unwrap().tx,
            held: Held::Whole(spend.clone().into()),
            rival: None,
        };
        assert_eq!(witnesses.of(&record(&spend)), Some(&spend));
        assert!(witnesses.of(&record(&rival)).is_none(), "it has another's body");
    }
}
