# request-of-a-bare-row-is-sent-and-paid-again

**Found by** an independent tester (a model) of payouts as objects, before they were released.

**How it showed.** A payout of 3,000 bare rows was killed after its first batches. Three payees who had no money yet sent requests for their amounts, and `send` paid them. The repeat of the payout exited 0 and paid them again, whichever copy had sent. Release 0.6.0 paid each once.

**Cause.** Only an item that had a request reserved it. In 0.6.0 the send waited for the stored batch or stopped it, whatever its row looked like. The guard's rule 4 sees single payments only while a payout is held.

**Fix.** The fold also refuses a payment under a request's own id while an unpaid item of an open payout has its terms. That is what `send` says anyway once the row is paid. A held payout reserves nothing by its bare rows, since rule 4 looks as it opens.

Reserving every equal payment lost: a plain `send` beside a bare row is no request, and 0.6.0 pays both too.

**Test.** `no_copy_sends_a_request_that_a_plain_row_of_an_unfinished_payout_would_pay` in `crates/wallet/tests/wallet/request_rows.rs`.

**Cost.** Paying a request reads the list of payouts, and the payee's items in the open ones. An unrelated request with a row's very terms needs an id of its own.
