//! Getting a passphrase from the environment or the terminal.

use std::io::{IsTerminal, stdin};

use anyhow::{Context, Result, bail, ensure};
use thistle_embed::local::{Passphrase, composed};
use thistle_teller::failure::Code;
use zeroize::Zeroizing;

use crate::failure::because;

const PASSPHRASE_VARIABLE: &str = "THISTLE_PASSPHRASE";

/// The passphrase that the environment gives, if it gives one.
pub fn passphrase_from_environment() -> Result<Option<Passphrase>> {
    variable(PASSPHRASE_VARIABLE)
}

fn variable(name: &str) -> Result<Option<Passphrase>> {
    match std::env::var(name) {
        Ok(passphrase) => Ok(Some(Zeroizing::new(passphrase))),
        Err(std::env::VarError::NotPresent) => Ok(None),
        Err(std::env::VarError::NotUnicode(_)) => bail!("{name} is not UTF-8"),
    }
}

/// The passphrase of an existing wallet.
pub fn ask_passphrase() -> Result<Passphrase> {
    if let Some(passphrase) = passphrase_from_environment()? {
        return Ok(passphrase);
    }
    let advice = format!("the wallet has a passphrase; set {PASSPHRASE_VARIABLE}");
    ensure!(stdin().is_terminal(), because(Code::Unauthorized, advice));
    prompt("Passphrase: ")
}

/// The passphrase for a new wallet.
pub fn choose_passphrase() -> Result<Passphrase> {
    choose_passphrase_from(PASSPHRASE_VARIABLE)
}

/// The passphrase in the variable `name`, or else one typed twice at the terminal.
pub fn choose_passphrase_from(name: &str) -> Result<Passphrase> {
    if let Some(passphrase) = variable(name)? {
        return Ok(passphrase);
    }
    ensure!(
        stdin().is_terminal(),
        "there is no terminal to ask for a new passphrase; set {name} \
         (an empty value leaves the keys unprotected)"
    );
    let passphrase = prompt("Choose a passphrase (empty leaves the keys unprotected): ")?;
    let is_same = composed(&passphrase) == composed(&prompt("Again: ")?);
    ensure!(is_same, "the two passphrases differ; nothing was changed");
    Ok(passphrase)
}

/// Asks for a secret at the terminal, without showing it.
pub fn prompt(question: &str) -> Result<Zeroizing<String>> {
    Ok(Zeroizing::new(rpassword::prompt_password(question).context("cannot read the terminal")?))
}
