# `send all` refused for good beside a cheat's note

**Found by** a reviewer (a model) of the fix for [a contested final payment](complete-balance-lacks-a-contested-final-payment.md). No release had that fix.

**How it showed.** Beside an [undecided note](undecided-note-keeps-a-wallet-incomplete.md), `send all` said to run it again later, which need never help.

**Cause.** It required a complete balance, and excepted only stalled records.

**Fix.** If nothing else is in doubt, it sends what is spendable, and says that this may not be all.

**Test.** `send_all_sends_the_rest_and_says_so`, in `crates/thistle/tests/commands/undecided_notes.rs`.

**Cost.** If the note proves final, its money stays in the wallet.
