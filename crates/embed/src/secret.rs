//! What a key file holds, and the text in which people keep it.

use std::ops::Range;

use anyhow::{Context, Result, anyhow, ensure};
use bip39::{Language, Mnemonic};
use borsh::{BorshDeserialize, BorshSerialize};
use thistle_client::Client;
use thistle_crypto::{Hash, PublicKey, hash};
use thistle_money::{NetworkId, ViewKeys, WalletKeys};
use thistle_store::Store;
use thistle_wallet::{Clock, Config, DeskKey, Seed, Wallet};
use zeroize::Zeroizing;

use crate::clock::unix_ms;
use crate::vault::{self, Passphrase};

const WORDS: usize = 24;
/// No two words of the list begin with the same four letters, and metal backups keep no more.
const TELLING_LETTERS: usize = 4;
const VIEW_KEY_PREFIX: &str = "thistleview1:";
const NEW_VIEW_KEY_PREFIX: &str = "thistleview2:";
const DESK_KEY_PREFIX: &str = "thistledesk1:";
/// Follows a new seed in a key file. Earlier releases take nothing after a secret.
const NEW_SEED_MARK: &[u8] = &[1];
/// Since release 0.7.0 these bytes of a seed are a hash of those before them, which leaves 176 random bits.
/// One earlier seed in 65,536 matches, and then a restored folder upgrades the wallet without asking.
const RELEASE_MARK: Range<usize> = 22..24;
/// Since release 0.8.0 a seed is drawn until its scan secret begins so, which leaves 160. Unlike bytes of the seed, a
/// desk can see that. One earlier seed in 65,536 matches, and then a statement upgrades the wallet without asking.
const SCAN_MARK: [u8; 2] = [0x08, 0x00];

/// A long text that has no spaces, without the line breaks and quotation marks that it gains on its way.
pub fn unwrapped(text: &str) -> String {
    text.chars().filter(|it| !it.is_whitespace() && !"\"'\u{feff}“”‘’".contains(*it)).collect()
}

/// What a key file holds.
#[derive(PartialEq, BorshSerialize, BorshDeserialize)]
pub enum Secret {
    /// The seed of a wallet that can spend.
    Seed([u8; 32]),
    /// The scan secret and the public spend key of a watch-only one.
    View(Hash, PublicKey),
    /// The same, if its seed [is new](Seed::is_new).
    NewView(Hash, PublicKey),
    /// That of a desk, which pays what is signed elsewhere.
    Desk(Box<DeskKey>),
}

/// A seed from the operating system's randomness.
///
/// # Panics
/// If the operating system has none to give.
pub fn new_seed() -> Seed {
    let random: Zeroizing<[u8; 32]> =
        Zeroizing::new(vault::random().expect("the operating system gives randomness"));
    let draw = |number: u64| hash("thistle/seed-draw", &(*random, number)).0;
    let mut seeds = (0..=u64::MAX).map(|number| Seed::generate(with_release_mark(draw(number))));
    seeds
        .find(|it| WalletKeys::scan_secret(&it.0).0.starts_with(&SCAN_MARK))
        .expect("one in 65,536 does")
}

fn with_release_mark(mut seed: [u8; 32]) -> [u8; 32] {
    let mark = hash("thistle/seed-after-0.6", &&seed[..RELEASE_MARK.start]);
    seed[RELEASE_MARK].copy_from_slice(&mark.0[RELEASE_MARK]);
    seed
}

/// The seed as 24 BIP-39 words. A new seed's checksum is inverted, so that no earlier release takes them:
/// it would keep its records where this one does not look.
pub fn seed_words(seed: &Seed) -> String {
    let mnemonic = Mnemonic::from_entropy_in(Language::English, &seed.0);
    let mut numbers = Vec::from_iter(mnemonic.expect("32 bytes are 24 words").word_indices());
    if seed.is_new() {
        // The checksum is the last word's low byte.
        numbers[WORDS - 1] ^= 0xff;
    }
    Vec::from_iter(numbers.into_iter().map(|it| Language::English.word_list()[it])).join(" ")
}

/// The word that `typed` is short for, or else `typed`.
fn whole_word(typed: &str) -> &str {
    let mut words = Language::English.word_list().iter();
    let whole = words.find(|word| typed.len() >= TELLING_LETTERS && word.starts_with(typed));
    whole.map_or(typed, |word| word)
}

fn desk_key_text(key: &DeskKey) -> String {
    let checksum: [u8; 4] =
        *hash("thistle/desk-key", key).0.first_chunk().expect("a hash is longer");
    let bytes = borsh::to_vec(&(key, checksum)).expect("memory takes any encoding");
    format!("{DESK_KEY_PREFIX}{}", hex::encode(bytes))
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
        let words = words.join(" ");
        let mnemonic =
            Mnemonic::parse_in_normalized_without_checksum_check(Language::English, &words);
        let mnemonic = mnemonic.map_err(|error| match error {
            bip39::Error::UnknownWord(index) => {
                anyhow!("seed word {} is not in the word list; check its spelling", index + 1)
            }
            error => anyhow!("the seed words cannot be read: {error}"),
        })?;
        let seed = Seed(mnemonic.to_entropy()[..].try_into()?);
        // Each seed has one checksum, so a slip passes once in 256 times, as in BIP-39.
        ensure!(
            seed_words(&seed) == words,
            "the seed words fail their checksum: one is wrong, or out of order"
        );
        Ok(Secret::Seed(seed.0))
    }

    /// Reads what [`Secret::view_key`] wrote.
    pub fn from_view_key(text: &str) -> Result<Secret> {
        let text = &unwrapped(text);
        let bytes = text.split_once(':').and_then(|(_, digits)| hex::decode(digits).ok());
        let parts = bytes.and_then(|it| borsh::from_slice::<(Hash, PublicKey, [u8; 4])>(&it).ok());
        let secret = parts.map(|(scan, spend, _)| match text.starts_with(NEW_VIEW_KEY_PREFIX) {
            true => Secret::NewView(scan, spend),
            false => Secret::View(scan, spend),
        });
        secret
            .filter(|secret| secret.view_key().is_ok_and(|again| again.eq_ignore_ascii_case(text)))
            .context("this is not a whole view key; copy it again from `thistle wallet view-key`")
    }

    /// Reads a view key, or what [`Secret::desk_key`] wrote.
    pub fn from_view_or_desk_key(text: &str) -> Result<Secret> {
        let text = unwrapped(text).to_ascii_lowercase();
        let Some(digits) = text.strip_prefix(DESK_KEY_PREFIX) else {
            return Self::from_view_key(&text);
        };
        let bytes = hex::decode(digits).ok();
        let parts = bytes.and_then(|it| borsh::from_slice::<(DeskKey, [u8; 4])>(&it).ok());
        let key = parts.filter(|(key, _)| key.view().is_some() && desk_key_text(key) == text);
        key.map(|(key, _)| Secret::Desk(Box::new(key)))
            .context("this is not a whole desk key; copy it again from `thistle wallet desk-key`")
    }

    /// All that a desk on this network needs, as text with a checksum.
    pub fn desk_key(&self, network: NetworkId) -> Result<String> {
        match self {
            Secret::Seed(seed) => Ok(desk_key_text(&DeskKey::new(&Seed(*seed), network))),
            Secret::Desk(key) => Ok(desk_key_text(key)),
            _ => Err(thistle_wallet::WalletError::WatchOnly.into()),
        }
    }

    /// Fails if it is a desk's key for another network.
    pub fn check_network(&self, network: NetworkId) -> Result<()> {
        ensure!(
            !matches!(self, Secret::Desk(key) if key.network != network),
            "this desk key is for another network; give the signer's own network file"
        );
        Ok(())
    }

    /// Whether the wallet's seed [is new](Seed::is_new).
    pub fn is_new(&self) -> bool {
        match self {
            Secret::Seed(seed) => Seed(*seed).is_new(),
            Secret::View(..) => false,
            Secret::NewView(..) => true,
            Secret::Desk(key) => key.is_of_new_seed(),
        }
    }

    /// Whether it is a seed that release 0.7.0 or a later one has made.
    fn has_release_mark(&self) -> bool {
        matches!(self, Secret::Seed(seed) if self.is_new() && with_release_mark(*seed) == *seed)
    }

    /// Whether release 0.8.0 or a later one has made the wallet's seed.
    fn has_scan_mark(&self) -> Result<bool> {
        Ok(self.is_new() && self.view()?.export().0.0.starts_with(&SCAN_MARK))
    }

    /// Opens this secret's wallet on `store`. See [`Config::restoring`].
    pub fn open(&self, client: Client, store: Box<dyn Store>, restoring: bool) -> Result<Wallet> {
        let config = Config {
            clock: Clock::Wall(unix_ms),
            restoring,
            may_have_older_copies: !self.has_release_mark(),
            may_have_copies_of_0_7: !self.has_scan_mark()?,
            ..Config::default()
        };
        Ok(match self {
            Secret::Seed(seed) => Wallet::open(client, store, &Seed(*seed), config)?,
            Secret::Desk(key) => Wallet::open_desk(client, store, key, config)?,
            _ => Wallet::open_watch_only(client, store, self.view()?, self.is_new(), config)?,
        })
    }

    /// The text of a key file. An empty `passphrase` leaves it unprotected.
    pub fn to_key_file(&self, passphrase: &str) -> Result<String> {
        vault::seal(&self.to_stored()?, passphrase)
    }

    /// Decrypts a key file, which errors call `name`. It asks for the `passphrase` only if there is one.
    pub fn from_key_file(
        name: &str,
        file: &[u8],
        passphrase: impl FnOnce() -> Result<Passphrase>,
    ) -> Result<Secret> {
        let bytes = vault::open(name, file, passphrase)?;
        Secret::from_stored(&bytes).context("the key file is from a newer release; upgrade Thistle")
    }

    /// What a key file seals.
    fn to_stored(&self) -> Result<Zeroizing<Vec<u8>>> {
        let mut bytes = Zeroizing::new(borsh::to_vec(self)?);
        bytes.extend(self.mark());
        Ok(bytes)
    }

    fn from_stored(mut bytes: &[u8]) -> Option<Secret> {
        Self::deserialize(&mut bytes).ok().filter(|secret| bytes == secret.mark())
    }

    fn mark(&self) -> &'static [u8] {
        if self.is_new() { NEW_SEED_MARK } else { &[] }
    }

    /// The keys that see payments.
    pub fn view(&self) -> Result<ViewKeys> {
        match self {
            Secret::Seed(seed) => Ok(WalletKeys::from_seed(seed).view().clone()),
            Secret::Desk(key) => key.view().context("the desk key is unusable"),
            Secret::View(scan, spend) | Secret::NewView(scan, spend) => {
                ViewKeys::import(*scan, *spend).context("the view key is unusable")
            }
        }
    }

    /// Those keys as text, with a checksum.
    pub fn view_key(&self) -> Result<String> {
        let keys = self.view()?.export();
        // The checksum covers the kind, since an old wallet that passed for new would lack its past.
        let (prefix, checksum) = match self.is_new() {
            true => (NEW_VIEW_KEY_PREFIX, hash("thistle/new-view-key", &keys)),
            false => (VIEW_KEY_PREFIX, hash("thistle/view-key", &keys)),
        };
        Ok(format!("{prefix}{}{}{}", keys.0, keys.1, hex::encode(&checksum.0[..4])))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn seed_of(text: &str) -> Result<[u8; 32]> {
        match Secret::from_words(text)? {
            Secret::Seed(seed) => Ok(seed),
            _ => panic!("words give a seed"),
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
    fn a_new_seed_is_pinned_and_its_words_are_no_bip39() {
        let seed = Seed::generate([0; 32]);
        assert_eq!(hex::encode(&seed.0[24..]), "6e34e3e3dd272c98");
        assert!(seed.is_new() && new_seed().is_new() && !Seed([0; 32]).is_new());
        let words = seed_words(&seed);
        assert_eq!(seed_of(&words).unwrap(), seed.0);
        let as_before = Mnemonic::parse_in_normalized(Language::English, &words);
        assert_eq!(as_before, Err(bip39::Error::InvalidChecksum));
    }

    #[test]
    fn a_seed_says_whether_a_release_after_0_6_0_has_made_it() {
        let marked = with_release_mark([0; 32]);
        assert_eq!(hex::encode(&marked[RELEASE_MARK]), "5e7f");
        let seeds = [new_seed(), Seed::generate(marked), Seed::generate([0; 32]), Seed(marked)];
        assert_eq!(
            seeds.map(|it| Secret::Seed(it.0).has_release_mark()),
            [true, true, false, false]
        );
    }

    #[test]
    fn a_seed_and_its_desk_key_say_whether_a_release_after_0_7_0_has_made_them() {
        let of_0_7 = Seed::generate(with_release_mark([0; 32]));
        for (seed, is_marked) in [(new_seed(), true), (of_0_7, false)] {
            let desk = Secret::Desk(Box::new(DeskKey::new(&seed, NetworkId(Hash([1; 32])))));
            for secret in [Secret::Seed(seed.0), desk] {
                assert_eq!(secret.has_scan_mark().unwrap(), is_marked);
            }
        }
    }

    #[test]
    fn one_wrong_word_passes_once_in_256_times_for_either_kind_of_seed() {
        for seed in [Seed([7; 32]), Seed::generate([7; 32])] {
            let right = seed_words(&seed);
            let passes = |place: usize| {
                let mut words = Vec::from_iter(right.split(' '));
                let mut passes = |word| {
                    words[place] = word;
                    seed_of(&words.join(" ")).is_ok()
                };
                Language::English.word_list().iter().filter(|word| passes(word)).count()
            };
            // The last word has three bits of the seed, and each of their values has one checksum.
            assert_eq!(passes(WORDS - 1), 8);
            assert!([0, 9, 18, 22].map(passes).iter().sum::<usize>() < 4 * 12);
        }
    }

    #[test]
    fn key_files_and_view_keys_say_whether_the_seed_is_new() {
        for (seed, is_new) in [(Seed([7; 32]), false), (Seed::generate([7; 32]), true)] {
            let text = Secret::Seed(seed.0).view_key().unwrap();
            assert_eq!(text.starts_with(VIEW_KEY_PREFIX), !is_new);
            for prefix in [VIEW_KEY_PREFIX, NEW_VIEW_KEY_PREFIX] {
                let changed = format!("{prefix}{}", &text[prefix.len()..]);
                assert_eq!(Secret::from_view_key(&changed).is_ok(), changed == text);
            }
            for secret in [Secret::Seed(seed.0), Secret::from_view_key(&text).unwrap()] {
                let stored = secret.to_stored().unwrap();
                assert!(secret.is_new() == is_new && secret.view_key().unwrap() == text);
                assert!(Secret::from_stored(&stored) == Some(secret));
                // As earlier releases read it.
                assert_eq!(borsh::from_slice::<Secret>(&stored).is_ok(), !is_new);
            }
        }
    }

    #[test]
    fn a_desk_key_is_pinned_has_the_view_key_and_is_refused_with_one_wrong_digit() {
        let network = NetworkId(Hash([1; 32]));
        for (seed, pin) in
            [(Seed([7; 32]), "ea5ca0b5f8f2a928"), (Seed::generate([7; 32]), "71d7b74bb49f72b2")]
        {
            let text = Secret::Seed(seed.0).desk_key(network).unwrap();
            assert_eq!(hex::encode(&hash("pin", &text).0[..8]), pin);
            let desk =
                Secret::from_view_or_desk_key(&format!(" {}\r\n", text.to_uppercase())).unwrap();
            assert_eq!(desk.view_key().unwrap(), Secret::Seed(seed.0).view_key().unwrap());
            assert!(desk.check_network(network).is_ok());
            assert!(desk.check_network(NetworkId(Hash([2; 32]))).is_err());
            assert!(Secret::from_stored(&desk.to_stored().unwrap()) == Some(desk));
            for position in DESK_KEY_PREFIX.len()..text.len() {
                let (mut wrong, is_zero) = (text.clone(), &text[position..=position] == "0");
                wrong.replace_range(position..=position, if is_zero { "1" } else { "0" });
                assert!(Secret::from_view_or_desk_key(&wrong).is_err());
                assert!(Secret::from_view_or_desk_key(&text[..position]).is_err());
            }
        }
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
