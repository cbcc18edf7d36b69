# send-wakes-a-row-that-0.5.0-left

**Found by** a reviewer (a model), by reading. It then showed with the programs of both releases. An independent tester (a model) of payouts reported it as row-left-by-0.5.0-repeats-a-send.

**How it showed.** A payout of 0.5.0 was killed with a request's row waiting. After the upgrade, `send REQUEST --id urgent` paid the request, and woke the row, which paid it again.

**Cause.** A run notes which batches have requests, and a send stops those. Release 0.5.0 noted none. Its rows were compared only with what another copy paid under a request's own id.

**Fix.** A waiting batch with no remark is one of 0.5.0. Any payment with the terms of one of its rows stops it, at this copy or another.

**Test.** `a_send_stops_a_waiting_row_that_0_5_0_may_have_read_as_its_request` in `crates/wallet/tests/wallet/requests.rs`.

**Cost.** Such a batch also stops if the row was a plain address. Running its payout again pays it.
