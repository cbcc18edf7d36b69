# first-killed-payout-needs-again

**Found by** a developer (a model), while fixing [killed-payout-refused-for-old-history](killed-payout-refused-for-old-history.md). **Open.**

**How it shows.** 0.2.0 paid an address, and the next payout to it is killed. A stalled cell holds a later place of the archive. Run again, the payout is refused until the cell reopens or `--again` is added. Nothing is paid twice.
A month's payout is spared if 0.2.0 paid the month before, and nothing to that address since.

**Cause.** The old payment has no date, and no later one gives it one. It looks just like a takeover by 0.3.0 whose booking is hidden, beside which the killed rows must not be paid.

**Fix.** None yet. The store would have to keep the place of the archive at which it learnt of each payment, which changes its format.

**Test.** `the_first_killed_payout_since_0_2_0_is_finished_beside_an_unread_place` in `crates/wallet-cli/src/payout/tests.rs`, which is expected to fail.
