# One hung node took away a machine's metrics

**Found by** an independent tester (a model) of public machines.

**How it showed.** With three scrapers, every scrape after the third timed out.

**Cause.** Each scrape waited 5 s for that node, and they were served in turn.

**Fix.** A node has at most one thread asking it, which lasts for as long as it hangs. Meanwhile it shows as down at once. Sharing one page among waiting scrapers would still cost 5 s for each 128 nodes, and block for good once the hung node's socket had a full backlog.

**Test.** `scrapes_do_not_each_wait_for_a_node_that_hangs`.

**Cost.** A scrape asks all nodes at once, and gives them 4 s.
