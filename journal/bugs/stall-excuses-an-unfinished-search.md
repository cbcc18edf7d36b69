# In a stall, "all" went ahead after a search that had not ended

**Found by** a developer, by reading.

**How it showed.** With one inbox stalled and a payment that had no answer, `send all`, `pay_all` and `move_to` took the balance for all that could be found.

**Cause.** Any balance with `has_stalled_records` passed, whatever else the look had missed.

**Fix.** `Wallet::is_all_in_reach` also wants a whole search with every note answered. An online look ends as soon as a stall is in its way, so `pay_all` then searches itself.

**Cost.** In such a stall `pay_all` may take a sync longer.

**Test.** `a_stalled_inbox_does_not_excuse_a_payment_that_had_no_answer`, in `crates/wallet/tests/wallet/completeness.rs`.
