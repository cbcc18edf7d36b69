# One event has two bodies (fixed, but for a limit)

**Found by** the shops' tests, when events [stopped waiting for an order](../events-without-an-order.md).

**How it showed.** A payment comes before its invoice is made, so its event has `"invoice":null`. Rebuilt books gave the event of that id with the invoice, and its completion with another date.

**Cause.** The books took all terms first, and then the payments in the order in which this store had heard of them. A completion by late terms, and a burn, were dated by the clock of whoever copied them.
The log had the true order and dates all along.

**Fix.** The fold lists terms and sales in the log's order (`trade.rs`), and gives each payment the date of its first record. The books follow that list. A payment that the log lacks is told where this
copy will log it: after all that it has folded. If its terms are lacking, it is logged first, so that no copy can find it after them.

**The limit.** Two servers that each tell of a payment before the log has it cannot agree on its date, nor on the order of two parts. Only one record is first, and the other's event is out.

**Why only waiting can fix it.** Let a server tell of a final payment on reads alone, as a watch-only one must, with any 2 members silent. The payer may not choose the date, so it follows from when the 7 members got the payment,
each early or late. Two servers may hear any 5 each, and must agree, so those 7 times decide the date. A server may miss any one member, so no single time changes it. Changing them one by one then gives a payment that all got early
the date of one that all got late.

For parts, let each server have heard of another one. Each sees the run in which its part is the only one, so each tells of it as the first.

**Checked** by an independent reviewer (a model). It holds as stated, but its premises are choices: no wait, no date of the payer's, and running totals. So this limit is a trade, against these options.

| Option for that | Why not |
|---|---|
| Every event waits for the log, as an invoice's did in 0.4.0 | A fourth round trip for each sale, no events while two homes are stalled, and none at a watch-only server whose seed is offline |
| The payer's date, in the note | A stranger could date a late payment before its invoice expired |
| The members' dates | Two majorities give two medians |
| The log's leader tells at once, and the others wait | A leader does not know that it is deposed |
| No date and no running total | The API requires `unix_ms` and `key`, so a generated client may fail on every event. The page's history and its guard against repeats read the date too |

**Looked at again.** Taking out what can differ was weighed once more, and not built: no field on which a shop credits or delivers differs, so users would only lose. The API said "An event never changes", and now names the fields that are each list's own.

**A second list.** Since 0.7.0 a shop can choose to wait: [`order=log`](../events-in-the-logs-order.md) is equal at every copy. The default list is as it was, by the argument above.

**Tests.** `rebuilt_books_and_a_restore_give_the_events_that_were_given_before` and `two_servers_that_heard_of_parts_at_once_rebuild_the_same_events`, in `lab/thistle-lab/tests/shop/copies.rs`, compare whole events.
`two_servers_that_tell_of_an_unlogged_payment_differ_only_in_its_date` bounds what is left, and `two_servers_that_tell_of_an_unlogged_payment_give_it_one_date` is expected to fail.
