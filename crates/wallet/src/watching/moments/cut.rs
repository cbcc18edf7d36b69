//! Which income belongs with the spending of one instant.
//!
//! ```text
//! read the log ─► the instant ─► list the inboxes ─► read the log
//! ```
//!
//! The listing has all income that came before the spending. It may also have some that came after later
//! spending, which would make the sum too high. A [`Cut`] tells from the order of the news whether that can be so.
//! It trusts no message to be quick: a note may be old however late it is heard, and a payee may be the first to know.

use std::collections::BTreeSet;

use thistle_crypto::Hash;
use thistle_money::TxId;

use crate::context::News;

/// The news of one round.
pub(super) struct Round<'a> {
    /// From before the first reading, and from that. `None` if nobody was listening.
    pub before: Option<(&'a [News], &'a [News])>,
    pub listing: &'a [News],
    pub after: &'a [News],
    /// Whether the log has brought a payment since the instant.
    pub has_logged_income: bool,
}

/// The claims that belong to the instant, besides those that were open then.
#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct Cut {
    pub claims: BTreeSet<Hash>,
    /// Those that may have come after later spending. The cut holds only if none brings money.
    pub doubtful: BTreeSet<Hash>,
    /// This run's payments that have been decided since. Those proposed before the instant count as made.
    pub decided: BTreeSet<TxId>,
    /// Whether this run has proposed a payment during the listing.
    pub is_overtaken: bool,
}

impl Round<'_> {
    /// `None` if income and spending have both changed, in an order that nothing shows.
    pub fn cut(&self) -> Option<Cut> {
        let (mut cut, mut is_overtaken) = (Cut::default(), false);
        let listing = self.listing.iter().map(|news| (news, true));
        let mut has_others_spent = false;
        for (news, is_listing) in listing.chain(self.after.iter().map(|news| (news, false))) {
            let claim = match *news {
                News::Decided(transaction) => {
                    cut.decided.insert(transaction);
                    continue;
                }
                News::Proposed => {
                    is_overtaken = true;
                    cut.is_overtaken |= is_listing;
                    continue;
                }
                News::Spent => {
                    has_others_spent = true;
                    continue;
                }
                News::Note(claim) if is_listing => claim,
                News::Parked(claim) => claim,
                News::Note(_) | News::Ended { .. } | News::Credited(_) => continue,
            };
            if cut.claims.insert(claim) && is_overtaken {
                cut.doubtful.insert(claim);
            }
        }
        if has_others_spent {
            let note = |news: &News| match news {
                News::Note(claim) => Some(*claim),
                _ => None,
            };
            let (earlier, reading) = self.before?;
            let old = BTreeSet::from_iter(earlier.iter().filter_map(note));
            let claims = reading.iter().filter_map(note).chain(cut.claims.iter().copied());
            cut.doubtful.extend(claims.filter(|claim| !old.contains(claim)));
        }
        (!self.has_logged_income || !(has_others_spent || is_overtaken)).then_some(cut)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOTE: Hash = Hash([1; 32]);
    const HEARD: News = News::Note(NOTE);

    /// Whether the note belongs to the instant, and whether it is doubtful.
    fn judge(before: &[News], listing: &[News], after: &[News]) -> (bool, bool) {
        let round = Round { before: Some((&[], before)), listing, after, has_logged_income: false };
        let cut = round.cut().unwrap();
        (cut.claims.contains(&NOTE), cut.doubtful.contains(&NOTE))
    }

    #[test]
    fn a_note_is_doubtful_once_this_run_has_proposed_a_later_payment() {
        assert_eq!(judge(&[], &[HEARD, News::Proposed, HEARD], &[]), (true, false));
        assert_eq!(judge(&[News::Proposed], &[HEARD], &[News::Proposed]), (true, false));
        assert_eq!(judge(&[], &[News::Proposed, HEARD], &[]), (true, true));
        assert_eq!(judge(&[], &[], &[HEARD]), (false, false));
    }

    #[test]
    fn the_spending_of_others_puts_all_income_since_the_first_reading_began_in_doubt() {
        assert_eq!(judge(&[], &[HEARD], &[News::Spent]), (true, true));
        assert_eq!(judge(&[HEARD], &[], &[News::Spent]), (false, true));
        assert_eq!(judge(&[], &[], &[HEARD, News::Spent]), (false, false));
        assert_eq!(judge(&[HEARD, News::Spent], &[], &[]), (false, false));
        let cut = |before, has_logged_income| {
            Round { before, listing: &[], after: &[News::Spent], has_logged_income }.cut()
        };
        assert_eq!([cut(None, false), cut(Some((&[], &[])), true)], [None, None]);
        assert_eq!(cut(Some((&[HEARD], &[HEARD])), false), Some(Cut::default()));
    }
}
