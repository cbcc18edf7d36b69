# A shop behind a gateway crawls after a rush

**Found by** an independent tester (a model) of shops.

**How it showed.** A server without UDP got 5,000 sales within seconds. Its next invoice got 503 in 4 of 5 runs, and it took 90 to 373 s to report the sales. Nothing was lost.

**Cause.** I counted its bytes by kind. Repeats were not it: they were about 1% of what it sent.

- These sales have no invoice, so each is told only once it is logged. That took 630 bytes at each of 21 members: 67 MB, or 80 s of the connection's 8 Mbit/s.
- Merges began meanwhile. Their questions took a fifth of the link, and their spends later most of it.
- The link served pages before listings, so for 35 s no note was fetched.
- An invoice waited behind every page.

**Fix.** [The link is shared by rank and bytes, and a full gateway gets 15 copies of a page](../marks-at-a-gateway.md). Merges wait while the host is behind, and an invoice passes unlogged income.

**Now.** The tester's script passes, with all sales told after 80 s and 59 MB sent. Two earlier builds took 81 and 86 s, and it takes 86 s through gateways of 0.7.0. With UDP it takes 13 s.
The least for these pages and notes is about 67 s, and the link is full throughout. The invoice still takes 16 s, while the notes are listed.

**Cost.** Two members of each group copy such a page from the others, up to 6 s later.

**Tests.** `a_shop_makes_invoices_in_time_after_a_rush_at_a_gateways_rate` and `awaited_classes_get_equal_bytes_and_upkeep_its_share`. Only the script shows the 15 copies.
