# The layout, the size and the quick tests

## The problem

A model's review of 0.4.0 (`62234e8e`) found `membership`'s protocols side by side in one folder, names that needed a glossary, rules about marks
inside copying, 9 checks on 868 constants, and a test command that took a quarter of an hour. It also set a goal: with all of 0.5.0's
features, no more than the 78,104 lines that `crates/*/src` then had.

## The size: missed

| Lines under `crates/*/src` | 0.4.0 | Before this tidying | After all of it, with other fixes |
|---|---|---|---|
| With tests | 78,104 | 101,953 | 102,145 |
| Without test modules | 70,636 | 92,363 | 92,554 |

The tidying cut nothing on balance: it added about 135 lines of module heads, imports and checks. The growth without tests is 21,918 lines.
This sorts the files that `git diff -M40% --name-status 62234e8e` calls new, so a feature's edits to older files are in the last row.

| What | Lines |
|---|---|
| The wallet's log | 3,484 |
| Importing wallets of earlier releases | 3,140 |
| Gateways | 2,335 |
| Seats, and many nodes on a machine | 1,950 |
| Streams and the client's window | 1,252 |
| Allowances, monitoring, exports and payouts in the API and library | 1,202 |
| The payer's settle | 1,043 |
| The wallet in a browser | 933 |
| Levels | 867 |
| Providers and lost machines | 445 |
| Other new files: fixes, rewrites and splits | 8,793 |
| Deleted files | -7,114 |
| Growth of the files that stayed | 3,588 |

The wrong guess was that so much growth must have left much that is dead or written twice.

| Search | Result |
|---|---|
| Mark every public function and constant `#[deprecated]` in a copy, and see which draw no warning from `cargo check --workspace --all-targets` | Ten. Four were dead, and are deleted. Four are a library's interface, one is for other systems, and one is used inside a macro |
| The same, for those that only tests or the lab call | About 70, mostly short accessors and the embedding library. `plant` moved to the lab. `Commons`, `hold_notes` and `set_client` stay: they reach private state, and the lab's large runs need them |
| Runs of six equal lines | Eight pairs, none longer than 25 lines. They were left |
| Code that only talks to old programs | Two arms in the control socket, for a new program beside a node that still runs an old one. Every upgrade passes through that, so they stay. `briefing` and `unbooked` act on old data, which must still open |

To meet the goal, features or the upgrade from earlier releases would have to go. Moving tests out of `src` would take 9,600 lines off the count, and nothing off the product.

## Folders and names

`membership` has a folder each for `voting`, `spreading`, `adopting`, `fetching`, `liveness`, `addresses`, `own_seat` and `levels`, around the `roster`.
About 20 of its files still form a circle through `Context` and `Message`. `node` has none through `Shared`.

| Was | Is |
|---|---|
| `inquest` | `open_case` |
| `Parting`, twice | `LeaverAccount` in `marks`, and `Showing` in `spends` |
| `Errand`, in the node | `FollowedDraw` |
| `hauled_cells` | `cells_in_chunk_copy` |
| `Lane`, four times | Still a client's kind of request. The others are `PageCopy`, `Download` and `Bucket` |
| `lookout`, `solitude`, `chronicle`, `seeking`, `inquiry`, `spread` | `quick_eviction`, `isolation`, `history`, `forgotten`, `rumours`, `tree` |

Copying still drives the rules in `marks`, but the counting of words and denials has moved there too. The wallet, the node and the server each have
a `migrate` module, and handover has `stored`. A row whose old form is a prefix of the new one is still read by its one decoder.

There are 33 new checks between constants. None failed.

## The quick tests

`cargo test --workspace` took 823 s after its build, on 32 cores. Cargo runs one test program at a time, and each lasts as long as its slowest test.
Eleven programs took 601 s, and `commands` alone 236.

| Option | Verdict |
|---|---|
| `#[ignore]` on each long test | Some 400 edits, and it already marks measurements and a writer of fixtures, which CI must not run |
| A feature, or `test = false` alone | `--all-targets` would then neither check nor lint those programs, and they would rot between CI runs |
| Another test runner | One more thing to install before the README's second command |
| **`test = false` with `bench = true`** | No test changes. `--all-targets` builds and runs all, and `--test NAME` one |

The cost is that `cargo test -p thistle-join` silently leaves out that crate's long program. The tests of the demo and the devnet became a program of their own,
so that the quick run still pays on real nodes. By the programs' times above it takes about 230 s; that sum was not timed as one run.

On two shared cores its 1,506 tests passed in 14.4 minutes. One crate's documentation step failed there, because its source was edited during the run.

CI asks Cargo for the list of test programs, so a new one cannot be forgotten. Those that use virtual time took about 260 s in turn, and now run beside the release builds.
