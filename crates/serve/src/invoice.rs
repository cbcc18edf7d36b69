//! An invoice: its terms, which never change, and what has been paid toward it.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use thistle_money::Amount;
use thistle_store::StoreError;
use thistle_wallet::{Attachment, INVOICE_PREFIX};

/// The memo that pays an invoice. It is also the name of the attachment that holds its terms.
pub(crate) fn memo_of(reference: &str) -> String {
    format!("{INVOICE_PREFIX}{reference}")
}

pub(crate) fn reference_in(memo: &str) -> Option<&str> {
    memo.strip_prefix(INVOICE_PREFIX).filter(|reference| !reference.is_empty())
}

/// The archive keeps these for ever, so their encoding must not change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Terms {
    /// `None` takes deposits of any amount, for good.
    pub amount: Option<Amount>,
    pub lifetime_s: Option<u32>,
    /// 0 in an invoice of the first format.
    pub created_unix_ms: u64,
}

impl Terms {
    pub fn to_bytes(self) -> Vec<u8> {
        borsh::to_vec(&self).expect("memory takes any encoding")
    }

    /// Their maker's nonce may follow them.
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

/// What the books that made an invoice of the first format had told of it. It follows those terms in the
/// archive, so that all books agree on which event completes the invoice. Release 0.3.0 wrote none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Past {
    /// No payment's event had completed it. It counts as made where the archive has it, like any other.
    Open,
    /// One had. It counts as made before its payments, and no other event completes it.
    Completed,
}

impl Past {
    pub fn of(attachment: &Attachment) -> Option<Self> {
        let (terms, past) = borsh::from_slice::<(Terms, Self)>(&attachment.value).ok()?;
        terms.is_of_first_format().then_some(past)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Status {
    Open,
    Underpaid,
    Paid,
    Expired,
    /// Not paid as far as this server knows, but it may have missed payments.
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Invoice {
    pub reference: String,
    pub terms: Terms,
    pub received: Amount,
}

impl Invoice {
    /// `None` for deposits.
    pub fn owed(&self) -> Option<Amount> {
        Some(Amount(self.terms.amount?.0.saturating_sub(self.received.0)))
    }

    pub fn overpaid(&self) -> Amount {
        Amount(self.terms.amount.map_or(0, |amount| self.received.0.saturating_sub(amount.0)))
    }

    /// The status by the money alone, as events give it.
    pub fn progress(&self) -> Status {
        match self.owed() {
            Some(Amount::ZERO) => Status::Paid,
            Some(_) if self.received > Amount::ZERO => Status::Underpaid,
            _ => Status::Open,
        }
    }

    /// Money that comes late still counts: it is final, and a stopped server collects all money late.
    pub fn status(&self, now_unix_ms: u64, has_all_payments: bool) -> Status {
        let has_expired = self.terms.expires_unix_s().is_some_and(|end| now_unix_ms / 1000 >= end);
        match self.progress() {
            Status::Paid => Status::Paid,
            _ if !has_all_payments => Status::Unknown,
            _ if has_expired => Status::Expired,
            progress => progress,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TERMS: Terms =
        Terms { amount: Some(Amount(10)), lifetime_s: Some(60), created_unix_ms: 1001 };

    #[test]
    fn the_archived_terms_are_pinned() {
        assert_eq!(hex::encode(TERMS.to_bytes()), "010a00000000000000013c000000e903000000000000");
    }

    #[test]
    fn only_paid_is_certain_without_all_payments_and_it_outlasts_the_expiry() {
        for (received, now_unix_ms, has_all_payments, status) in [
            (0, 61_999, true, Status::Open),
            (9, 61_999, true, Status::Underpaid),
            (9, 62_000, true, Status::Expired),
            (9, 62_000, false, Status::Unknown),
            (0, 2000, false, Status::Unknown),
            (10, 62_000, false, Status::Paid),
        ] {
            let invoice =
                Invoice { reference: "a".into(), terms: TERMS, received: Amount(received) };
            assert_eq!(invoice.status(now_unix_ms, has_all_payments), status);
        }
    }
}
