# After a clean restart, a sale at a stall's onset stops all of a shop's events

Fixed in 0.5.0, with [the empty place that stops events](empty-place-stops-events.md), of which it was one more trigger. Its test has such a sale. The rest is the account of 0.4.0.

**Found by** an independent tester (a model) of that bug's fixes, on real processes.

**How it showed.** A shop's only server was stopped cleanly and started again, and wrote no page afterwards. A cell stalled, and the shop made an invoice before the cell was listed. A later invoice was `paid`, but had no event.
With a quarter of the space stalled, 6 of 34 such shops were silent, and none of 33 that were not restarted. The manual had said that a clean restart is harmless at any time.

**Cause.** A start after a clean stop takes no lease, since it can close the places that the last run vacated. Its first write fills those with empty pages, which lease nothing,
and offers its records to the place after them. Nobody has leased that one, so it stays unread if it is in the stalling cell.

**Test.** In `hidden_pages.rs`, `so_does_one_that_has_written_nothing_since_a_clean_restart` is expected to fail. The test before it is the same without the restart, and passes.

**Not tried,** for lack of time to test it. Neither way is plainly safe:

- Every start could write on until it has a lease. That narrows the window, but a restart at a stall's onset would then walk into the same place without any sale, which it does not now.
- The empty pages could lease. But a copy of the folder can close a vacated place without reading it, and would then write records where that page's run takes the place as its own.
