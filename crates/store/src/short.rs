//! Short forms of numbers, lists and text, for what is kept for ever.
//!
//! Borsh spends 8 bytes on every number and 4 on every length. These spend one for each 7 bits.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

/// A number, in LEB128.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Number<T>(pub T);

impl<T: Copy + Into<u64>> BorshSerialize for Number<T> {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        leb128::write::unsigned(writer, self.0.into()).map(drop)
    }
}

impl<T: TryFrom<u64>> BorshDeserialize for Number<T> {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let number = leb128::read::unsigned(reader).map_err(io::Error::other)?;
        number.try_into().map(Self).map_err(|_| io::Error::other("a number is too large"))
    }
}

/// A list, after its length as a [`Number`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct List<T>(pub Vec<T>);

impl<T> FromIterator<T> for List<T> {
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> Self {
        Self(items.into_iter().collect())
    }
}

impl<T: BorshSerialize> BorshSerialize for List<T> {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        Number(self.0.len() as u64).serialize(writer)?;
        self.0.iter().try_for_each(|item| item.serialize(writer))
    }
}

impl<T: BorshDeserialize> BorshDeserialize for List<T> {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        const { assert!(size_of::<T>() > 0, "the input must bound the length") };
        let Number::<u64>(length) = Number::deserialize_reader(reader)?;
        // This reserves nothing for a length that the input only claims.
        (0..length).map(|_| T::deserialize_reader(reader)).collect()
    }
}

/// Text, as the [`List`] of its bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Text(pub String);

impl BorshSerialize for Text {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        Number(self.0.len() as u64).serialize(writer)?;
        writer.write_all(self.0.as_bytes())
    }
}

impl BorshDeserialize for Text {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let List(bytes) = List::deserialize_reader(reader)?;
        String::from_utf8(bytes).map(Self).map_err(io::Error::other)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_forms_are_pinned_and_false_lengths_and_numbers_are_refused() {
        let value = (Number(300_u32), List(vec![7_u8]), Text("é".into()));
        let bytes = [0xac, 2, 1, 7, 2, 0xc3, 0xa9];
        assert_eq!(borsh::to_vec(&value).unwrap(), bytes);
        assert_eq!(borsh::from_slice::<(Number<u32>, List<u8>, Text)>(&bytes).unwrap(), value);
        let huge = borsh::to_vec(&Number(u64::MAX)).unwrap();
        assert!(borsh::from_slice::<List<u8>>(&huge).is_err());
        assert!(borsh::from_slice::<Number<u32>>(&huge).is_err());
        assert!(borsh::from_slice::<Number<u64>>(&[0xff; 11]).is_err());
        assert!(borsh::from_slice::<Text>(&[1, 0xff]).is_err());
    }
}
