# A busy copy waited over 5 s for its turn

**Found by** `none_of_three_copies_with_streams_of_pages_waits_5_s`, once [wider stamps](restart-beside-a-stall-shuts-a-working-cell.md) had shifted its random numbers.

**How it showed.** Three copies wrote 200 entries a second each, at a round trip of 250 ms. In 9 of 60 worlds one waited over 5 s, and in the worst 9.2 s.

**Cause.** Open entries cannot be folded, so every look at the head fetched their pages again. A winner first sat out such a look, and then fetched them all once more.
That made turns up to 4 round trips longer. One that outlasted its 3 starting terms could be cut short.

**Fix.** A run keeps the last 32 to 64 pages that it has fetched. A page's name is a hash of its contents, so none can be stale. In the same 60 worlds the longest wait is 4.1 s, and the median fell from 4.4 to 3.2 s.

**Test.** `a_copy_that_follows_the_log_fetches_an_open_page_once`, in `crates/log/tests/log/turns.rs`.

**Cost.** Up to 2 MiB of memory for each running copy.
