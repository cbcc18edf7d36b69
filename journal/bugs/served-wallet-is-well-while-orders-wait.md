# A served wallet was well while its payments waited for minutes

**Found by** an independent tester (a model).

**How it showed.** `/health` said `ok` while withdrawals had waited 11 minutes, and no shipped alert read a wallet's metrics.

**Cause.** It asked only whether the wallet's log could be read.

**Fix.** It gives 503 while an unpaid order is over a minute old. `thistle_wallet_healthy` follows it, and has an alert.

**Cost.** One payment to a stalled cell would take a shop off its load balancer. So a balancer asks `/health?only=serving`, which answers as before.

**What is left.** A payout's rows are no orders, and do not count. Nor does a paid order whose payee is untold: a later tester saw 200 beside one of 90 s, against the manual.
To count those would let any payee with a full inbox make a shop unwell. Neither has a test.

**Test.** `a_server_is_not_well_while_a_payment_waits_for_over_a_minute_but_goes_on_serving`.
