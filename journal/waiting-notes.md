# Where a note waits that no evidence ends

A stranger can make any number of notes that are neither paid nor provably junk: under a burnt key with a lone mark, with an undecided spend, or in a stalled cell.
Three things are wanted: a wallet of bounded size, no final payment dropped, and a balance that becomes complete.

| Option | Outcome |
|---|---|
| Log them all, as 0.5.0 did | The log grows by 1.2 KB at 21 members for each, for good. |
| Clear them beyond 256 | It [dropped a payment](bugs/note-of-a-final-payment-is-cleared-as-junk.md) that later became final. |
| Clear them after 30 days | A wrong clock hid a payment. |
| Notes that carry vouches | Payers of 0.5.0 send none and must still be heard, so a stranger would send none either. The burnt kind has true vouches anyway. |
| Members promise never to mark a settle that 5 have denied | That is a second round of consensus for each settle. Without one, a promise could strand a payment that became final meanwhile. |
| **Log 256, and leave the rest in their inboxes** | Chosen. No format changes, and the inbox's toll is what bounds them. |

Every sync and look still asks after each, since liars can complete any of them at any moment, unannounced. A look that skipped one would say the same whether or not that had happened.
So no wallet can both look in bounded time and be right, and we let the look take longer.

The cost is that each sync fetches the notes beyond 256 again, and a running wallet holds them in memory. Each 4,096 of them raise the toll for that inbox's payers.
