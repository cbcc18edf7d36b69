# A cancel calls a refused payment paid, if a payout has its name

**Found by** an independent tester (a model) of fixes, on real processes. It repeats, and passes without its trigger.

**How it shows.** `payout --id 1042` has paid. `POST /v1/payments` with the id `1042` is refused for lack of funds. Its cancel says `paid: true`, and `GET` says 422.

**Cause.** `embed/src/pay.rs` counted a payout's paid batches even where the id was ordered as a payment. It came with letting the API cancel a payout by name, whose bug was worse: a payment after a cancel.
The same code guessed from this copy's orders which of the two was meant. So it also said "not paid" of a refused payment's id, while a stalled cell hid a waiting payout of that name.

**Fix.** The guess is deleted, and `Wallet::cancel_by_name` gives one verdict to the command, the API and the library. "Paid" is said only of the payment, and "not paid" only if it holds for both.
A payout that has paid gives 409, and one that may be hidden gives 504.

**Tests.** `a_cancel_does_not_call_a_refused_payment_paid_for_a_payout_of_its_name` in `crates/thistle/tests/commands/interrupted_payouts.rs`, and
`a_cancel_does_not_take_a_hidden_payout_for_the_payment_of_its_name` in `stalled_payouts.rs` beside it. `a_program_cancels_a_payout_by_its_name` required the wrong answer, and now requires the exact error.

**Cost.** While a stalled cell hides a page, the API answers 504 to the cancel of any unpaid id that is not derived, as the command exits 1. `GET` says 422 for it.
