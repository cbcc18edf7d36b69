//! The key file: a wallet's secret, encrypted under a passphrase.

use anyhow::{Context, Result, anyhow, ensure};
use argon2::{Algorithm, Argon2, Params, Version};
use serde::{Deserialize, Serialize};
use thistle_crypto::{Hash, sealed};
use unicode_normalization::UnicodeNormalization;
use zeroize::Zeroizing;

use crate::Error;

const VERSION: u32 = 1;
/// Argon2id's cost. Every command pays it once, so it stays near a tenth of a second.
const MEMORY_KIB: u32 = 64 * 1024;
const PASSES: u32 = 2;
/// A damaged file must not make us allocate or compute without limit.
const MAX_MEMORY_KIB: u32 = 2 * 1024 * 1024;
const MAX_PASSES: u32 = 64;

/// Text that is wiped from memory when it is dropped.
pub type Passphrase = Zeroizing<String>;

#[derive(Serialize, Deserialize)]
struct KeyFile {
    version: u32,
    /// `None` when the owner chose no passphrase.
    argon2id: Option<Cost>,
    salt: Hash,
    sealed: String,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Cost {
    memory_kib: u32,
    passes: u32,
}

/// 32 bytes of the system's randomness.
pub fn random() -> Result<[u8; 32]> {
    let mut bytes = [0; 32];
    getrandom::fill(&mut bytes).context("the system gave no randomness")?;
    Ok(bytes)
}

/// Encrypts `secret` into the text of a key file.
pub fn seal(secret: &[u8], passphrase: &str) -> Result<String> {
    seal_as_spelt(secret, &composed(passphrase))
}

/// The form in which a passphrase is used. Keyboards and
/// systems differ in whether an accent is part of its letter or follows it.
pub fn composed(passphrase: &str) -> Passphrase {
    Zeroizing::new(passphrase.nfc().collect())
}

/// What a file may be sealed under. Releases up to 0.2.0 took the passphrase as it was typed.
fn spellings(typed: Passphrase) -> Vec<Passphrase> {
    let mut spellings =
        vec![composed(&typed), typed.clone(), Zeroizing::new(typed.nfd().collect())];
    spellings.dedup();
    spellings
}

fn seal_as_spelt(secret: &[u8], passphrase: &str) -> Result<String> {
    let argon2id =
        (!passphrase.is_empty()).then_some(Cost { memory_kib: MEMORY_KIB, passes: PASSES });
    let salt = Hash(random()?);
    let sealed = hex::encode(sealed::seal(&stretch(passphrase, &salt, argon2id)?, secret));
    Ok(serde_json::to_string_pretty(&KeyFile { version: VERSION, argon2id, salt, sealed })?)
}

/// Decrypts a key file, which errors call `name`. It asks for the passphrase only if there is one.
pub fn open(
    name: &str,
    bytes: &[u8],
    passphrase: impl FnOnce() -> Result<Passphrase>,
) -> Result<Zeroizing<Vec<u8>>> {
    let damaged = || {
        format!(
            "the key file {name} is damaged. Your money is on the network: \
             `restore` from your seed words into a new folder"
        )
    };
    let file: KeyFile = serde_json::from_slice(bytes).with_context(damaged)?;
    ensure!(
        file.version == VERSION,
        "the key file has format {}, but this release reads {VERSION}; upgrade Thistle",
        file.version
    );
    let sealed = hex::decode(&file.sealed).with_context(damaged)?;
    let passphrase = if file.argon2id.is_some() { passphrase()? } else { Passphrase::default() };
    for spelling in spellings(passphrase) {
        let key = stretch(&spelling, &file.salt, file.argon2id).with_context(damaged)?;
        if let Some(secret) = sealed::open(&key, &sealed) {
            return Ok(Zeroizing::new(secret));
        }
    }
    ensure!(file.argon2id.is_some(), damaged());
    Err(Error::WrongPassphrase.into())
}

fn stretch(passphrase: &str, salt: &Hash, cost: Option<Cost>) -> Result<Hash> {
    let Some(cost) = cost else { return Ok(*salt) };
    ensure!(cost.memory_kib <= MAX_MEMORY_KIB && cost.passes <= MAX_PASSES, "its cost is absurd");
    let mut key = [0; 32];
    Params::new(cost.memory_kib, cost.passes, 1, None)
        .map(|params| Argon2::new(Algorithm::Argon2id, Version::V0x13, params))
        .and_then(|argon2| argon2.hash_password_into(passphrase.as_bytes(), &salt.0, &mut key))
        .map_err(|error| anyhow!("cannot derive the key: {error}"))?;
    Ok(Hash(key))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn given(text: &str) -> impl FnOnce() -> Result<Passphrase> {
        || Ok(Zeroizing::new(text.to_owned()))
    }

    #[test]
    fn only_the_right_passphrase_opens_the_file() {
        let text = seal(&[7; 32], "correct horse").unwrap();
        assert!(!text.contains(&hex::encode([7; 8])));
        assert_eq!(*open("keys", text.as_bytes(), given("correct horse")).unwrap(), [7; 32]);
        let error = open("keys", text.as_bytes(), given("wrong horse")).unwrap_err();
        assert!(error.to_string().contains("passphrase is wrong"));
    }

    #[test]
    fn a_passphrase_opens_its_file_however_its_accents_are_composed() {
        let forms @ [whole, apart, mixed] =
            ["\u{e9}t\u{e9}", "e\u{301}te\u{301}", "\u{e9}te\u{301}"];
        let text = seal(&[7; 32], mixed).unwrap();
        for typed in forms {
            assert_eq!(*open("keys", text.as_bytes(), given(typed)).unwrap(), [7; 32]);
        }
        assert!(open("keys", text.as_bytes(), given("ete")).is_err());
        for (old, typed) in [(apart, whole), (apart, apart), (whole, apart), (mixed, mixed)] {
            let text = seal_as_spelt(&[7; 32], old).unwrap();
            assert_eq!(*open("keys", text.as_bytes(), given(typed)).unwrap(), [7; 32]);
        }
    }

    #[test]
    fn a_file_without_a_passphrase_asks_for_none_and_still_shows_damage() {
        let text = seal(&[7; 32], "").unwrap();
        assert_eq!(*open("keys", text.as_bytes(), || panic!("asked")).unwrap(), [7; 32]);
        let mut file: KeyFile = serde_json::from_str(&text).unwrap();
        file.salt.0[0] ^= 1;
        let text = serde_json::to_string(&file).unwrap();
        assert!(
            open("keys", text.as_bytes(), given(""))
                .unwrap_err()
                .to_string()
                .contains("is damaged")
        );
    }
}
