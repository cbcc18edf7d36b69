# sync-drops-refused-payout-silently

**Found by** an independent tester (a model) of clients.

**How it showed.** A waiting payout was refused for lack of money. `sync` said nothing, and its rows left `history`.

**Cause.** Only orders with one recipient were watched.

**Fix.** `sync`, `send` and `payout` also note the other orders before they start, and say `NOT PAID` of each that ends unpaid, with its payout's name.

**Test.** `a_sync_tells_of_the_waiting_rows_that_it_could_not_pay` in `crates/thistle/tests/commands/interrupted_payouts.rs`.

**Cost.** None.

**What is left.** A command that is killed between the refusal and the telling leaves it to `payout --status`. The payout itself never exited 0.
