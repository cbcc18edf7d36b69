//! An invoice: its terms, which never change, and what has been paid toward it.

use serde::{Deserialize, Serialize};
use thistle_money::{Amount, Counted};
use thistle_wallet::{INVOICE_PREFIX, Terms};

/// The memo that pays an invoice. It is also the name of the attachment that holds its terms.
pub(crate) fn memo_of(reference: &str) -> String {
    format!("{INVOICE_PREFIX}{reference}")
}

pub(crate) fn reference_in(memo: &str) -> Option<&str> {
    memo.strip_prefix(INVOICE_PREFIX).filter(|reference| !reference.is_empty())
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
    /// Its payments of just the amount that is owed, which a payer could take for that.
    pub equal_parts: Counted,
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
            let invoice = Invoice {
                reference: "a".into(),
                terms: TERMS,
                received: Amount(received),
                equal_parts: Counted::default(),
            };
            assert_eq!(invoice.status(now_unix_ms, has_all_payments), status);
        }
    }
}
