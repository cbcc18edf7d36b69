//! The demo's wallets, driven through the same commands that a user types.

use std::path::Path;
use std::process::Stdio;

use anyhow::{Result, ensure};
use serde::de::DeserializeOwned;
use serde_json::Value;
use thistle_money::{Amount, WalletAddress};
use thistle_program::files::NETWORK_FILE;

use super::Narrator;
use crate::cluster::supervised;

const PASSPHRASE_VARIABLE: &str = "THISTLE_PASSPHRASE";

pub struct Wallet<'a> {
    narrator: &'a Narrator,
    folder: &'a Path,
    name: &'static str,
    pub address: WalletAddress,
}

impl<'a> Wallet<'a> {
    pub fn create(narrator: &'a Narrator, folder: &'a Path, name: &'static str) -> Result<Self> {
        narrator.say(format!("$ thistle wallet --dir {name} create --network {NETWORK_FILE}"))?;
        let address = field(run(folder, name, &["create", "--network", NETWORK_FILE])?, "address")?;
        Ok(Self { narrator, folder, name, address })
    }

    pub fn open(narrator: &'a Narrator, folder: &'a Path, name: &'static str) -> Result<Self> {
        let address = field(run(folder, name, &["address"])?, "address")?;
        Ok(Self { narrator, folder, name, address })
    }

    pub fn send(&self, to: &Wallet, amount: Amount, id: &str) -> Result<()> {
        let (name, recipient) = (self.name, to.name.to_uppercase());
        self.narrator
            .say(format!("$ thistle wallet --dir {name} send ${recipient} {amount} --id {id}"))?;
        run(
            self.folder,
            name,
            &["send", &to.address.to_string(), &amount.to_string(), "--id", id],
        )?;
        Ok(())
    }

    /// Syncs, and checks that exactly `expected` is spendable.
    pub fn expect(&self, expected: Amount) -> Result<()> {
        let name = self.name;
        run(self.folder, name, &["sync"])?;
        let spendable: Amount = field(run(self.folder, name, &["balance"])?, "spendable")?;
        self.narrator.say(format!("$ thistle wallet --dir {name} sync    # {spendable} tokens"))?;
        ensure!(spendable == expected, "{name} has {spendable} tokens, and should have {expected}");
        Ok(())
    }
}

fn run(folder: &Path, name: &str, arguments: &[&str]) -> Result<Value> {
    let mut command = supervised()?;
    command.current_dir(folder).args(["wallet", "--dir", name]).args(arguments).arg("--json");
    // The one that the treasury was made with, which may be empty.
    command.env(PASSPHRASE_VARIABLE, std::env::var_os(PASSPHRASE_VARIABLE).unwrap_or_default());
    let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    let _lifeline = child.stdin.take();
    let output = child.wait_with_output()?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{name}'s `{}` failed: {}", arguments[0], complaint.trim());
    Ok(serde_json::from_slice(&output.stdout)?)
}

fn field<T: DeserializeOwned>(mut result: Value, name: &str) -> Result<T> {
    Ok(serde_json::from_value(result[name].take())?)
}
