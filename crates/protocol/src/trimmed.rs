//! Notes as they travel to and from wallets: without the zeros at their ends.

use std::io::{Error, ErrorKind, Read, Result, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_money::Note;

pub fn write(note: &Note, writer: &mut impl Write) -> Result<()> {
    note.trimmed().serialize(writer)
}

pub fn read(reader: &mut impl Read) -> Result<Box<Note>> {
    let note = Note::from_trimmed(&Vec::deserialize_reader(reader)?);
    note.map(Box::new).ok_or_else(|| Error::new(ErrorKind::InvalidData, "a note of the wrong size"))
}

pub fn write_all(notes: &[Note], writer: &mut impl Write) -> Result<()> {
    notes.iter().map(Note::trimmed).collect::<Vec<_>>().serialize(writer)
}

pub fn read_all(reader: &mut impl Read) -> Result<Vec<Note>> {
    (0..u32::deserialize_reader(reader)?).map(|_| Ok(*read(reader)?)).collect()
}
