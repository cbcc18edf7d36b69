//! What the names of the other columns say of them. An address or an amount under another name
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

/// Whether a column of this name holds words, so that a number there could not be right.
pub fn is_of_words(name: &str) -> bool {
    const WORDS: [&str; 18] = [
        "first",
        "last",
        "payee",
        "recipient",
        "company",
        "team",
        "department",
        "role",
        "city",
        "country",
        "email",
        "emailaddress",
        "note",
        "notes",
        "comment",
        "description",
        "currency",
        "status",
    ];
    let letters: String = name.to_lowercase().chars().filter(|it| it.is_alphabetic()).collect();
    letters.ends_with("name") || WORDS.contains(&&*letters)
}
