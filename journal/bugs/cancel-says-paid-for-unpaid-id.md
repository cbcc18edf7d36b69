# A cancel calls a refused payment paid, if a payout has its name

This is open. No fix has been tried, and it has no test yet.

**Found by** an independent tester (a model) of fixes, on real processes. It repeats, and passes without its trigger.

**How it shows.** `payout --id 1042` has paid. `POST /v1/payments` with the id `1042` is refused for lack of funds. Its cancel says `paid: true`, and `GET` says 422.

**Cause.** `embed/src/pay.rs` counts a payout's paid batches even where the id was ordered as a payment. It came with letting the API cancel a payout by name, whose bug was worse: a payment after a cancel.
