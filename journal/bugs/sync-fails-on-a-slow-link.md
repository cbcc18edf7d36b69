# A sync failed on a slow link

**Found by** an independent tester (a model), before 0.5.0 was released.

**How it showed.** At 256 kbit/s, a wallet with 60 new payments credited them all, and then failed every sync with "too few nodes answered".
0.4.0 took 32 s.

**Cause.** The 60 records made one page of 23 KB, whose 21 copies take that link 17 s. A sync gave up after 10 s in which no whole batch ended,
and the next began again. Before that, the listing had filled the link: once a batch of notes was overdue, each member was asked for all of it.

**Options,** in virtual time, with 10 seeds behind each of two queues:

| Change | Syncs that passed |
|---|---|
| Small pages, and each decided entry counts as progress | 1 of 8 (4 seeds) |
| Also: overdue notes are asked for 4 at a time, and a stall may last 30 s on a busy network, where one resend waits 11 s | 3 of 20 |
| Also: a page's slots are written in turn, with 3 s for the second, and heads repeat no entries that wait for a page | 20 of 20, in 38 to 71 s |

So small pages and longer waits were not enough: even 21 copies of 4 KiB overflow the queue if they leave at once.

**A restore fails too,** behind a queue of 100 ms. A page's fragments add up only within one call, but the fetcher backs off and turns to other members.

[A patch](../../experiments/the-settle/slow-links.patch) has all three changes, and asks again at once for a page that a short answer has overtaken. With it 29 of 30 seeds pass for each failure, and 2 of 3 real syncs.
It adds a timer and several rules, and costs a first large batch some round trips on a fast link, which was not measured. So it is not in use.

**Fix.** [Streams and one window](../streams-and-one-window.md), with no change to the log. A page that a burst did not bring goes by a stream, and a sync waits for as long as streams move.
In virtual time the sync takes about 30 s and the restore 5 to 20 s, in 8 runs each.

**Tests.** `one_sync_collects_and_logs_many_payments` and `one_sync_restores_many_payments`.
