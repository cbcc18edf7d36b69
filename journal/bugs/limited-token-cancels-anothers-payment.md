# A limited token cancelled another token's payment

**Found by** an independent tester (a model) of the fixes.

**How it showed.** It repeated the full token's waiting request, was charged for it, and could then cancel it. No release had the guard that this passed.

**Cause.** A charge stood for ownership.

**Fix.** A limited token gets 403 for an id that waits, unless it is charged for that already.

**Test.** `a_limited_token_stops_no_payout_sweep_or_payment_of_another`.

**Cost.** None.
