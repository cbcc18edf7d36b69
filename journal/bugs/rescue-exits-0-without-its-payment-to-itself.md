# A rescue exited 0 without the payment that it had just made to its own wallet

**Found by** an independent tester (a model), in 17 of 97 rescues that exited 0. Release 0.7.0 has it too.

**How it showed.** 93 of 100 tokens were on their way to the wallet's own address. `rescue` finished that payment, moved 7, and exited 0.

**Cause.** It listed the inboxes once, before it finished anything. Income that came during a rescue was missed in the same way.

**Fix.** It lists them again after its sweeps, and goes round again if that brings a coin. After three more rounds it counts the newest coins as `unfinished`, so steady income cannot hold it.

**Cost.** One more listing of each address.

**Tests.** `a_payment_to_itself_that_the_rescue_finishes_is_moved_or_named` and `income_that_comes_during_a_rescue_is_moved`, in `crates/wallet/tests/wallet/rescues/reports.rs`.
