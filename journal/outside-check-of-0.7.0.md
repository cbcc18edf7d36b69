# Release 0.7.0, checked from outside

An independent tester (a model) listed what the brief and the manual promise, recorded real clients while nodes and wallets failed, and checked the record.
It read none of the product's source. It read the API's description, and the audit's tests, to learn how they capture a group. **Nobody has reviewed its checker.**

**No run lost money, paid twice or burnt a key. The last round did not pass:** it showed two wrong answers of statements, an audit that stayed blind after a stall, and four late runs.

## The method

Each run has a network namespace, 9 to 24 nodes and 100 to 260 s of load. All ran on 5 cores of a shared machine, mostly two or three at once, which often filled those cores.
Every command, request and webhook is recorded with its start and end. The truth is what each wallet's words, or its desk key, restore in the end, and those balances must add up to the audit's.

| Load | Runs a round | What it does |
|---|---|---|
| Payments | 3 | The load of 0.6.0's tester: ids raced with repeats, rivals and cancels at several copies, batches, requests, invoices, proofs, daily limits and gateways |
| New features | 8 | Payouts run, held, amended and ended from four copies at once. Three desks, and a signer with no network that is lost and restored. Sweeps, `move-to`, contacts, statements, and impatient `send`s that are never repeated |
| A busy shop | 4 | Up to 130,000 sales in batches of 100 to 500, a few with invoices, at one server or three. The shop also pays. Its extra threads ran, and its balances were dated |

Every run also has `health`, the nodes' `/health` and gauges, and an `audit --follow` that is killed now and then.

Nodes were killed, paused, wiped, given old disks, partitioned (also one way), joined and retired. Groups lost 3 members for up to 100 s. Some runs had 1 or 2 liars, loss, delay, wrong clocks, power cuts, or full and hung disks.
Wallets were killed, paused, cut off, put back from backups, robbed of their stores or books, and restored.

To invent money, two networks ran from one genesis and one set of node keys, and each spent the supply its own way. Then 4 to 10 nodes of one replaced their twins in the other.

The checker has about 200 rules. To show that it can fail, 42 violations were planted in real records, one at a time, and the right rule caught each. The scripts are not in the repository.

## The promises

| Promise | What the record must show |
|---|---|
| A saved spend lasts, through restarts too | Each confirmed payment is in the restored recipient and payer, and its proof passes |
| Value never exceeds the supply, and no honest wallet burns a key | No audit has a fault or a burn, and the wallets hold exactly the supply |
| Nobody guesses without a quorum | No refusal, 404 or `unpaid` denies an earlier payment |
| Replication returns, and orders then finish | All cells are sealed within 4 minutes. No request waits through 12 s within the premise |
| An id pays once, and a cancel or refusal binds every copy | So it is in the truth. A batch pays all or none |
| A complete balance is true, dated or not | It lies between what must and what may have been paid |
| Copies agree, and the words restore | One history, balance, list of payouts and list of contacts |
| Invoices, events, webhooks and daily limits | Every final payment counts, one event completes, events never change, and all are posted and signed |
| A payout pays each row once | A row and its correction never both pay. Dropped and ended rows are never paid |
| A signer pays only what it shows, and nothing twice | Paid rows were shown. A void or cancelled plan pays nothing |
| Sweeps and `move-to` | Each pays once, to its address. Copies together leave the threshold. Exit 0 leaves nothing |
| Contacts | Of two rival adds one wins, and a name pays its present address from any copy |
| A complete statement | It adds up, and has every earlier payment |
| Exit 1 has paid nothing, and `--json` gives a `code` | So it is for each such command |
| `health` and `/health` | Never well while a group lacks 3, and well within the premise |
| Stalled cells are listed | At every node within 70 s, never without a stall, and not in the end |
| `audit --follow` | No false alarm, never sound beside a stall, sound in the end, and invented money named within a minute |

## Results

| Round | Commit | Seeds | Runs with no failure | Commands and requests | Payments | Faults of nodes; of wallets |
|---|---|---|---|---|---|---|
| 1 | `36e0724f` | 7101 to 7115 | 9 of 15 | 74,516 | 238,679 | 173; 1,193 |
| 2 | `c197668d` | 8101 to 8115 | 7 of 15 | 63,479 | 279,084 | 156; 1,070 |

Round 1 counts as clean the runs whose only failures were [the checker's own errors](#errors-of-the-checker), but for the one with wrong clocks. A fault of the wallets' disk counts once for each copy.

In both rounds, 3 of 3 followers named the captured groups' spends, at most 18 s after the last node was replaced. In 4 of those 6 trials the money exceeded the supply.

## Every failure

| Failure | Seen | Since |
|---|---|---|
| [A command's complete statement lacks payments that its closing balance counts](bugs/statement-lacks-what-its-check-learnt.md) | Seeds 7112, 7114, 7115, 8102, 8103, 8107, 8112 and 8114: 7 of 1,113 complete statements in round 2. A script, in 54 of 60 tries | Fixed in `730e2388` |
| [A closed month changes when a desk's plan is submitted later](bugs/trip-enters-a-closed-month.md) | A script, on both commits | Fixed in `c18f5ac0` |
| [`audit --follow` stays incomplete after a stall](bugs/follower-never-retries-a-read.md) | Seed 8106. A script, in 4 of 4 runs, one of which waited 7 minutes | Changed in `b3f720db`, which this tester has not run |
| After a stall, a busy shop's two copies made no invoice | Seed 8109. They answered 503 for up to 84 s after the fleet was whole, while other wallets paid in 2 s. One had been restored during the stall, and the cores were full | **Open and untraced** |
| One of two busy copies waited 13 s for an invoice | Seed 8104, on full cores | Untraced |
| Three wallets' payments waited up to 14 s, just after two wiped nodes had returned | Seed 7110, while the machine's disk was nearly full. Not in seeds 7113, 8110 and 8113 | Untraced |
| Payouts of about 600 rows took over 12 s | Seeds 8102 and 8114, on full cores. The first had scattered amendments, which are known to be slow, and paid steadily for 40 s | Unchanged |
| A payout that had paid and then met a full disk exited 3 with no `code` | Seed 7107, and a script | Fixed in `1b0c7d6f`. The script passes on `c197668d` |
| Idle connections held up an audit's `/health` for 7 s | By hand | Fixed in `657ac7de`, and not tried again |

The two fixes of statements came after round 2's commit. On a debug build of their author's branch, both scripts pass, and so does one more run of the new features (seed 8201, 1,960 operations).

## Errors of the checker

These were corrected during round 1, by their author alone. Round 2 changed no rule.

- It decoded event cursors, which are opaque, and it compared lists of contacts as text.
- It wanted only one of two simultaneous `submit`s to say `repeated: false`. The API promises that only of a later one. Seed 7102 had two, and paid once.
- It expected every payment on today's statement, from wallets whose clocks were up to 40 days off (seed 7108). Those runs now ask for 83 days. Such a clock can make an opening balance negative.
- It gave 12 s to a balance that asks after every coin, where the manual says 24 (seed 7113).
- Its own wallet faults crashed on the disks for power cuts (seed 7107), so seed 8107 has only the disks' faults.

## Not covered

- **Any commit after `c197668d`,** but for the statements above.
- Double spends and their burns, the 5 signatures, and bad parents. An honest client shows none of these, so they are left to the lab's histories.
- Privacy, speed, floods, and more than 24 nodes. A shop took at most about 1,000 sales a second on average.
- Upgrades and level 1, the browser, the page and the Rust library.
- `rescue`, cells that are frozen for good, a desk that lies, and other software with the seed, which is what a dated balance may miss.
- `order=log`, `unless_twin`, the alert rules, and statements as text or CSV.
- Money that a captured group hides from the audit.
