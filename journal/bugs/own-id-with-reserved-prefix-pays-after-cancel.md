# own-id-with-reserved-prefix-pays-after-cancel

**Found by** an independent tester (a model) of orders.

**How it showed.** `send --id payout-1042` was cancelled, and its repeat paid.

**Cause.** A cancel told derived ids, which it leaves open, by their prefix alone.

**Fix.** It goes by their whole form. An id that a user makes in exactly such a form, as `request-` and 32 hex digits, still cannot be told from a derived one; `docs/holders.md` names the forms.

**Test.** `a_cancel_closes_an_id_that_only_begins_like_a_derived_one` in `crates/wallet/tests/wallet/cancels.rs`.

**Cost.** None.
