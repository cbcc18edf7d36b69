//! What a key file holds, and the text in which people keep it.

use anyhow::{Context, Result, anyhow, ensure};
use bip39::{Language, Mnemonic};
use borsh::{BorshDeserialize, BorshSerialize};
use thistle_crypto::{Hash, PublicKey, hash};
use thistle_money::{ViewKeys, WalletKeys};
use thistle_wallet::Seed;

const WORDS: usize = 24;
/// No two words of the list begin with the same four letters, and metal backups keep no more.
const TELLING_LETTERS: usize = 4;
const VIEW_KEY_PREFIX: &str = "thistleview1:";

/// What a key file holds.
#[derive(PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Secret {
    /// The seed of a wallet that can spend.
    Seed([u8; 32]),
    /// The scan secret and the public spend key of a watch-only one.
    View(Hash, PublicKey),
}

/// A seed from the operating system's randomness.
///
/// # Panics
/// If the operating system has none to give.
pub fn new_seed() -> Seed {
    Seed(thistle_runtime::random_seed().expect("the operating system gives randomness"))
}

/// The seed as 24 BIP-39 words.
pub fn seed_words(seed: &Seed) -> String {
    Mnemonic::from_entropy_in(Language::English, &seed.0)
        .expect("32 bytes are 24 words")
        .to_string()
}

/// The word that `typed` is short for, or else `typed`.
fn whole_word(typed: &str) -> &str {
    let mut words = Language::English.word_list().iter();
    let whole = words.find(|word| typed.len() >= TELLING_LETTERS && word.starts_with(typed));
    whole.map_or(typed, |word| word)
}

impl Secret {
    /// Words as people copy them from paper: in any case, perhaps numbered, on any number of lines.
    pub fn from_words(text: &str) -> Result<Secret> {
        let text = text.to_lowercase();
        let words = text.split(|it: char| !it.is_alphabetic()).filter(|word| !word.is_empty());
        let words: Vec<_> = words.map(whole_word).collect();
        ensure!(
            words.len() == WORDS,
            "a wallet has {WORDS} seed words, but {} were given",
            words.len()
        );
        let mnemonic = Mnemonic::parse_in_normalized(Language::English, &words.join(" "));
        let mnemonic = mnemonic.map_err(|error| match error {
            bip39::Error::UnknownWord(index) => {
                anyhow!("seed word {} is not in the word list; check its spelling", index + 1)
            }
            _ => anyhow!("the seed words fail their checksum: one is wrong, or out of order"),
        })?;
        Ok(Secret::Seed(mnemonic.to_entropy()[..].try_into()?))
    }

    /// Reads what [`Secret::view_key`] wrote.
    pub fn from_view_key(text: &str) -> Result<Secret> {
        let bytes = text.trim().strip_prefix(VIEW_KEY_PREFIX).and_then(|it| hex::decode(it).ok());
        let parts = bytes.and_then(|it| borsh::from_slice::<(Hash, PublicKey, [u8; 4])>(&it).ok());
        let secret = parts.map(|(scan, spend, _)| Secret::View(scan, spend));
        secret
            .filter(|secret| {
                secret.view_key().is_ok_and(|again| again.eq_ignore_ascii_case(text.trim()))
            })
            .context("this is not a whole view key; copy it again from `thistle wallet view-key`")
    }

    /// The keys that see payments.
    pub fn view(&self) -> Result<ViewKeys> {
        match self {
            Secret::Seed(seed) => Ok(WalletKeys::from_seed(seed).view().clone()),
            Secret::View(scan, spend) => {
                ViewKeys::import(*scan, *spend).context("the view key is unusable")
            }
        }
    }

    /// Those keys as text, with a checksum.
    pub fn view_key(&self) -> Result<String> {
        let keys = self.view()?.export();
        let checksum = &hash("thistle/view-key", &keys).0[..4];
        Ok(format!("{VIEW_KEY_PREFIX}{}{}{}", keys.0, keys.1, hex::encode(checksum)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn seed_of(text: &str) -> Result<[u8; 32]> {
        match Secret::from_words(text)? {
            Secret::Seed(seed) => Ok(seed),
            Secret::View(..) => panic!("words give a seed"),
        }
    }

    #[test]
    fn words_follow_bip39_and_survive_being_copied_by_hand() {
        let words = seed_words(&Seed([0; 32]));
        assert_eq!(words, format!("{}art", "abandon ".repeat(23)));
        let numbered = words.split(' ').zip(1..).map(|(word, n)| format!("{n}. {word},\r\n"));
        assert_eq!(seed_of(&numbered.collect::<String>().to_uppercase()).unwrap(), [0; 32]);
    }

    #[test]
    fn four_letters_stand_for_every_word() {
        for word in Language::English.word_list() {
            assert_eq!(whole_word(&word[..word.len().min(4)]), *word);
            assert_eq!(whole_word(word), *word);
        }
        assert_eq!(seed_of(&format!("{}ART", "ABAN ".repeat(23))).unwrap(), [0; 32]);
        let error = seed_of(&format!("{}art", "aba ".repeat(23))).unwrap_err();
        assert!(error.to_string().contains("word 1 "));
    }

    #[test]
    fn wrong_words_are_named() {
        let error = |text: String| seed_of(&text).unwrap_err().to_string();
        assert!(error("abandon ".repeat(23)).contains("23 were given"));
        assert!(error("abandon ".repeat(24)).contains("checksum"));
        assert!(error(format!("abandon abandn {}", "abandon ".repeat(22))).contains("word 2 "));
    }

    #[test]
    fn a_view_key_with_one_wrong_digit_is_refused() {
        let text = Secret::Seed([1; 32]).view_key().unwrap();
        assert_eq!(Secret::from_view_key(&text).unwrap().view_key().unwrap(), text);
        for position in VIEW_KEY_PREFIX.len()..text.len() {
            let digit = if &text[position..=position] == "0" { "1" } else { "0" };
            let mut wrong = text.clone();
            wrong.replace_range(position..=position, digit);
            assert!(Secret::from_view_key(&wrong).is_err());
        }
    }
}
