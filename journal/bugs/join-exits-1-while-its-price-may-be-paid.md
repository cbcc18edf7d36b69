# `node join` exited 1 while its price might yet be paid

**Found by** a review (a model) of the known issues.

**How it showed.** Every failure gave exit 1, which for `send` means that nothing was paid.

**Cause.** The join's error hid the wallet's, which the exit code goes by.

**Fix.** A payment whose outcome is unknown gives 3. Other failures give 1, and a repeat still pays nothing twice.

**Test.** `a_join_whose_price_may_yet_be_paid_exits_3`, in `crates/thistle/src/node/join.rs`. It was not tried on real processes.

**Cost.** None.
