# Two busy copies of a shop make no invoice

**Open.** **Found by** an independent tester (a model) of the limits.

**How it shows.** Two served copies took 1,000 sales a second on full cores, and were paused for 30 s. From 20 s after that, 33 and 50 of 50 invoices got 503. One copy alone failed none.

**Cause.** An invoice queues behind all unlogged sales. Each copy logs every sale, as `has_logged` is asked only when a batch is queued. A contested turn is too short for a backlog's pages, and drops them when it is lost:
one copy threw away nearly four entries for each that it logged.

**Left to try.** In a trial no invoice failed with three changes together: ask `has_logged` again at the proposal, let attachments pass chores, and begin no merge while the log is behind.
Only the log's tests were run on that, and what it does to `order=log` is unchecked. The first change alone was not enough. Longer turns broke a test of the log.

**Test.** `two_busy_copies_make_invoices_in_time_as_one_does`, in `crates/wallet/tests/wallet/rushes.rs`, is expected to fail. It shows one long wait after a burst. The lasting failure needs real load.
