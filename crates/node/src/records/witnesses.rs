//! The witnesses of the spends that this node has lately marked.
//!
//! A mark drops the witness, and passes on only once `f+1` members have it. A neighbour that a write
//! missed gets the witness from here, and checks the parents itself. Nothing promised rests on that.

use std::collections::VecDeque;

use foldhash::HashMap;
use thistle_money::{Address, Spend};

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

    pub fn get(&self, address: &Address) -> Option<&Spend> {
        self.spends.get(address).map(Box::as_ref)
    }
}
