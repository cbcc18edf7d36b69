# A listing was no payout file if a memo began like a formula

**Found by** the authors, who listed it as a limit of 0.7.0.

**How it showed.** The results put an apostrophe before a memo such as `-5`, and a reader trims spaces. So the listing was refused, or differed from its payout.

**Fix.** Such a row's address cell is a request with just that memo, which the reader already prefers to the memo's cell.

**What is left.** A row whose request has an amount, and whose odd memo is the payer's own, is still refused from a listing.

**Test.** `a_listing_is_the_payouts_file_whatever_its_memos` in `crates/thistle/tests/commands/payout_stories.rs`.
