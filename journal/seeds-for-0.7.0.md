# The search and the fuzzing before 0.7.0

**The goal was 20,000 fresh seeds that pass on the release's commit, and it was missed.** 11,808 ran on `c197668d`, and one failed. The machine had no time for more: a seed takes 1.4 s of a busy core, so 20,000 take 8 core-hours.
Later commits changed the wallet, its books, statements and the audit. No seed and no long fuzzing has run on them.

| Build | Seeds | Count | Aged | Safety only | Dropped | Failed |
|---|---|---|---|---|---|---|
| `36e0724f` | `7000000..7032496` | 32,496 | 8,128 | 2,772 | 1,897 | 3 |
| `c197668d` | `73000000..73011808` | 11,808 | 2,952 | 985 | 703 | 1 |

They ran in blocks of 8, one in four with `--aged`. The first range had [run once before](exact-oracle.md), on `64e7d17`, so its numbers were not new.

## Failures

None broke safety, or showed a wrong amount. All are open. A seed replays only on its build.

| Build | Seed | Check | Cause |
|---|---|---|---|
| `36e0724f` | 7009576, `--aged` | `balance` | [An undecided note](bugs/undecided-note-keeps-a-wallet-incomplete.md), which was listed |
| `36e0724f` | 7011422 | `stuck` | New: [a shrunken fleet waits twice](bugs/shrunken-fleet-waits-twice-for-a-crowd.md) |
| `36e0724f` | 7031824 | `stuck` | New: [liars hold the last spare](bugs/liars-hold-the-last-spare.md). The seed passes on `c197668d`, where the bug's test still fails |
| `c197668d` | 73003490 | `balance` | The undecided note |
| `36e0724f` | 5038, which was known and is not counted above | `balance` | The undecided note |

In each of the three with a note, the marker's group lost a disk while nobody read the mark there, and the oracle does not excuse that. Two commits taught it to, and seeds 5038 and 7009576 then passed.
They were taken back, since that eased a failing check while the nodes stayed as they were. Those seeds count as failures.

## Parsers that are new since `42397439`

| Parser | Target | It had one |
|---|---|---|
| Level 2's messages, and batches of roster facts | `messages` | Yes |
| Plans and signed plans | `plans` | Yes |
| Head starts | `records` | Yes |
| Desk keys | `text` | With no example |
| A store's trace in `synced.N` | `disk` | With no example of its new fields |
| The file of `genesis --pay`, dates, searches, `x-counted`, and the names of contacts, plans and batches | `text` | No |
| A log's cursor, and a head with additions | `records` | No |
| The log's records: rows, changes, the fence, the move, approvals and trips | `entries`, which is new | No |
| Amendments, uploads, plans, contacts, sweeps, periods and cursors in the API | `api`, which is new | No |
| News for a following audit, dates and abridged slots, as their askers take them | `replies`, which is new | Only decoded |

A following audit stores no state beside its cache. [`fuzz/README.md`](../fuzz/README.md) names what has no target, that cache among it.

## Fuzzing

libFuzzer ran with debug assertions and no sanitizer, on busy cores. Each cell has the seconds and the inputs. A later run began with the earlier one's corpus.

| Target | `36e0724f` with the new targets | With the fix below | `c197668d` |
|---|---|---|---|
| `api` | 120; 36,136 | 1,320; 436,473 | 120; 22,624 |
| `entries` | 120 on 3 cores; 1,608,818 | 900; 5,292,098 | 120; 492,241 |
| `replies` | 120; 7,500 | 1,320; 184,630 | 120; 2,814 |
| `text` | 120; 66,208 | 420; 195,616 | 90; 19,704 |
| `plans` | 420; 2,930,295 | | 120; 568,353 |
| `records` | 420; 1,274,422 | | 90; 272,045 |
| `messages` | 420; 172,127 | | 90; 22,025 |
| `rows` | 240; 13,034 | | 90; 8,508 |
| `datagram` | 240; 710,581 | | |
| `streams` | 240; 165,008 | | |
| `gateway` | 240; 529,244 | | |
| `disk` | 240; 95,456 | | |

The parsers of the last four did not change in between.

**It found one hang, and no panic.** 15 inputs of `entries` ran out of time, each a payout's `Change`. A few bytes of one can name billions of items, and the fold looked up each. Only a holder of the seed or of a desk key can write that.
A change that names more items than its payout has is now void at once. No honest writer names an item twice, so its changes count as before.
The test is `a_change_that_names_more_items_than_its_payout_has_is_void_with_no_look_at_each`.
