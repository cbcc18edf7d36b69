//! An invoice's terms, as an attachment holds them.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_money::Amount;
use thistle_store::StoreError;

use crate::Attachment;

/// A payment belongs to an invoice if its memo is this and then the invoice's reference. That memo is also
/// the name of the attachment that holds the invoice's terms.
pub const INVOICE_PREFIX: &str = "invoice:";

/// What an invoice asks for. The archive keeps these for ever, so their encoding must not change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Terms {
    /// `None` takes deposits of any amount, for good.
    pub amount: Option<Amount>,
    /// `None` never expires.
    pub lifetime_s: Option<u32>,
    /// 0 in an invoice of the first format.
    pub created_unix_ms: u64,
}

impl Terms {
    /// The start of the attachment's value.
    pub fn to_bytes(self) -> Vec<u8> {
        borsh::to_vec(&self).expect("memory takes any encoding")
    }

    /// Their maker's nonce, or a [`Past`], may follow them.
    pub fn of(attachment: &Attachment) -> Result<Self, StoreError> {
        BorshDeserialize::deserialize(&mut &attachment.value[..]).map_err(|error| {
            StoreError::Damaged(format!(
                "the terms of {:?} do not decode: {error}",
                attachment.name
            ))
        })
    }

    /// Such terms reach the archive only at an upgrade, maybe long after their payments. See [`Past`].
    pub fn is_of_first_format(self) -> bool {
        self.created_unix_ms == 0
    }

    /// Whole seconds, as in a request, and never less than the lifetime.
    pub fn expires_unix_s(self) -> Option<u64> {
        Some(self.created_unix_ms.div_ceil(1000) + u64::from(self.lifetime_s?))
    }
}

/// What a server's books had told of an invoice that they archive long after it was made. It follows the
/// terms, so that all books agree on which event completes the invoice. Release 0.3.0 wrote none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Past {
    /// Of the first format: no payment's event had completed it. It counts as made where the archive has
    /// it, like any other.
    Open,
    /// Of the first format: one had. It counts as made before its payments, and no other event completes it.
    Completed,
}

impl Past {
    /// What follows the terms in this attachment, unless that is a nonce or nothing.
    pub fn of(attachment: &Attachment) -> Option<Self> {
        borsh::from_slice::<(Terms, Self)>(&attachment.value).ok().map(|(_, past)| past)
    }
}
