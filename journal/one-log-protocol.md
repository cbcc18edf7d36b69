# The log's protocol

**Problem.** A wallet's copies must agree on one sequence, although any one cell may be stalled for good, and nodes should need no new code.
The plan was Paxos over whole heads in 2 of 3 slots, with pages behind them. A model had checked its safety, but not time, loss or narrow links.
This is what changed when it ran on simulated nodes. [The manual](../docs/log.md) has the result. All figures are simulated time.

## Decided on paper

| Plan | Built | Why |
|---|---|---|
| The leader knows the whole log, and appends only valid entries | It orders opaque entries, and the fold ignores void ones | A leader then needs no speculative state. To propose nothing twice, a copy remembers at which numbers it proposed each entry. |
| Page `n` names `n − 2^k` | The head holds the roots of a forest, with 8 as its base | A leader needs neither old names on disk nor a fetch to cut a page. A reader that is 8 pages behind gets them in one or two round trips. The price is that every 8th page waits for the names before it. |
| A copy detects a contradiction somehow | Pages and heads have a running digest of entries | Two leaders may cut the same entries into different pages, so names cannot be compared. |
| Turns go by the clock alone | A head says whether its writer is starting, working or resting | In the model a copy starved at 400 ms, and two commands on different machines waited up to a second for each other. Three copies at 600 ms now wait 5 s. |
| A run's first bid exceeds the last term in its folder | It exceeds the last bid, by the tag | Twenty commands a second would drive the term far ahead of all clocks. |
| The third home gets the last head | Two homes get a last head whose count covers all | Every quorum then sees it, so nothing is open after a clean exit. It costs 14 writes for each burst, and not 7. |

An overtaken `Accept` is answered with the leader's own later head. That counts as a vote, since the later head extends it. Otherwise reordering would
leave only the last head of each window to decide.

## Found by tests

| Symptom | Cause | Change | After |
|---|---|---|---|
| A reader on 1 Mbit/s was offered 63 MB for a log of 2 MB, and failed | 16 fetches at once overflowed the queue, and each timeout asked more members | Links hold sizes, and a window counts bytes. Timeouts double. | 5 MB, and 33 to 54 s in 40 seeds. A least window of 16 KiB took 59 s, against 42 s for 64 KiB. |
| A writer on that link never finished 200 KB | Eight pages went at once, and each drew a new salt after 15 s, which wasted its fragments | A window too, which falls to one page on a failure. The patience doubles. | 84 to 119 s. The window alone did not help, since it had grown before the link narrowed. |
| A command beside a stalled quarter took 513 ms, at round trips of 20 | It asked the stalled slot of a page first | Small fetches ask two cells at once | Under 180 ms, with its exit |
| A clock that ran 10 times too fast kept others waiting 28 s | To that copy every holder looked old | A run reads the wall clock once | 2.4 s |
| A copy whose clock was behind took the turn at once | It counted the leap to the true term as time waited | A leap adds no rank | It waits as others do |

## The longest wait for a turn

Three copies each wrote 200 entries a second, at round trips of 250 ms. A turn then takes about 1.5 s: a promise, fetches, a page and a head.
A trace showed the waste. Two copies heard that the holder was done, just before and just after a second's end. The later one had the higher term,
so it beat the one that had waited longer, which then had to bid again.

| Option | Seeds over 5 s | Worst |
|---|---|---|
| A waiting copy peeks, pauses 100 ms, and peeks again | 3 of 16 | Not recorded |
| Its peeks overlap (kept) | 2 of 30 | 5.2 s |
| That, and a turn's first head shows what fits of its backlog | 5 of 60 | 5.3 s |
| That first change, and a winner reads on while it fetches | 6 of 60 | 6.3 s |
| That first change, and the holder names the term in which all are to bid (kept) | 0 of 60 | 4.8 s |

This counts the time in which a copy has nothing decided. An entry at the end of a backlog can wait for two turns: up to 8 s was seen before these changes,
while the client's window for large requests was still growing.

## Figures

These are from simulated nodes, so they count round trips and no CPU time. `cargo test -p thistle-log --test log` checks a bound on each.

| Case | Result |
|---|---|
| An entry at a leader; a reading; a new command's entry | 1 round trip and 14 requests; the same; 2 round trips |
| 3,000 entries of 150 bytes a second, at round trips of 2, 80 and 250 ms | The slowest takes about 20 ms, 0.3 s and 2.2 s, and under one request. |
| The longest wait for a turn, among three busy copies at 250 ms | 2.5 s, or 4.8 s if each writes 200 entries a second |
| That of a sound copy, beside two that lose 40% each way | 3.9 s at 2 ms, and 4.8 s at 250 ms |
| A restore of 600 small pages at 100 ms | 0.7 s |
| A link of 1 Mbit/s that loses 2% | It reads 2 MB in about 45 s, and writes 200 KB in about 100 s, since each byte goes to 21 members |

## What is left

- At 250 ms a copy carries about 500 KB a second. Every 8th page waits for the others, and the client allows 4 MiB of large requests, for 21 copies of each byte.
- At 200 kbit/s an entry of 40 KB takes 260 to 430 s, where the link needs 37. All 21 copies of a piece leave together, and most fragments are dropped.
- Pages are kept for ever, at a toll that rises with a node's unbacked bytes.

## Checks

The storm caught six of ten mutants of safety rules within five seeds, and missed four in 100: a promise or a reading from 4 members,
a holder taken for a voter, and a withdrawal on a promise alone. So each rule has a script. Two million small entries were restored in 2.7 s at 80 ms.
