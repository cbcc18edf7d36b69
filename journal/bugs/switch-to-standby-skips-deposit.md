# An exchange that switched to its standby never credited a deposit

**Found by** an independent tester (a model) of shops.

**How it showed.** One server had a withdrawal as event 2 and a deposit as event 3, and its standby had them the other way round. The standby took the cursor 2, and never gave the deposit.

**Cause.** A cursor was only a position, and each copy numbers events as it hears of them. `history --after` and the export had the same flaw, and took even a number beyond their end.

**Fix.** One type, `Place`, makes all three cursors. Beside the count it has a digest of the *set* of items behind it, so a copy with the same items in another order takes it, and any other refuses it.
The books keep each event's digest, in format 5. The history is walked. Its cursor is in each JSON row, in a notice, or in the header `thistle-next`, so the CSV is as it was.

| Option | Result |
|---|---|
| A cursor names its books | A copied folder has the same name, and every switch costs a replay. |
| Text, as the library has | Breaks generated clients. |
| 40 bits of count, and 13 of digest | One wrong cursor in 8,192 passes, even in a small shop. |
| **The count's width, the count, and the rest for the digest** | Chosen. Cursors still grow. A million events leave 24 bits, and a billion 14. |

A plain count is still taken, unchecked, since shops have stored those.

**Tests.** `a_cursor_is_refused_where_other_payments_are_behind_it`, `another_order_takes_a_cursor_exactly_if_the_same_items_are_behind_it` and `books_of_the_fourth_format_give_the_cursors_that_new_ones_do`.
Seven assertions that `next` is a count now compare the count inside it.

**Cost.** A row of 16 bytes for each event. An export with `after` reads the whole history once. A client that ignores 409 now stops where it used to skip.
