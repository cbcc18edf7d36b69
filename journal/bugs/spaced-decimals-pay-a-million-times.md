# spaced-decimals-pay-a-million-times

**Found by** an independent tester (a model) of payouts.

**How it showed.** `12.500 000` was paid as 12,500,000 tokens.

**Cause.** The whole part was split at any mix of separators.

**Fix.** A number has one kind of thousands separator.

**Test.** `two_kinds_of_thousands_separator_make_no_number` in `crates/wallet-cli/src/payout/sheet.rs`.

**Cost.** None.
