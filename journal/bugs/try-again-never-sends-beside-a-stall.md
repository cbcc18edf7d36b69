# Beside a stalled cell, "Try again" never sent

**Found by** an independent tester (a model) of the fixes to the page and the operator's tools.

**How it showed.** A wallet with stalled records could pay, but could not repeat a lost send. The next poll wiped the reason.

**Cause.** A regression of [an earlier fix](try-again-pays-twice-while-behind.md), which wanted a complete balance.

**Fix.** The reason stays, and the page offers "Send it anyway".

**Test.** `a_wallet_that_is_behind_sends_no_second_try` was extended with the fix.

**Cost.** None.

The tester's script presses only "Try again", so it still fails. Its account had named that offer as a fix.
