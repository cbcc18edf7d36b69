# Cheap copying

**The problem.** Members get nearly every item from its client, and then list it to each other in full: 8 readers of 7 logs, at 75 bytes an entry.
On a small `phones`, polls and pages were 129 of a payment's 930 messages. On a small `peak`, copying was 108 of 269 KB. A restarted node sifted each page again after every fetch,
and each change of the roster had all its neighbours poll each other ten times a second.

## Method

Counts are from virtual time at 80 ms: `cargo test -p thistle-node --test node copy_costs::account -- --ignored --nocapture`. A payment there is two heads, a spend, a settle and a note.
They include handover. Each cell below is **one run,** as messages and MB. Each row adds to the one above. Joins differ by 1,700 messages between like runs, through their reports.

| | 480 calm payments, 40 nodes | 1,600 busy, 20 nodes | 15 s with no change, 50 nodes | With a retirement | With a join | A restart after 15 s |
|---|---|---|---|---|---|---|
| Before | 7,163; 9.9 | 8,421; 44.2 | 12,764; 16.6 | 25,084; 23.1 | 18,244; 21.0 | 3,512; 10.4 |
| Tags, pace by length, no early polls by stayers | 4,487; 3.1 | 4,603; 16.1 | 1,279; 2.2 | 10,460; 9.0 | 7,478; 11.4 | 3,404; 9.3 |
| Sift and fetch once, words from logs, no settled witness | 4,475; 3.1 | 4,595; 15.8 | 1,278; 2.2 | 10,287; 8.7 | 9,209; 11.7 | 2,285; 7.1 |
| Witnesses are asked only after the items | The same | The same | 1,271; 2.1 | 8,832; 8.4 | 8,895; 8.6 | 1,994; 6.6 |

The changes within a row were not run apart. By kind of message:

| Change | What it removes |
|---|---|
| Tags | Pages of the calm load fall from 9.4 MB to 2.8 |
| A log is quiet up to 40 listed entries a second, and 6 tags count as one | Its polls fall from 1,298 to 24 |
| Only a node that enters a cell polls ahead of a hearing | A retirement's urgent polls fall from 3,630 to 709 |
| Each item is fetched from one neighbour, and without a settled spend's witness | A restart's items fall from 3.2 MB to 2.1 |
| Words from logs, and late questions | `Describe`s fall from 747 to 142 at a restart, and from 883 to 195 at a retirement |

Real nodes, one run each on a crowded machine, so only the counts mean anything. The second build also has other changes.

| For a payment | Before | After |
|---|---|---|
| `phones`, 40 nodes, 6 a second: messages of copying | 129 | 16 |
| `peak`, 30 nodes, 60 a second: messages; KB of copying | 45; 106 | 31; 74 |

In a profile of a virtual restart with its load, sifting without storing fell from 158 samples to 59, and storing from 130 to 106. Verifying is 60 of those.
**No gain in a restarted node's CPU is shown on real nodes.** Its first 5 s took 0.60 s before and 0.66 after, with both runs starved of cores. Nor was the tail timed.

## Tags

| Option | Verdict |
|---|---|
| 8-byte fingerprints, salted for each link | A collision hides half of a conflict, so the salt must be a secret of the pair. The reader then hashes each of its entries once for every link |
| One digest for a stretch of the log | Members log in different orders, and cut at different moments |
| **4-byte tags, and one digest of the page** | Chosen. A tag only finds a candidate, and SHA-256 decides. So one table serves all links, and a collision costs a round trip |

It costs memory: a known entry takes 36 bytes where it took 8, so up to 19 MB at saturation. An idle node keeps up to 12,000 of them.
A member that lacks an entry older than 500 ms needs one more round trip, at a hearing too. On `peak` that was 1 page in 19.

## A stall that this exposed

`a_node_that_compares_a_long_history_stays_out_until_it_has_finished` gives repair 1/200 of its usual budget. Some histories took over 600 s, and others 200.
Witnesses answered late, so marks became cases. Two nodes then sent `Recall`s faster than anyone could answer, and those filled each queue, ahead of the questions that would have ended the cases.

The first guess was that unpaced work ran up the pacer's debt. It does, and now cannot, but the test still failed. The cure was to share the queue's work equally among askers.

## The floor, and what is in the way

- **Messages.** Each link needs one page in 6 s, which is 9 for a calm payment here. That is reached. Most go in a stamp's datagram.
- **Bytes.** Tags and headers need about 2 KB a payment, and the standbys' items 2 to 3. We send 6.5 to 10. The rest is the standbys' entries, which 8 logs each list in full.
  Three lists would do, if a standby read its spare cells by a cursor of their own.
- **Slots** are 26 of the 32 KB of items in a `peak` payment. Standbys and returning nodes copy heads that are soon replaced.
- **A change** still adds 7,400 messages, where it added 12,300. Over half are now asks and reports: an asker gets 4 or 5, even after its round has ended.
- **A restart** reads 2.6 MB of entries for 2.1 MB of items, since every log lists each in full.
