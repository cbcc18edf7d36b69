//! The parsers of stored and sealed input, for fuzzing. Each says whether it accepts its input.

use thistle_crypto::Hash;

use crate::Cursor;
use crate::text::Text;

/// A cursor, and the text of the head in it, as that is and as a home holds it.
pub fn cursor(bytes: &[u8]) -> bool {
    let cipher = Hash::default();
    borsh::from_slice::<Cursor>(bytes).is_ok_and(|Cursor { guesses, .. }| {
        let value = guesses.text.seal(&cipher);
        Text::open(&cipher, &[&value, bytes].concat()).is_err()
            && Text::open(&cipher, &value).and_then(|text| text.head()).is_ok()
    })
}
