//! The spends that this node has not marked and another says that it has, by address.
//!
//! A majority's denial rules a spend out only in the group that could have saved it. A later group
//! is sure of just one honest word on it. So a denial is good only in a view in which this node knew
//! the spend not to have been saved earlier, and each word is kept with the last such view.

use std::ops::ControlFlow;

use thistle_crypto::{Hash, PublicKey};
use thistle_money::Address;
use thistle_protocol::ShortId;
use thistle_store::{StoreExt, decode};

use super::{HEARSAY, Records, encode};
use crate::Result;

/// The most words that wait to be asked about. A reader that is turned away comes again.
const MAX_QUESTIONED: usize = 128;

/// The speaker, and the spend.
pub(crate) type WordName = (PublicKey, Address, ShortId);

fn key((speaker, address, tx): &WordName) -> Vec<u8> {
    encode(&(address, tx, speaker))
}

impl Records {
    /// Notes a word, in the `view` in which this node is sealed. A node that sealed without it has
    /// heard a majority of each earlier view, none of which had the mark.
    pub fn note_word(&mut self, name: &WordName, view: Option<Hash>, is_ruled_out: bool) -> Result {
        let noted: Option<Option<Hash>> = self.store.load(HEARSAY, &key(name))?;
        if noted.is_none_or(|noted| is_ruled_out && view.is_some() && noted != view) {
            self.store.save(HEARSAY, &key(name), &view);
        }
        Ok(())
    }

    pub fn forget_word(&mut self, name: &WordName) {
        self.store.delete(HEARSAY, &key(name));
    }

    /// Whether a spend at `address` that is unmarked here may have been saved before `view`. The words
    /// that leave that open are asked about again.
    pub fn question_words(&mut self, address: &Address, view: Option<Hash>) -> Result<bool> {
        let (prefix, mut rows) = (encode(address), Vec::new());
        self.store.scan(HEARSAY, &prefix, &mut |key, value| {
            let Some(rest) = key.strip_prefix(&*prefix) else { return ControlFlow::Break(()) };
            rows.push((decode(HEARSAY, rest), decode::<Option<Hash>>(HEARSAY, value)));
            ControlFlow::Continue(())
        })?;
        let mut is_open = false;
        for (rest, noted) in rows {
            let (tx, speaker) = rest?;
            let own = self.version_of(address, tx)?;
            if noted? != view && !own.is_some_and(|it| ShortId::of(it.tx) == tx && it.is_marked()) {
                is_open = true;
                if self.questioned.len() < MAX_QUESTIONED {
                    self.questioned.insert((speaker, *address, tx));
                }
            }
        }
        Ok(is_open)
    }

    pub fn has_questioned(&self) -> bool {
        !self.questioned.is_empty()
    }

    /// The words that readers have waited for since this was last called.
    pub fn take_questioned(&mut self) -> impl Iterator<Item = WordName> + use<> {
        std::mem::take(&mut self.questioned).into_iter()
    }
}
