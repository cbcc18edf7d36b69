# An open page showed one payment twice and hid another, after a rebuild

**Found by** an independent tester (a model) of the clients.

**How it showed.** The books were rebuilt while the page was open, and a customer paid meanwhile. In 4 of 6 rebuilds the page never showed that payment.

**Cause.** The page added only the events past the last number that it had. Rebuilt books may number them otherwise.

**Fix.** The status has `run`, which differs at each start of the server, and the page loads its list afresh when that changes. A failed request would be no proof, since a sleeping laptop sees none.

**Test.** `page_outcomes::the_history_follows_books_that_number_their_events_otherwise`.

**Cost.** One more field in `GET /v1/status`. After a restart, older rows must be asked for again.
