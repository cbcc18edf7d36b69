# Long inboxes

**The problem.** Copying gets its speed from 32 parts of a cell, each with one question under way. Parts divide positions, and an inbox has one.
So it moved [a chunk each round trip](bugs/one-long-inbox-slows-a-repair.md), and was then compared at 512 entries each. A million notes would have taken 50 minutes at 80 ms.

**The roofline.** They are 1.2 GB. The schedule allows 16 MB/s, so 75 s.

## Stripes

Ids are hashes, so the width of one chunk tells how long the inbox is. A chunk that lies within one inbox cuts up to 8 stripes of about 16 chunks off the front of what is left. A page of a comparison
does the same, with stripes of 4 pages. Both questions already name the key to start from, so nodes of 0.7.0 answer them. Only this was built.

| Option | Verdict |
|---|---|
| Ask for the next chunks ahead | A chunk starts where the last ended, which only its answer says |
| A question for the keys at which chunks end | A new message, so a new level. The source would read everything twice |
| Compare ahead, by the asker's own keys | Each page that differs puts the next ones out of step |
| Halve the inbox again and again | New rows would spread over all of it, so each merge would rewrite all of it. A crash would leave a hundred gaps |
| **Stripes off the front** | Chosen. A question has no end key, so the last chunk of a stripe reaches into the next |

A chunk's ends are agreed by 3 members, so a liar cannot move those cuts. It can move those of its own comparison, which has at most about 1,000 stripes. They always make up the whole range,
and a part counts as compared only when all have ended. Notes whose ids were ground to lie close waste 8 chunks for each two of their own.

Real nodes, 7 of them on 4 shared cores, with stores in memory. One run each. The million were put in by `crates/node/examples/fill_inbox.rs`, and the times run from a start on an empty disk until the node serves.

| Notes in one inbox | Round trip | Before, by the tester | After |
|---|---|---|---|
| 60,000 | 200 ms | 510 s | 29 s |
| 60,000, at 200 addresses | 200 ms | 34 s | 22 s |
| 1,000,000 | 80 ms | Not run | 122 s: 77 for the chunks, and 40 to compare with six members |
| The same, with [one listing and deep pipelines](cheaper-catch-up.md#comparisons) | 80 ms | | **102 s:** 19 to compare |
| 100,000, from six nodes of 0.7.0 | 80 ms | | 21 s |
| 10,000, by a node of 0.7.0 from six new ones | 80 ms | | 48 s |

The first copier of the million took 72 s of CPU and 44 MiB. The store's threads had most of that, and a fifth of all was the parity of its files.

## Leavers

A leaver cannot tell an honest successor from a liar that feigns a slow copy.

| Option | Verdict |
|---|---|
| Wait longer, by the size of the store | Some link is always slower, and a liar gains that time |
| Wait while the successor asks for chunks | A liar asks once a minute, for weeks. An honest one may be busy with another cell |
| **Wait while over `f` of the new group are copying, silent or about to go** | Chosen. One of those is honest, so the wait ends. It needs no new message |

Of two leavers, the one at the higher position counts the other, so they cannot take the last place together. A successor that cannot get a copy, since a cell near it is stalled,
says after 60 s that it is ready. One of 0.7.0 does not, so three of those beside a stall hold a leaver until the stall ends or they are upgraded.

## What is left

- After 60 s up to two members of a group may be copying. If a third then fails, or has lied that it is ready, the cell waits for the first copy to end.
- Addresses that were ground to share their first bits lie in one part too, and are not divided. Only an attacker makes those. Cuts between positions would have to follow the gaps of a cell.
- `status` does not say that a leaver waits for a copy.
