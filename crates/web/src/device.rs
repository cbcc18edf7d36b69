//! The calls that only a browser's wallet has: making, unlocking and removing its keys.

use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use serde::Deserialize;
use serde_json::{Value, json};
use thistle_embed::Error;
use thistle_embed::local::{Secret, new_seed, seed_words};
use thistle_protocol::Network;
use thistle_store::StoreError;
use thistle_teller::failure::{Code, Failure};
use thistle_wallet::{Seed, WalletError};

use crate::bindings::Owner;
use crate::running::Running;
use crate::storage::Storage;

/// A phone is easily lost, and whoever copies its files can guess at leisure.
const LEAST_PASSPHRASE_CHARACTERS: usize = 8;

/// The body of a call to the path `keys`.
#[derive(Deserialize)]
#[serde(tag = "action", rename_all = "snake_case")]
enum KeyCall {
    Look,
    /// Nothing is stored, so no wallet exists whose words were not written down.
    Invent,
    Save {
        words: String,
        passphrase: String,
    },
    Unlock {
        passphrase: String,
    },
    Reveal {
        passphrase: String,
    },
    Erase,
}

pub struct Device {
    network: Network,
    storage: Storage,
    owner: Owner,
    /// The seed that was last made up here, which has no past to look for.
    invented: Option<Secret>,
    pub running: Option<Running>,
}

impl Device {
    pub fn new(network: Network, storage: Storage, owner: Owner) -> Self {
        Self { network, storage, owner, invented: None, running: None }
    }

    pub fn ask(&mut self, call: u32, target: &str, body: &str) {
        let owner = self.owner.clone();
        let reply = move |answer: Result<Value, Failure>| {
            let is_ok = answer.is_ok();
            owner.answer(call, is_ok, &answer.unwrap_or_else(|it| json!(it)).to_string());
        };
        if target == "keys" {
            reply(self.tend_keys(body).map_err(|error| Code::Invalid.because(error)));
        } else if let Some(running) = &self.running {
            running.ask(target.to_owned(), body.to_owned(), reply);
        } else {
            reply(Err(Code::Unauthorized.because("the wallet is locked")));
        }
    }

    pub fn turn(&mut self) -> Result<Option<Duration>, WalletError> {
        let outcome = self.running.as_mut().map_or(Ok(None), Running::turn);
        if let Err(cause) = &outcome {
            self.running = None;
            if matches!(cause, WalletError::Store(StoreError::Damaged(_))) {
                self.storage.records.erase()?;
            }
        }
        outcome
    }

    fn tend_keys(&mut self, body: &str) -> Result<Value> {
        match serde_json::from_str(body)? {
            KeyCall::Look => {
                Ok(json!({ "has_keys": !matches!(self.storage.key_file(), Ok(None)) }))
            }
            KeyCall::Invent => {
                let seed = new_seed();
                self.invented = Some(Secret::Seed(seed.0));
                Ok(json!({ "words": seed_words(&seed) }))
            }
            KeyCall::Save { words, passphrase } => {
                ensure!(self.storage.key_file()?.is_none(), "this device has a wallet already");
                let secret = Secret::from_words(&words)?;
                ensure!(
                    passphrase.chars().count() >= LEAST_PASSPHRASE_CHARACTERS,
                    "a passphrase has at least {LEAST_PASSPHRASE_CHARACTERS} characters"
                );
                self.storage.begin(secret.to_key_file(&passphrase)?)?;
                let is_new = self.invented.take().as_ref() == Some(&secret);
                self.start(&secret, !is_new)
            }
            KeyCall::Unlock { passphrase } => self.start(&self.secret(passphrase)?, true),
            KeyCall::Reveal { passphrase } => match self.secret(passphrase)? {
                Secret::Seed(seed) => Ok(json!({ "words": seed_words(&Seed(seed)) })),
                _ => Err(WalletError::WatchOnly.into()),
            },
            KeyCall::Erase => {
                self.running = None;
                self.storage.erase()?;
                Ok(json!({}))
            }
        }
    }

    fn secret(&self, passphrase: String) -> Result<Secret> {
        let file = self.storage.key_file()?.context("this device has no wallet")?;
        let secret = Secret::from_key_file("on this device", &file, || Ok(passphrase.into()));
        secret.map_err(|error| match error.downcast_ref() {
            Some(Error::WrongPassphrase) => anyhow!("that is not this wallet's passphrase"),
            _ => error,
        })
    }

    fn start(&mut self, secret: &Secret, restoring: bool) -> Result<Value> {
        // Two wallets must never write one store.
        ensure!(self.running.is_none(), "the wallet is open already");
        let running =
            Running::start(&self.network, &self.storage, self.owner.clone(), secret, restoring)?;
        let running = self.running.insert(running);
        Ok(json!({ "was_damaged": running.was_damaged, "memory": running.memory()? }))
    }
}
