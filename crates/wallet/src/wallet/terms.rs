//! What a wallet knows of an invoice's terms and its past.

use thistle_books::{
    Attachment, COMPLETED_PREFIX, Completion, Past, Terms, WalletError, completion_by,
};
use thistle_money::Amount;

use super::Wallet;
use crate::context::Result;

impl Wallet {
    /// Gives a rebuilt watch-only store back the `terms` of an invoice that is paid, if the log's would reopen it.
    pub fn keep_paid_terms(
        &self,
        memo: &str,
        terms: Terms,
        received: Amount,
    ) -> Result<(), WalletError> {
        if self.is_watch_only()
            && terms.is_covered_by(received)
            && let Some(logged) = self.attachment(memo)?
            && !Terms::of(&logged)?.is_covered_by(received)
        {
            let own = Attachment { value: terms.to_late_value(), is_archived: false, ..logged };
            self.0.write(|books| books.overrule(&own))?;
        }
        Ok(())
    }

    /// The past of the invoice with this memo. It is the same at every copy that has read the log.
    pub fn past_of_invoice(&self, memo: &str) -> Result<Past, WalletError> {
        if self.0.keys.is_new_seed {
            return Ok(Past::Open);
        } else if let Some(mark) = self.attachment(&format!("{COMPLETED_PREFIX}{memo}"))? {
            return Ok(borsh::from_slice(&mark.value).map_or(Past::Unknown, Past::Completed));
        }
        let attachment = self.attachment(memo)?;
        // A customer's account may have any number of lines, and nothing completes it.
        let is_account = match &attachment {
            Some(attachment) => Terms::of(attachment)?.amount.is_none(),
            None => self.is_imported()? && self.old_gaps()? == 0,
        };
        if is_account {
            return Ok(Past::Open);
        }
        Ok(match (self.old_lines(memo)?, attachment) {
            (None, _) => Past::Unknown,
            (Some(_), None) => Past::Open,
            (Some(lines), Some(attachment)) => match completion_by(&attachment, &lines)? {
                Past::Open if self.0.read(|books| Ok(books.may_hide_sale(&attachment)))? => {
                    Past::Unknown
                }
                past => past,
            },
        })
    }

    /// Tells every copy how a server's books completed this invoice before 0.5.0, unless the old pages name a
    /// payment. A shop knows every payment's id, so that event cannot have it deliver again.
    pub fn share_completion(&self, memo: &str, completion: Completion) -> Result<(), WalletError> {
        match self.past_of_invoice(memo)? {
            // A store that fills a gap only guesses at the pages' order.
            Past::Completed(Completion::Payment(_)) if !self.0.old.has_filled_gaps() => Ok(()),
            Past::Completed(known) if known == completion => Ok(()),
            _ => {
                let value = borsh::to_vec(&completion).expect("memory takes any encoding");
                self.attach(format!("{COMPLETED_PREFIX}{memo}"), value).map(drop)
            }
        }
    }
}
