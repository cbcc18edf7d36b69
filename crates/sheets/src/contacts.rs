//! A wallet's names for other people's addresses.
//!
//! They are the sum of a list of changes, each an attachment with its number. A number's first writer has it for
//! good, and has seen all the changes before. So all copies agree, and earlier releases pass over them.

use std::collections::{BTreeMap, HashMap};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use thistle_money::WalletAddress;
use thistle_wallet::{Wallet, WalletError};
use unicode_normalization::UnicodeNormalization;

const MAX_NAME_BYTES: usize = 64;
const MAX_CONTACTS: usize = 1000;
const MAX_CHANGES: usize = 10_000;
/// A row of the history shows no more names than these.
const MAX_SHOWN_NAMES: usize = 8;

/// A name for an address.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Contact {
    /// As it was added. Case does not count.
    pub name: String,
    /// What `send` pays for it.
    pub address: WalletAddress,
}

/// Why the contacts cannot be changed or used so.
#[derive(Debug, thiserror::Error)]
pub enum ContactError {
    /// The text cannot be a name.
    #[error(
        "a contact's name is 1 to {MAX_NAME_BYTES} bytes, has no control characters, and does not begin with \"thistle\""
    )]
    Name,
    /// The name has another address.
    #[error("the contact {0:?} has another address. To change that, remove it first")]
    Taken(String),
    /// A copy with the seed pays no address that it has only read in a log which desks write.
    #[error(
        "this wallet's desks can change its contacts, so a copy with the seed pays none. Give the address"
    )]
    Untrusted,
    /// A limit is reached.
    #[error(
        "a wallet has at most {MAX_CONTACTS} contacts, and adds none after {MAX_CHANGES} changes to them"
    )]
    Full,
}

/// A name gets an address, or loses it.
#[derive(BorshSerialize, BorshDeserialize)]
struct Change {
    name: String,
    address: Option<WalletAddress>,
}

/// The contacts that one copy knows.
#[derive(Clone, Default)]
pub struct Contacts {
    /// By their names in lower case.
    all: BTreeMap<String, Contact>,
    /// The names that each address has lost, by their keys.
    former: HashMap<WalletAddress, BTreeMap<String, String>>,
    changes: usize,
}

fn tidy(name: &str) -> String {
    name.trim().nfc().collect()
}

impl Contacts {
    /// As far as this copy has read the log.
    pub fn of(wallet: &Wallet) -> Result<Contacts, WalletError> {
        let mut contacts = Contacts::default();
        while let Some(next) = wallet.attachment(&contacts.next_place())? {
            let change = borsh::from_slice(&next.value).map_err(|_| WalletError::NewerFormat)?;
            let Change { name, address } = change;
            let key = name.to_lowercase();
            let lost = match address {
                Some(address) => contacts.all.insert(key.clone(), Contact { name, address }),
                None => contacts.all.remove(&key),
            };
            if let Some(Contact { name, address }) = lost {
                contacts.former.entry(address).or_default().insert(key, name);
            }
            contacts.changes += 1;
        }
        Ok(contacts)
    }

    /// Whether `text` can be a name. No address or request can.
    pub fn may_be_name(text: &str) -> bool {
        let name = tidy(text);
        // The others change the direction of the text around them.
        let is_control = |it: char| {
            it.is_control() || matches!(it, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
        };
        (1..=MAX_NAME_BYTES).contains(&name.len())
            && !name.contains(is_control)
            && !name.to_lowercase().starts_with("thistle")
    }

    /// What all spellings of one name share.
    pub fn key_of(name: &str) -> String {
        tidy(name).to_lowercase()
    }

    /// The contact with this name, in any case.
    pub fn find(&self, name: &str) -> Option<&Contact> {
        self.all.get(&Self::key_of(name))
    }

    /// In the order of their names.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Contact> {
        self.all.values()
    }

    /// Each name that an address has or had, and whether it still has it. Those come first.
    pub(crate) fn names(&self) -> impl Iterator<Item = (WalletAddress, &str, bool)> {
        let former = self.former.iter().flat_map(move |(address, names)| {
            let is_lost =
                move |key: &String| self.all.get(key).is_none_or(|it| it.address != *address);
            names
                .iter()
                .filter(move |(key, _)| is_lost(key))
                .map(|(_, name)| (*address, &name[..], false))
        });
        self.iter().map(|it| (it.address, &it.name[..], true)).chain(former)
    }

    /// Who a payment to each address may have been for. A payment records no name, so all are given.
    pub(crate) fn labels(&self) -> HashMap<WalletAddress, String> {
        let mut labels = HashMap::<_, Vec<String>>::new();
        for (address, name, is_current) in self.names() {
            let label = if is_current { name.to_owned() } else { format!("formerly {name}") };
            labels.entry(address).or_default().push(label);
        }
        let join = |mut names: Vec<String>| {
            let more = names.split_off(names.len().min(MAX_SHOWN_NAMES)).len();
            names.extend((more > 0).then(|| format!("{more} more")));
            names.join(" / ")
        };
        labels.into_iter().map(|(address, names)| (address, join(names))).collect()
    }

    /// The name of the attachment for the next change.
    pub fn next_place(&self) -> String {
        format!("contact:{}", self.changes)
    }

    /// The attachment's value that gives `name` this `address`, or removes it. `None` if none is needed.
    ///
    /// An unknown name is removed too. That takes the place from an addition that another copy has left unfinished.
    pub fn change(
        &self,
        name: &str,
        address: Option<WalletAddress>,
    ) -> Result<Option<Vec<u8>>, ContactError> {
        match (self.find(name), address) {
            _ if !Self::may_be_name(name) => Err(ContactError::Name),
            (Some(known), _) if Some(known.address) == address => Ok(None),
            (None, None) if self.changes >= MAX_CHANGES => Ok(None),
            (Some(known), Some(_)) => Err(ContactError::Taken(known.name.clone())),
            (_, Some(_)) if self.all.len() >= MAX_CONTACTS || self.changes >= MAX_CHANGES => {
                Err(ContactError::Full)
            }
            _ => Ok(Some(
                borsh::to_vec(&Change { name: tidy(name), address }).expect("memory takes it"),
            )),
        }
    }
}
