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

/// The contacts, once the log has decided any change that this copy left unfinished.
async fn settled(wallet: &Wallet) -> Result<Contacts, WalletError> {
    loop {
        let contacts = Contacts::of(wallet)?;
        if !wallet.is_offered(&contacts.next_place())? {
            return Ok(contacts);
        }
        wallet.await_archived(&contacts.next_place()).await?;
    }
}

async fn read(wallet: &Wallet) -> Result<Contacts, WalletError> {
    read_log(wallet).await?;
    settled(wallet).await
}

#[derive(Clone, Copy)]
enum Change {
    Add(WalletAddress),
    /// If an address is given, only a contact that has it.
    Remove(Option<WalletAddress>),
}

/// Whether the name's address has changed.
async fn change(wallet: &Wallet, name: &str, change: Change) -> Result<bool, Error> {
    let mut contacts = read(wallet).await?;
    loop {
        let known = contacts.find(name).map(|it| it.address);
        let address = match change {
            Change::Add(address) => Some(address),
            Change::Remove(Some(meant)) if known.is_some_and(|it| it != meant) => return Ok(false),
            Change::Remove(_) => None,
        };
        let Some(value) = contacts.change(name, address)? else { return Ok(false) };
        let place = contacts.next_place();
        wallet.attach(place.clone(), value.clone())?;
        wallet.await_archived(&place).await?;
        if wallet.attachment(&place)?.is_some_and(|it| it.value == value) {
            return Ok(known != address);
        }
        contacts = settled(wallet).await?;
    }
}

impl Handle {
    /// The contacts. It asks the network for up to 2 seconds.
    pub fn contacts(&self) -> Reply<ContactList> {
        let patience = self.brief_patience();
        self.call(async move |wallet, client| {
            let confirmed = client.timeout(patience, read(&wallet)).await.and_then(Result::ok);
            let complete = confirmed.is_some() && are_trusted(&wallet)?;
            let contacts = confirmed.map_or_else(|| Contacts::of(&wallet), Ok)?;
            Ok(ContactList { contacts: contacts.iter().cloned().collect(), complete })
        })
    }

    /// The contact with this name, once the network has confirmed that no copy has changed it.
    pub fn contact(&self, name: &str) -> Reply<Option<Contact>> {
        let (name, patience) = (name.to_owned(), self.patience);
        self.call(async move |wallet, client| {
            let contacts =
                client.timeout(patience, read(&wallet)).await.ok_or(Error::Unavailable)??;
            match contacts.find(&name) {
                Some(_) if !are_trusted(&wallet)? => Err(ContactError::Untrusted.into()),
                contact => Ok(contact.cloned()),
            }
        })
    }

    /// Gives an address a name, at every copy. A name keeps its address until it is removed. False if it had
    /// this one already. After [`Error::Unavailable`] it may yet be added.
    pub fn add_contact(&self, name: &str, address: WalletAddress) -> Reply<bool> {
        match address.keys_on(self.network()) {
            Ok(_) => self.change_contact(name, Change::Add(address)),
            Err(error) => {
                Reply::new(
                    async move { Err(SendError::Invalid(InvalidPayment::Address(error)).into()) },
                )
            }
        }
    }

    /// Takes the name away. False if no contact had it.
    pub fn remove_contact(&self, name: &str) -> Reply<bool> {
        self.change_contact(name, Change::Remove(None))
    }

    /// The same, but false if the name has got another address since `contact` was read. That one stays.
    pub fn remove_unchanged_contact(&self, contact: &Contact) -> Reply<bool> {
        self.change_contact(&contact.name, Change::Remove(Some(contact.address)))
    }

    fn change_contact(&self, name: &str, wanted: Change) -> Reply<bool> {
        let (name, patience) = (name.to_owned(), self.patience);
        self.call(async move |wallet, client| {
            if wallet.is_watch_only() {
                return Err(WalletError::WatchOnly.into());
            }
            client
                .timeout(patience, change(&wallet, &name, wanted))
                .await
                .ok_or(Error::Unavailable)?
        })
    }
}
