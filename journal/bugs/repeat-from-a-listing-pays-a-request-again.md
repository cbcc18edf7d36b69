# A payout that is repeated with the rows of a JSON listing pays a request again

**Fixed** in 0.7.0, by [payouts as objects](../payouts-as-objects.md). The log's item has its request, whatever a later file says, and the fold refuses to send that while the item is unpaid. A dropped item's request is remembered too.

**Test.** `no_copy_sends_a_request_that_an_unpaid_row_has_and_a_plain_row_keeps_it` and `a_request_that_was_dropped_and_sent_comes_back_only_with_leave` in `crates/wallet/tests/wallet/request_rows.rs`.

**Cost.** To send such a request, its row must first be dropped.

## Up to 0.6.0

The code and the tests that follow are gone.

**Found by** an independent tester (a model) of payouts.

**How it showed.** A payout was killed and cancelled, and `send` paid one of its requests. A program repeated the payout under its own id, with the rows of `--dry-run --json`, whose `address` is bare. That paid the request again.

**Cause.** [Only a takeover](api-listing-forgets-requests.md) looked for requests among plain rows.

**Fix.** Any run does so for a row that this copy knows as a request of an open batch, and a cancelled payout's for all its unpaid rows.

**Test.** `a_repeat_pays_no_sent_request_that_it_gives_as_a_plain_row` in `crates/wallet/tests/wallet/requests.rs`.

**Cost.** In a wallet that has booked requests, two hashes and two reads for each row. A cancelled payout's plain row needs `--again` beside an equal single payment.

**What is left.** The log has the same booking for a request and for a plain row. To doubt every booked row would refuse the plain repeat of a killed payout, if its payee was ever sent that amount:
`a_plain_row_that_replaces_none_is_paid_and_repeated_beside_an_equal_payment` forbids that. A fix needs a new record, with a booking's requests.
`nor_with_no_cancel_at_a_copy_that_never_ran_the_first_file` is expected to fail.
