//! The cancels that have yet to end, each in a file beside the store.
//!
//! An order that is lost with a damaged store pays nothing. A cancel that is lost would let another copy
//! pay, and the network cannot bring it back.

use std::ffi::OsStr;
use std::fs;

use anyhow::{Context, Result};
use hex::FromHex;
use thistle_crypto::hash;
use thistle_program::files::{Readers, replace};
use thistle_wallet::Wallet;

use crate::directory::Directory;

const PREFIX: &str = "unfinished-cancel-";

/// Gives the wallet the cancels that its store has lost, and keeps the files in step from now on.
pub(crate) fn keep(wallet: &Wallet, directory: &Directory) -> Result<()> {
    let folder = directory.path().to_owned();
    wallet.observe_cancels(move |name, nonce| {
        let path = folder.join(file_of(name));
        let kept: Result<()> = match nonce.map(|it| format!("{name}\n{}", hex::encode(it))) {
            Some(text) => replace(&path, text.as_bytes(), Readers::Owner).map_err(Into::into),
            None => fs::remove_file(&path).map_err(Into::into),
        };
        // The store has the cancel, and a failing disk must not keep it from the network.
        if let Err(error) = kept {
            tracing::warn!(%error, "a cancel's file was not kept in step");
        }
    });
    for entry in Vec::from_iter(fs::read_dir(directory.path())?) {
        let entry = entry?;
        if entry.file_name().as_encoded_bytes().starts_with(PREFIX.as_bytes()) {
            let path = entry.path();
            // A failing disk is no reason to delete the file.
            let bytes =
                fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
            let cancel = str::from_utf8(&bytes).ok().and_then(|it| parse(it, &entry.file_name()));
            let (name, nonce) = cancel.with_context(|| {
                format!(
                    "cannot read {}, which records a `cancel` that got no answer. Delete the file, \
                     and repeat that `cancel`",
                    path.display()
                )
            })?;
            wallet.recall_cancel(name, nonce)?;
        }
    }
    Ok(())
}

/// A cancel's name and its nonce, which releases up to 0.5.0 left out.
fn parse<'a>(text: &'a str, file: &OsStr) -> Option<(&'a str, Option<[u8; 16]>)> {
    if *file == *file_of(text) {
        return Some((text, None));
    }
    let (name, nonce) = text.rsplit_once('\n').filter(|(name, _)| *file == *file_of(name))?;
    Some((name, Some(FromHex::from_hex(nonce).ok()?)))
}

fn file_of(name: &str) -> String {
    format!("{PREFIX}{}", hex::encode(&hash("thistle/unfinished-cancel", &name).0[..16]))
}
