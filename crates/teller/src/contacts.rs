//! Contacts.

use serde::Deserialize;
use serde_json::{Value, json};
use thistle_embed::{Contact, Handle};
use thistle_money::WalletAddress;

use crate::failure::Failure;
use crate::limits::PATIENCE;

/// A request to add a contact.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewContact {
    name: String,
    address: WalletAddress,
}

/// A request to remove one.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OldContact {
    name: String,
    address: Option<WalletAddress>,
}

/// All of them.
pub async fn list(wallet: &Handle) -> Result<Value, Failure> {
    Ok(json!(wallet.contacts().await?))
}

/// Adds one, unless it is there.
pub async fn add(
    wallet: &Handle,
    NewContact { name, address }: NewContact,
) -> Result<Value, Failure> {
    Ok(json!({ "changed": wallet.with_patience(PATIENCE).add_contact(&name, address).await? }))
}

/// Removes one, if it is there and has the address that is named, if any.
pub async fn remove(
    wallet: &Handle,
    OldContact { name, address }: OldContact,
) -> Result<Value, Failure> {
    let wallet = wallet.with_patience(PATIENCE);
    let removed = match address {
        Some(address) => wallet.remove_unchanged_contact(&Contact { name, address }),
        None => wallet.remove_contact(&name),
    };
    Ok(json!({ "changed": removed.await? }))
}
