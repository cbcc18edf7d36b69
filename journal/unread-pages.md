# A place in the archive that cannot be read

**Problem.** A writer that found the archive's next place in a [stalled cell](stalled-cells.md) wrote the page after it, and recorded the place as blank. But another
copy may have written there just before the stall, and cleared the notes. The second copy then lacked those payments, invoices and proofs, and said `complete`.
A reader that only looked did the same. It was found as one fresh address given out twice, in a long run with evictions. The first two patches each
guarded one answer. One refused fresh addresses for good, and the other made invoices unknown also when only an inbox was in the cell.

Now every place that anybody goes past without a page goes through one function, into one set. `complete`, `read_archive`, the register and fresh addresses all ask that set.

## Unknown only where it must be

The true rule alone is useless. With 6% of the space stalled, a shop that writes a page for each invoice meets a stalled place within about 16 invoices, and would never be
`complete` again. So the question was which places can be *known* to hide nothing. Only the last two were built; the others fail by argument.

| Evidence | Outcome |
|---|---|
| Ask the cell's 4 survivors | A decided page may be on just 2 of them, and those may be the liars. |
| The wallet has only one copy | It cannot know. A copied folder is identical. |
| The place was empty at the last look | The page can come between that look and the stall. |
| The page before it is younger than the stall | Trusts clocks, and that the cell never reopened meanwhile. |
| Nothing takes effect until it is on two pages | Exact, but doubles every wallet's lasting slots, and adds a round trip to each invoice and sync. |
| **A page closes the listed places that follow it** | Every later writer has read that page, so it holds whatever the cell does. 9 bytes a place. |
| **A server's page leases the next place to its own run** | Others put an empty page there and their records in the next. So the server may close the place if it stalls. 9 bytes a page, and one more page when another copy takes over. |

Closing deals with holes that are known. The lease is for the minute before a hole is listed, in which a busy server is nearly sure to walk into it. It is
kept in memory only, as a stored one would be copied with the folder. Commands take no lease: each would pay for the last one's with a page.

What is left is the wallet whose very next place stalls while no server runs. That happens as often as its inbox stalls, once for each hole, and has the same effect.

Two details were wrong in the first draft. The empty page that answers a lease must not take a lease itself, since the first holder may never read it. And `address --fresh` built
its page before its first request, so it knew no list and closed nothing. It now prepares first, which it had to do anyway.

## Fresh addresses

| Rule, over an unread place | Outcome |
|---|---|
| Refuse | Was built. A cell that never reopens ends fresh addresses for good. |
| Skip one number for each unread place | The hidden page's writer may have skipped too, over a place that this copy has read. Both then take the same number. |
| Burn numbers, one page each, up to a ceiling | Right for one hole, but the argument grew with each case of closed places. |
| **Number the address by its page's place, above all counted ones** | A place has one page, so there is nothing to argue. Address numbers are no longer a range. |

## Invoices

A copy with an unread place cannot know that a reference is new. Refusing would close the shop for good, so it bills, with the status `unknown`. A conflict needs two copies, one reference with
two amounts, and the one page that was written last before the stall. Copies used to keep whichever value they read first, and so disagreed for ever; the earlier place now wins on all.

## What a review found

Each of these was a wrong answer in a test before it was fixed.

| Schedule | Answer | Cause, and fix |
|---|---|---|
| A place is passed over and reopens empty. The page beyond it lifts a guard, and its group is silent for 2 s. | `sync` called 100 complete, of 60. | Silence beyond an empty place counted as no page. Up to the flagged place it now fails the reading, and a stalled place there is unread. |
| The same gap, and a server that is paused from before the stall until after it. | It had "all receipts", without the payment that another copy had collected. | We took an online wallet to see every cell reopen, and so let it stop at the first empty place. So did `read_archive`. Every reading that answers for the whole archive now asks the flags: two more peeks, beside the first. |
| A server is paused while its inbox stalls and reopens. A payer uses the spare. | It had "all receipts", without that payment, until its next routine round. | The same belief. Each look now lists the spares too: one more listing for each address, beside the first. |
| No fault but a slow listing, while another copy syncs. | `balance` called 0 complete, of 30. | It read the archive and the inbox at once, and the note moved between them. The archive now comes second, as in a sync. That adds one step to an offline `balance`. |

A flag in a stalled cell could make every stalled place ahead unread. That would be exact, but with 6% of the space stalled, one wallet in eight would by our estimate lack
a complete balance a third of the time. So that case is still [a limit](../docs/stalled-cells.md#limits).

## Checks

`crates/wallet/tests/wallet/unread_pages.rs` has a scene for each rule, and a random one: three copies, one of them served, collect and give out addresses while a hole opens and heals. Of 106 seeds, 105 passed.
The other found [a hole that was never listed](stalled-cells.md#how-a-wallet-learns-of-it), and passes now.
`lab/thistle-lab/tests/shop/holes.rs` asks the API beside a real hole among 30 node processes.

The first version of the random test had a payer that was open, offline and idle for two minutes. It had ready coins and sent no id, so it asked nobody before it paid, and paid into the
hole. Commands, servers and the embedded handle all have the list by then, so the test's payer is now online. A direct user of the wallet crate can still do this.
