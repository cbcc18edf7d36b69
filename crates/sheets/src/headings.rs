//! Names of columns that a reader would take for the memo's. An address or an amount under another name
//! cannot pass unseen, since no file does without them.

use unicode_normalization::UnicodeNormalization;

/// Whether it says "memo", whatever its case, accents, invisible characters and other words, or with one slip.
pub fn resembles_memo(name: &str) -> bool {
    let latin = |letter| match letter {
        'м' | 'μ' => 'm',
        'е' | 'ε' => 'e',
        'о' | 'ο' => 'o',
        other => other,
    };
    let letters = name.nfkd().flat_map(char::to_lowercase).map(latin);
    let letters: String = letters.filter(char::is_ascii_alphabetic).collect();
    letters.replace("memory", " ").contains("memo")
        || strsim::damerau_levenshtein(&letters, "memo") <= 1
        // What some exchanges call it.
        || letters == "destinationtag"
}
