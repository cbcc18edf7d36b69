# Events in the log's order, and cursors that skip asides

## The problem

A server tells of a payment before the log has it. So two copies can [give one event two bodies](bugs/one-event-has-two-bodies.md), and a watch-only one can have [an extra event](bugs/watch-only-has-other-events.md),
after which no cursor passed between it and the others. Neither can be helped without waiting.

## A list that waits

`GET /v1/events?order=log` is a second set of books, fed only by the wallet's list of logged terms and sales (`log_order.rs`). They share all code with the first, are made at the first request, and are made anew if they fail.
A copy that is behind answers an empty page to a later cursor, since it will come to have the same events.

**It has only the events of invoices.** The wallet keeps the log's order for nothing else. A new table would lack the past of every store of 0.6.0, so an upgraded copy and a restored one would differ, unless each read its whole log again.
Other events differ between copies only in their place, and a receipt in its date.

**A trap.** A watch-only wallet lists its own terms at once, and again when the log has some, and both rows then read as logged. The reader scans ahead, and takes only a name's last row.

**Not equal** are a watch-only copy that has called an invoice paid on terms of its own which the log later raises, and invoices from before 0.5.0 while their upgrade is under way.

## Cursors

The design was to count only `received` and completing events. Two things were wrong with that. A cursor that ignores `sent` events could skip one. And the cursors before and after an uncounted event would be equal, so a reader would get it for ever, or never.

| Option | Result |
|---|---|
| Keep the position, leave the extra events out of the digest, and search for it | The search has no bound, and each candidate lets more false cursors pass |
| **Count all other events, and add to the digest how many extra ones follow the last** | Chosen (`books/cursors.rs`) |

The list in the log's order counts every event. At first it skipped asides too, and [a reader got some twice](bugs/log-order-repeats-a-matched-event.md).

A list with no such event has the cursors that it had. Cursors of 0.6.0 are still found by the old digests.

**Cost.** Five cursors fit a place where one did, so among a million events a false one passes once in 3 million, not once in 16 million. A cursor just behind four or more extra events in a row still gets 409 at a copy that lacks them.
The books' format is 6, and its upgrade reads each event once.
