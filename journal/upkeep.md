# Upkeep in a sparse fleet

**Problem.** At the full size's load a node takes part in about two exchanges a second, so what it does by the clock is over a third of
a payment's cost: stamps, polls of logs, their fsyncs, and first meetings. Two bounds may not grow. Each write is stamped at
one more juror every 250 ms, and a quiet log is read every 6 s. Stamping every 5 s had saved 14 to 17%, and was ruled out for that reason.

**Method.** `trace calm --rate 10 --seconds 25` on 140 nodes at 80 ms. Two fleets ran side by side from one binary, with
[one change switched off](../experiments/upkeep) in one of them, and on three seeds. The 32-core VM had a load of 100 to 200, so a payment
cost 34 to 56 ms, and only the ratios mean anything. 1,000 nodes were not run.

## What each change gains

| Change | Node CPU, % | For a payment |
|---|---|---|
| Quiet logs are fed | −3, −4, −7 | 31 to 47 datagrams fewer |
| Stamps and cursors are saved with other fsyncs | −9, +1, −1 | 40.5 → 37.0–37.4 fsyncs |
| A stamp goes up to 125 ms early if the node is awake | −8, −10, −7 | 34 to 41 turns fewer, and about 5 stamps more. Both sides had the second socket below |
| Keys are agreed ahead | −4, −3, −5 | 21–23 → 0 agreements |
| **All four** | **−15, −15, −11** | 360–384 → 343–358 messages; 356–384 → 321–338 datagrams; 380–410 → 316–339 turns |
| The same with no injected delay | −14, −14, −17 | |

`idle --seconds 40` among 40,000, in three pairs: 0.107–0.120 → 0.100–0.104% of a core, 1.30 → 0.97–1.01 KB/s received, and 21.5 MiB on both sides.

Agreeing ahead mostly *moves* work: 1,000 nodes would pay the same 20 ms each in their first payments. It removes work only where the roster is larger than
the cache of 16,384 links. At 40,000, 59% of meetings would miss for ever (computed), and the table that ends that takes 4.3 MB. So a node
of a large fleet builds it only once it has work. Keeping the keys on disk would save 0.75 s for each restart, and add a file of secrets. It was not built.

## The floor

For a payment in these runs, where one message a second from each node counts as 14:

| | Floor | Now | Before |
|---|---|---|---|
| Stamps | 53: 3.8 a second | 60 | 55 |
| Pages and polls, on about 12 links | 31, of which 18 go with a stamp | 40 | 70 |
| Comparisons of rosters | 3 | 3 | 3 |
| **Datagrams** | **69** | **about 84** | **about 124** |
| fsyncs | 0 | about 0.3 | 3.6 |

So upkeep ends at 1.2 times its floor in datagrams, which is 2.1 ms at 30 µs each. The excess is early stamps, pages that go early to catch a stamp, and the
polls that renew a feed or follow a burst. A payment's own messages are 242, so **260 in all is out of reach** while both bounds hold.
The 31 "listings" that we first counted as upkeep are wallets' `List` requests and their replies.

**Why stamps cannot be fewer.** A restart waits for 4 of 7 jurors, and 2 may lie, so 6 must hold the stamp. They hear of it only from the node. We
expected to put stamps on datagrams that go anyway, but without votes a payment sends nothing between neighbours. So it is the pages that ride on stamps.

| On paper | Why not |
|---|---|
| All 6 at once, 1.5 s after the first write: 3 a second | With honest jurors the unseen rollback would grow from 0.25 to 1.5 s |
| Jurors pass stamps on | Three sends to reach an honest one, and five more from there, are slower than six |
| Neighbours' copies of the write stand in for stamps | The 4 that answer can be the 2 liars and the 2 that missed it |
| No stamp for notes | A log that went back would hide new entries behind its readers' cursors |

## Feeds

A feed is a question that stands, so a fed page is an ordinary answer and the reader's rules are unchanged. There were two traps.

- **A repeated question has two answers with one id.** If the reader takes the first and the feed goes on from the second, entries are skipped. So the
  next id is a hash of the id and the page's end. `a_question_that_is_answered_twice_leaves_no_gap` fails without the end.
- **A node learns that its link is full from late answers,** and a fed page cannot be late. So a node with writes piling up polls as before.

The reader asks 5.8 s after its last page. If a page is lost, and a round trip is over 200 ms, that is later than a poll by the excess. A lost poll used to cost 1.2 s.

## Early stamps

[A model](../experiments/upkeep/stamp_schedules.py) of a node with 4 other turns a second, under the same deadlines:

| Early by; stamps for each timer | Stamps a second | Timers |
|---|---|---|
| 0; 1 | 3.77 | 3.71 |
| **125 ms; 1** | 3.91 | 1.69 |
| 249 ms; 1 | 4.39 | 0.87 |
| 0; 2 | 4.45 | 2.22 |

Each stamp also wakes a juror, so it costs more than a timer.

## Losers

- **Stamps that wake nobody.** A `SO_REUSEPORT` filter put them in a second socket on the same port, which each turn emptied. We expected the largest gain
  of all. Turns fell by 5 to 8%, and by 13 to 14% with no delay. But CPU changed by +1, 0 and +3%, and by −11, +8 and +2%. The likely causes are a system call more
  in every turn, and fewer turns for early stamps to ride on. It may win where cores are idle and waking one is dear, which this machine could not show.
- **A page that is due takes the others along,** so that they share a turn. Each page that missed its stamp then sent all early: 3.03 answers a node a
  second on 70 lightly loaded nodes, against 2.66 with fixed moments (one run each).

## Left

- In a profile, choosing cells at each tick is 1.2% of a node, and the daemon's look at its status 1.0%. Three timers of 3, 5 and 5.4 s are not aligned, and cost at most 10 turns a payment.
- Knocks were under one message a payment, and word of stalled cells none.
- A client's first datagram costs one Diffie-Hellman. Only a client key that outlasts its process would spare that, and it would link a wallet's runs.
