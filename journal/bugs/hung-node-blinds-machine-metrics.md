# One hung node took away a machine's metrics

**Found by** an independent tester (a model) of public machines.

**How it showed.** With three scrapers, every scrape after the third timed out.

**Cause.** Each scrape waited 5 s for that node, and they were served in turn.

**Open.** `scrapes_do_not_each_wait_for_a_node_that_hangs` shows it, and is expected to fail.
