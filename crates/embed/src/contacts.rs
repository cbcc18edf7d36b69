//! Contacts, which every copy of a wallet shares through its log.

use thistle_money::WalletAddress;
use thistle_sheets::{Contact, ContactError, Contacts};
use thistle_wallet::{InvalidPayment, SendError, Wallet, WalletError};

use crate::calls::read_log;
use crate::{Error, Handle, Reply};

/// A wallet's contacts.
#[derive(Clone, Debug, serde::Serialize)]
pub struct ContactList {
    /// In the order of their names.
    pub contacts: Vec<Contact>,
    /// Whether one may be paid: the network has confirmed them, and they are not [untrusted](ContactError::Untrusted).
    pub complete: bool,
}

/// At a desk, the signer shows the address.
fn are_trusted(wallet: &Wallet) -> Result<bool, WalletError> {
    Ok(wallet.is_desk() || !wallet.takes_desks()?)
}

/// Whether this call's own change was needed.
async fn change(
    wallet: &Wallet,
    name: &str,
    address: Option<WalletAddress>,
) -> Result<bool, Error> {
    read_log(wallet).await?;
    let mut was_needed = false;
    loop {
        let contacts = Contacts::of(wallet)?;
        let Some(value) = contacts.change(name, address)? else { return Ok(was_needed) };
        wallet.attach(contacts.next_place(), value)?;
        wallet.await_archived(&contacts.next_place()).await?;
        was_needed = true;
    }
}

impl Handle {
    /// The contacts. It asks the network for up to 2 seconds.
    pub fn contacts(&self) -> Reply<ContactList> {
        let patience = self.brief_patience();
        self.call(async move |wallet, client| {
            let complete = client.timeout(patience, read_log(&wallet)).await == Some(Ok(()))
                && are_trusted(&wallet)?;
            Ok(ContactList { contacts: Contacts::of(&wallet)?.iter().cloned().collect(), complete })
        })
    }

    /// The contact with this name, once the network has confirmed that no copy has changed it.
    pub fn contact(&self, name: &str) -> Reply<Option<Contact>> {
        let (name, patience) = (name.to_owned(), self.patience);
        self.call(async move |wallet, client| {
            client.timeout(patience, read_log(&wallet)).await.ok_or(Error::Unavailable)??;
            match Contacts::of(&wallet)?.find(&name) {
                Some(_) if !are_trusted(&wallet)? => Err(ContactError::Untrusted.into()),
                contact => Ok(contact.cloned()),
            }
        })
    }

    /// Gives an address a name, at every copy. A name keeps its address until it is removed. False if it had
    /// this one already. After [`Error::Unavailable`] it may yet be added.
    pub fn add_contact(&self, name: &str, address: WalletAddress) -> Reply<bool> {
        match address.keys_on(self.network()) {
            Ok(_) => self.change_contact(name, Some(address)),
            Err(error) => {
                Reply::new(
                    async move { Err(SendError::Invalid(InvalidPayment::Address(error)).into()) },
                )
            }
        }
    }

    /// Takes the name away. False if no contact had it.
    pub fn remove_contact(&self, name: &str) -> Reply<bool> {
        self.change_contact(name, None)
    }

    fn change_contact(&self, name: &str, address: Option<WalletAddress>) -> Reply<bool> {
        let (name, patience) = (name.to_owned(), self.patience);
        self.call(async move |wallet, client| {
            if wallet.is_watch_only() {
                return Err(WalletError::WatchOnly.into());
            }
            client
                .timeout(patience, change(&wallet, &name, address))
                .await
                .ok_or(Error::Unavailable)?
        })
    }
}
