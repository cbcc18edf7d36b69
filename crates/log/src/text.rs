//! A head as its slots hold it: one whole head, and then what later heads have added to it.
//!
//! Each part is sealed by itself, so a head that only adds leaves the value's start as it was, and that need
//! not travel again. Release 0.6.0 reads only a text of one part.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::{Hash, sealed};
use thistle_protocol::limits::MAX_KNOWN_BYTES;

use crate::Error;
use crate::format::{self, Head, Item, Stage};

/// An addition's length is rounded up to this.
const PADDING_BYTES: usize = 128;
/// A text starts anew once its additions make it this much longer than the whole head would be.
const MAX_WASTE_BYTES: usize = 2048;

/// What follows a sealed addition.
type Length = u16;

#[derive(BorshSerialize, BorshDeserialize)]
struct Addition {
    stage: Stage,
    decided: u64,
    items: Vec<Item>,
}

/// It has no parts if nothing was written.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Text(Vec<Arc<[u8]>>);

impl Text {
    pub fn whole(head: &Head) -> Self {
        Self(vec![format::encode(head).into()])
    }

    /// The text of `head`, which has this one's pages and items, and `added` items more.
    pub fn extended(&self, head: &Head, added: usize) -> Self {
        let (whole, Head { stage, decided, tail, .. }) = (Self::whole(head), head);
        let items = tail.items[tail.items.len() - added..].to_vec();
        let addition = Addition { stage: *stage, decided: *decided, items };
        let mut longer = self.clone();
        longer.0.push(format::encode_to(PADDING_BYTES, &addition).into());
        let seals = longer.0.len() * (sealed::OVERHEAD_BYTES + size_of::<Length>());
        // A request could not leave out a longer start.
        let is_lean = longer.bytes() <= whole.bytes() + MAX_WASTE_BYTES
            && longer.bytes() + seals <= MAX_KNOWN_BYTES;
        if is_lean && !self.0.is_empty() { longer } else { whole }
    }

    pub fn head(&self) -> Result<Head, Error> {
        let Some((first, additions)) = self.0.split_first() else { return Ok(Head::default()) };
        additions.iter().try_fold(format::decode(first)?, |mut head: Head, addition| {
            let Addition { stage, decided, items } = format::decode(addition)?;
            head.tail.items.extend(items);
            Ok(Head { stage, decided, ..head })
        })
    }

    pub fn bytes(&self) -> usize {
        self.0.iter().map(|part| part.len()).sum()
    }

    pub fn starts_with(&self, start: &Self) -> bool {
        self.0.starts_with(&start.0)
    }

    pub fn seal(&self, cipher: &Hash) -> Vec<u8> {
        let mut value = Vec::new();
        for (index, part) in self.0.iter().enumerate() {
            let part = sealed::seal(cipher, part);
            value.extend(&part);
            if index > 0 {
                value.extend((part.len() as Length).to_le_bytes());
            }
        }
        value
    }

    /// Opens what the owner is known to have written.
    pub fn open(cipher: &Hash, mut value: &[u8]) -> Result<Self, Error> {
        let mut parts = Vec::new();
        while let Some((rest, addition)) = last_addition(cipher, value) {
            parts.push(addition.into());
            value = rest;
        }
        parts.push(sealed::open(cipher, value).ok_or(Error::NewerFormat)?.into());
        parts.reverse();
        Ok(Self(parts))
    }
}

/// The end of a whole head may look like a length, but what that leads to does not open.
fn last_addition<'a>(cipher: &Hash, value: &'a [u8]) -> Option<(&'a [u8], Vec<u8>)> {
    let (rest, length) = value.split_last_chunk()?;
    let start = rest.len().checked_sub(Length::from_le_bytes(*length).into())?;
    Some((&rest[..start], sealed::open(cipher, &rest[start..])?))
}

impl BorshSerialize for Text {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        Vec::from_iter(self.0.iter().map(|part| &**part)).serialize(writer)
    }
}

impl BorshDeserialize for Text {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        Ok(Self(Vec::<Vec<u8>>::deserialize_reader(reader)?.into_iter().map(Arc::from).collect()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CIPHER: Hash = Hash([3; 32]);

    #[test]
    fn an_addition_is_pinned_and_leaves_the_values_start_as_it_was() {
        let mut head = Head::default();
        let first = Text::whole(&head);
        assert_eq!(first.seal(&CIPHER), sealed::seal(&CIPHER, &format::encode(&head)));
        head.tail.items.push(Item::Inline(vec![0xaa]));
        (head.stage, head.decided) = (Stage::Resting, 7);
        let second = first.extended(&head, 1);
        let addition = "01 02 0700000000000000 01000000 00 01000000 aa".replace(' ', "");
        let addition = sealed::seal(&CIPHER, &hex::decode(format!("{addition:0<256}")).unwrap());
        let value = second.seal(&CIPHER);
        assert_eq!(value, [first.seal(&CIPHER), addition, vec![144, 0]].concat());
        assert_eq!(Text::open(&CIPHER, &value).unwrap().head(), Ok(head));
        for length in (0..value.len()).filter(|length| *length != first.seal(&CIPHER).len()) {
            assert_eq!(Text::open(&CIPHER, &value[..length]), Err(Error::NewerFormat));
        }
    }

    #[test]
    fn heads_that_add_nothing_do_not_grow_a_text_for_ever() {
        let (head, mut text) = (Head::default(), Text::default());
        for _ in 0..100 {
            text = text.extended(&head, 0);
            assert!(text.bytes() <= 256 + MAX_WASTE_BYTES && text.head() == Ok(head.clone()));
        }
    }
}
