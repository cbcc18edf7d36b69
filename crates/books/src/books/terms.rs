//! An invoice's terms, as an attachment holds them, and how releases before 0.5.0 completed it.

use borsh::{BorshDeserialize, BorshSerialize};
use thistle_money::{Amount, OneTimeKey};
use thistle_store::StoreError;

use super::Books;
use super::attachments::Attachment;
use crate::fold::old::OldLine;
use crate::history::Cause;

/// A payment belongs to an invoice if its memo is this and then the invoice's reference. That memo is also
/// the name of the attachment that holds the invoice's terms.
pub const INVOICE_PREFIX: &str = "invoice:";

/// With an invoice's memo, the name of an attachment that holds a [`Completion`] which the old pages do not show.
pub const COMPLETED_PREFIX: &str = "completed:";

/// Follows terms of the first format that do not count as made before all their payments.
const COUNTS_FROM_ITS_PLACE: u8 = 0;

/// What an invoice asks for. The log keeps these for ever, so their encoding must not change.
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

    /// The attachment's value, for an invoice that only a server's books have.
    pub fn to_late_value(self) -> Vec<u8> {
        let past = self.is_of_first_format().then_some(COUNTS_FROM_ITS_PLACE);
        self.to_bytes().into_iter().chain(past).collect()
    }

    /// Their maker's nonce, or a byte about their past, may follow them.
    pub fn of(attachment: &Attachment) -> Result<Self, StoreError> {
        BorshDeserialize::deserialize(&mut &attachment.value[..]).map_err(|error| {
            StoreError::Damaged(format!(
                "the terms of {:?} do not decode: {error}",
                attachment.name
            ))
        })
    }

    /// Such terms left a server's books only at an upgrade, maybe long after their payments.
    fn is_of_first_format(self) -> bool {
        self.created_unix_ms == 0
    }

    /// Whether payments that add up to `received` pay it.
    pub fn is_covered_by(self, received: Amount) -> bool {
        self.amount.is_some_and(|due| due <= received)
    }

    /// Whole seconds, as in a request, and never less than the lifetime.
    pub fn expires_unix_s(self) -> Option<u64> {
        Some(self.created_unix_ms.div_ceil(1000) + u64::from(self.lifetime_s?))
    }
}

/// The event by which a release before 0.5.0 completed an invoice. The log keeps this encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Completion {
    /// The `received` event of the payment to this key.
    Payment(OneTimeKey),
    /// The `matched` event of terms that came after their payments.
    Terms,
}

/// What releases before 0.5.0 made of an invoice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Past {
    /// They did not complete it, or never knew it.
    Open,
    /// They completed it, and its event must keep that id.
    Completed(Completion),
    /// An old page or note that may tell has yet to be read.
    Unknown,
}

/// What the old pages' lines under an invoice's name come to.
pub fn completion_by(attachment: &Attachment, lines: &[OldLine]) -> Result<Past, StoreError> {
    let terms = Terms::of(attachment)?;
    let Some(Amount(due)) = terms.amount else { return Ok(Past::Open) };
    let mut is_made = terms.is_of_first_format() && attachment.value != terms.to_late_value();
    let mut received = 0_u64;
    for line in lines {
        let completion = match line {
            OldLine::Terms => {
                is_made = true;
                Completion::Terms
            }
            OldLine::Payment { key, amount } => {
                received = received.saturating_add(amount.0);
                Completion::Payment(*key)
            }
        };
        if is_made && received >= due {
            return Ok(Past::Completed(completion));
        }
    }
    Ok(Past::Open)
}

impl Books {
    /// Whether this is a watch-only copy whose own invoice is paid, and would not be under the `logged` terms.
    pub(crate) fn would_reopen(&mut self, logged: &Attachment) -> Result<bool, StoreError> {
        if self.is_watch_only
            && logged.name.starts_with(INVOICE_PREFIX)
            && let Some(own) = self.attachment(&logged.name)?
            && let (Ok(own), Ok(terms)) = (Terms::of(&own), Terms::of(logged))
            && own.amount.is_some_and(|due| !terms.is_covered_by(due))
        {
            let mut received = Amount::ZERO;
            self.visit_postings(self.totals.last_sequence, |_, posting| {
                if matches!(posting.cause, Cause::Received { .. }) && posting.memo == logged.name {
                    received.0 = received.0.saturating_add(posting.output.amount.0);
                }
                Ok(())
            })?;
            return Ok(own.is_covered_by(received) && !terms.is_covered_by(received));
        }
        Ok(false)
    }
}

#[cfg(test)]
mod tests {
    use thistle_crypto::PublicKey;

    use super::*;

    fn key(number: u8) -> OneTimeKey {
        OneTimeKey(PublicKey([number; 32]))
    }

    /// Three payments of 5, with the terms after `made_after` of them, if a page has those.
    fn past(value: Vec<u8>, made_after: Option<usize>) -> Past {
        let payment = |number| OldLine::Payment { key: key(number), amount: Amount(5) };
        let mut lines = Vec::from_iter((0..3).map(payment));
        made_after.into_iter().for_each(|place| lines.insert(place, OldLine::Terms));
        let attachment = Attachment { name: String::new(), value, is_archived: true };
        completion_by(&attachment, &lines).unwrap()
    }

    #[test]
    fn the_old_pages_complete_an_invoice_by_the_first_line_that_leaves_it_made_and_covered() {
        let terms = |amount, created_unix_ms| Terms { amount, lifetime_s: None, created_unix_ms };
        let (dated, undated) = (terms(Some(Amount(10)), 1), terms(Some(Amount(10)), 0));
        let [by_second, by_terms] =
            [Completion::Payment(key(1)), Completion::Terms].map(Past::Completed);
        for (value, made_after, expected) in [
            (dated.to_bytes(), Some(0), by_second),
            (dated.to_bytes(), Some(1), by_second),
            (dated.to_bytes(), Some(2), by_terms),
            (dated.to_bytes(), None, Past::Open),
            (terms(Some(Amount(16)), 1).to_bytes(), Some(0), Past::Open),
            (terms(None, 1).to_bytes(), Some(0), Past::Open),
            // As 0.3.0 archived the first format, and 0.4.0 a completed and an open invoice of it.
            (undated.to_bytes(), Some(3), by_second),
            ([undated.to_bytes(), vec![1]].concat(), Some(3), by_second),
            ([undated.to_bytes(), vec![0]].concat(), Some(3), by_terms),
            (undated.to_late_value(), None, Past::Open),
        ] {
            assert_eq!(past(value.clone(), made_after), expected, "{value:?} {made_after:?}");
        }
    }

    #[test]
    fn a_logged_completion_is_pinned() {
        let encode = |completion: Completion| borsh::to_vec(&completion).unwrap();
        assert_eq!(encode(Completion::Payment(key(7))), [&[0][..], &[7; 32]].concat());
        assert_eq!(encode(Completion::Terms), [1]);
    }
}
