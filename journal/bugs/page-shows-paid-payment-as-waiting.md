# The page showed a paid payment as waiting

**Found by** an independent tester (a model).

**How it showed.** The server was killed just before it answered a send, and started in an outage. One row said Sent, and another Waiting, with a Cancel button (8 of 8).

**Cause.** The payment was in the history, and its order needed the network to end. The page showed both lists as they came.

**Fix.** While any order is listed, the page also reads the newest events, whatever is searched for. An order that they have as sent gets no row, is not counted, and ends the form's attempt.

**Test.** `page_cancels::an_order_that_the_history_has_as_sent_has_no_second_row` in `lab/thistle-lab/tests/shop`.

**Cost.** One more request in each round, while an order waits.
