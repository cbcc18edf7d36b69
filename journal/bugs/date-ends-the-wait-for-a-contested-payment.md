# A jump of the date, or 256 other notes, ended the doubt about a final payment

**Found by** a reviewer (a model) of the fix for [a contested final payment](complete-balance-lacks-a-contested-final-payment.md). No release had that fix.

**How it showed.** A shop was rightly incomplete beside a final payment under a burn, whose group had three faults. With a date that was a day ahead, it at once showed a complete balance without the payment. So did a shop with 256 waiting notes.

**Cause.** The doubt lasted 5 minutes by the date, which was stored with the note. A note that the store had no room for got no wait at all, and no argument covered that.

**Fix.** The wait, its stored date and the exception are deleted. Only a majority's word ends the doubt.

**Tests.** `nor_after_a_jump_of_the_date` and `nor_for_a_note_beyond_those_that_a_wallet_keeps`, in `crates/wallet/tests/wallet/verdicts.rs`.

**Cost.** A cheat can [keep a wallet incomplete](undecided-note-keeps-a-wallet-incomplete.md).
