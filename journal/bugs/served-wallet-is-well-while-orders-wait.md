# A served wallet was well while its payments waited for minutes

**Found by** an independent tester (a model).

**How it showed.** `/health` said `ok` while withdrawals had waited 11 minutes, and no shipped alert read a wallet's metrics.

**Cause.** It asked only whether the wallet's log could be read.

**Fix.** It gives 503 while an unpaid order is over a minute old. `thistle_wallet_healthy` follows it, and has an alert.

**Cost.** One payment to a stalled cell would take a shop off its load balancer. So a balancer asks `/health?only=serving`, which answers as before.

**Later.** A paid order whose payee was untold did not count, and a tester saw 200 beside one of 90 s, against the manual. It counts now. So a payee with a full inbox can raise the alert, but cannot close a shop at its balancer.

A payout's rows were thought not to count. Those in a transaction do, and rows for stalled inboxes end their run with an error, and do not wait. Rows that wait for coins were not tried.

**Tests,** in `lab/thistle-lab/tests/shop/stalls.rs`: `a_server_is_not_well_while_a_payment_waits_for_over_a_minute_but_goes_on_serving`, and the two before it.
