# A large payout never started on a slow link

**Fixed** in 0.7.0, by [payouts as objects](../payouts-as-objects.md).

**Found by** an independent tester (a model) of release 0.6.0.

**How it showed.** Behind 2 Mbit/s, each run of 40,000 rows gave up after a minute, and blamed the nodes. A server got through, but a single payment waited 66 s or more behind it.

**Cause.** The booking was one entry, and had 60 s whatever its progress. Its pieces got new salts, so a repeat began from nothing.

**Fix.** Rows go in records of 16 KiB, which a repeat skips. Patience counts from the last record or note that got through. Both are paced.

**Tests.** `an_upload_outlasts_its_patience_goes_on_after_a_kill_and_names_known_addresses_by_number` and
`a_large_payout_is_paid_behind_a_slow_link_and_a_single_payment_waits_little_beside_it` in `crates/wallet/tests/wallet/amendments.rs`.

**Cost.** The log has whole rows before the first is paid: 80 bytes for a new address, where a booking took 28. A run begins with one batch, where it began with 16.
