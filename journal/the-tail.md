# The slowest payments

**Problem.** At peak load with churn and faulty nodes, p99 was 590 to 1,110 ms against a goal of 650, and p99.9 was
1,370 to 2,090 against 1,500. Runs with little churn met both goals, so the suspect was cells changing hands.

## Measuring it

A real run says only that a payment was slow. [`experiments/waits`](../experiments/waits) plays the same trace on the
virtual network, where work is free and time is exact. It notes when each address lacks 5 sealed honest members, and can
print every message around that moment.

With 50 nodes at 250 payments a second, the peak trace gave p99 712 and 725 ms. The median pause was 450 to 550 ms and the
longest 1,490, where the manual said "about one round trip". That was true of a quiet cell with sound members.

## What the pause was made of

Each row adds to the one above. The trace is 20 s at 80 ms, with 5 joins, 5 retirements, and 2 of 7 faulty wherever they
fit. Ranges are over four seeds. Any change moves the joiners' positions, so neighbouring rows differ by chance too.

| Change | Median pause | Longest | p99 | p99.9 |
|---|---|---|---|---|
| None | 420–550 | 1,400 | 1,055–1,362 | 1,248–1,930 |
| A first report stays good; urgent pages wait for no witness; leavers give notice; writers are told early | 170–270 | 760 | 574–763 | 878–973 |
| A short urgent page fetches for itself; a saved spend hides its slot's entry | 170–250 | 630 | 631–686 | 797–961 |
| Newcomers and fast logs are followed closely | 170–200 | 630 | 535–549 | 628–790 |
| The three resend timers below, on links that now keep their order | 170–250 | 710 | 562–720 | 722–1,022 |
| One empty page does not make a log quiet; a release waits 0.7 s | 170–210 | 460 | 548–581 | 692–761 |

The peak trace then gave p99 453 and 454 ms, and p99.9 549 and 582.

- **Patience added up.** A page with a saved mark that few held yet waited 300 ms for dead witnesses. The other pages
  waited for that one, found the mark still lacking, and each took its own turn. At a hearing every witness's page is being
  read anyway, and brings its word.
- **Success started the work again.** A neighbour that sealed sent a new report with a later cursor, which replaced the
  one that the asker had nearly copied. Keeping the first is safe, since the network could have lost the second.
- **Nobody copied ahead of a retirement.** Standbys were warned only of silence. With 2 faulty members the group needs
  its newcomer, so the pause was as long as the cell.
- **The pause itself made logs look quiet.** An empty page put the next poll 6 s away, and a second change then found
  900 entries to read.
- **Liars hurried a release.** Four stayers and a liar released a displaced member, whose report the honest newcomer was
  still copying. With only liars as faults, the longest pause was 370 to 720 ms without the 0.7 s wait, and 220 to 380 with it.

## What came after the pause

Three waits were for a timer. Each showed in one payment's messages.

| Case | Cost | Now |
|---|---|---|
| Four members confirm in the old group, and two name the new one: too few for either | 1,070 ms | One member's word has the others asked again |
| A member saved the spend in the old group, and the others need its vote in the new | 200 ms | It votes when the write returns |
| A parent check reaches a newcomer before its own fact does | 400 ms | It is asked again at once |

A recipient that came online also listed its inbox twice before it took a note. It now takes from the first member that
lists one. On real nodes, p99 with cold recipients fell from 702–719 to 623–635 ms.

## On real nodes

`trace peak --seconds 60` on 200 nodes at 80 ms, on a quiet 32-core machine, alternately, with three new seeds.
The later commit holds other changes too.

| | p50 | p99 | p99.9 | p99 after faults | p99 when calm |
|---|---|---|---|---|---|
| 0.1.0 | 419–442 | 593–1,058 | 1,373–1,993 | 704–1,172 | 504–596 |
| `c77dc71` | 418–429 | 524–556 | 737–761 | 529–560 | 521–580 |

Around commit `19cef88` alone, with 40 s traces, p99 went from 628–697 to 531–582 and p99.9 from 1,077–1,517 to 669–741.

## Wrong guesses

- **That the median hid lookups, unprepared slots or waits for change.** On the virtual network it is 377 ms, which is the
  4.5 round trips with their jitter. The other 45 ms on real nodes are processor and disk.
- **That busy payers and shops queue behind one slow coin.** Their percentiles were about everyone's.
- **That restarts pause cells.** No pause began at one.
- **That sharing fetches between pages is always a saving.** One page's source may have replaced a slot since it listed
  it, and then the pages took turns at the same two items, a round trip each.

## Not built

These were judged on paper.

| Idea | Gain | Why not |
|---|---|---|
| Urgent pages carry their items | 1 round trip | Every neighbour would send a busy shop's last second of notes to every member at once |
| The subject of a fact counts the vouches too | Half a round trip, for joins | A second way into the roster, for 40 ms |
| A cell whose group stays the same does not unseal | Most of the paused addresses | Unsafe: see [handover.md](handover.md) |

A node's count of drops covers all its cells, so a release in one zone still voids its report in another. That costs two
more round trips when two changes come within a second of each other.

## The slowest percent without votes

With payments at three round trips, p99 was four even in a calm fleet: 323 ms in Sparse. In the everyday traffic 2% of the recipients are offline, and one that came online
listed its inbox, took the note, and only then settled. Now the listing that starts a watch brings the first 4 notes. That replaced two ways of fetching ahead of the listing.
In virtual time the note comes after one round trip, not two. The price is bytes: notes that are settled but not yet cleared come from five members and not from one.
Having only three members send them would save bytes, but the others' ids would then often arrive first and start a listing.

## One lost message

With two faulty members in a group, every message of the other five is needed: about 90 for a payment. At 0.5% loss a sixth of the payments lose one that matters, so p99 is
two losses, or one with a bad timer. `calls peak-loss` and `calls peak-spread`, with seeds 0 to 2, in virtual time:

| When a quorum lacks one answer, the silent are asked again | p99 with loss, ms | Messages with unequal delays and no loss |
|---|---|---|
| At the usual timeout | 536–646 | 227–228 |
| 20 ms later, but not before that member's mean | 411–565 | 228–231 |
| 20 ms later | 388–443 | 234–240 |
| 20 ms later, or a third of the time so far | 390–459 | 231–233 |
| **30 ms later, or a third of the time so far** | **388–391** | **227–230** |

We expected the second row to be best, since it knows who is far away. But the messages of the slowest payments showed that the estimates were themselves the tail. A first sample gives a timeout of
three round trips, a timeout doubles it, and a write that waited for another's loss counts as a sample. The chosen rule uses no estimate. A client's early copy is no timeout and no sign of strain.

`fast_members_do_not_run_ahead_of_the_fifth` caught a fault in it: under a backlog the fifth member is always late, and copies doubled its load. So none goes to a group with over 16 requests under way.
A node had the same fault, which only `calls backlog` showed: 1,330 spends a second for 1,607. It now asks early only while it reads at most 32 parents, and makes 1,610.

A single loss still costs about 110 ms. Only sending everything twice would spare that. If all three relays of a tip fail, no vouch comes at all, and the usual timeout applies.
