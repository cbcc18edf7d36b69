# killed-payout-refused-for-old-history

**Found by** an independent tester (a model) of the fixes to payouts.

**How it showed.** 0.2.0 had paid two months, and this release a third. The fourth was killed, and a stalled cell held the archive's next place. Run again, it was told that its rows would be paid a second time.

**Cause.** What 0.2.0 paid has no booking, just like a payout whose page is hidden. Since [doubt counts against a run](takeover-beside-unread-place-pays-twice.md), it passed for a later takeover.

**Fix.** No payout is booked to an address that another has yet to pay. So an undated batch is older than a booked one that paid one of its addresses after it, and than all later bookings (`Past::date_by_payments`).
The history's order and the payers' clocks must agree on that. [One case is left](first-killed-payout-needs-again.md).

**Tests.** `a_killed_payout_is_finished_beside_an_unread_place_and_what_0_2_0_paid` and `only_a_shared_address_and_an_undisputed_order_of_payment_date_a_hidden_booking` in `crates/wallet-cli/src/payout/tests.rs`.

**Cost.** One more pass over the booked rows while a place is unread.
