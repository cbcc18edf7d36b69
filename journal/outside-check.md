# The promises, checked from outside

A tester (a model) that wrote none of the product listed what the first specification and [the manual](../docs/promises.md) promise, recorded real clients while real nodes failed, and checked the record.
**The tester is a model. It wrote the checker, and no person has reviewed that.** All ran as processes on one shared machine, mostly at load averages of 50 to 180.

## The record

`checks/town` is this tester's. It takes its processes and faults from `checks/user`, and none of its rules. Three firms each have a folder for commands and two servers.
They race with repeats, cancels and rival terms, pay batches and payouts, and are killed, put back from backups and restored. Five folders have no UDP, and need a gateway.
Beside them are a shop with two view-key servers and its seed offline, a token with a daily limit, a sleeping recipient, proofs, `verify` and `audit`.
Every amount is used once, and the truth is what each recipient's words restore in the end.

| Run | Nodes | Faults |
|---|---|---|
| `town` | 16 | Two or all nodes killed or paused; partitions, also of wallets; old and empty disks; joins, a retirement and a loss; all killed and started one by one |
| `town-liars` | 10 | Two liars and 2% loss, with kills and partitions |
| `town-stall` | 32 | Three members of a group down for 75 s |
| `upgrade-stall-VERSION` | 32 | An earlier release pays, and is killed in payments and payouts. Three members of a group miss the upgrade by over 75 s. Every old id is repeated during that stall and after it. No gateways |

Each of the 23 rules catches a planted violation: in a small record, in `checks/tests/test_town.py`, and with the same plants in two real records of `town`.

## Results

No run showed a loss, a second payment or a broken promise. **But no whole `checks/run --long` passed,** and [each failure](#every-failure) is below.

| Commit | Runs | Passed |
|---|---|---|
| `ff6df764` | The 52 earlier ones, the 3 towns, and 2 upgrades from each of 0.1.0 to 0.4.0 | 58 of 63 |
| `2c9aa57f` | The first 20, until a newer build came | 19 of 20 |
| `b5ceb613` | All 63, in four parts | 60 of 63, with all towns and upgrades. One of the 60 needed a second start |
| `e8d5ad50` | `upgrade-stall-0.4.0`, `town-liars`, `inside-slow`, `beyond`, `long-outage`, `liars-in-churn`, `evictions` | 7 of 7 |

**Later commits were not checked.** They change the stores' migrations, copying, the audit and `sync`.

On `b5ceb613` the seven runs of `checks/town` had 44,979 commands and requests, 17,523 payments, 3,168 stopped ones, 417 paid invoices, 859 stops of servers and 149 audits.
Of the payments, 5,354 were made during a stall, and 4,276 were reported through a gateway.

## Each promise

Plain names are rules of `checks/town`. *History*, *user* and *copies* are [earlier testers' checkers](../checks/README.md). On `b5ceb613` all of these rules held, but for three keys that `durability` [could not judge](#every-failure).

| Promise | Checked by |
|---|---|
| Saved means 5 signatures of the 7 closest, and every later read has it or a burn | *history* `certificate`, `group`, `durability` |
| Value never exceeds the supply, and the audit raises no false alarm | `sound_supply`, `nothing_invented`, `sound_coins`; *history* `supply` |
| At most one of two spends is valid, and both burn within 60 s of healing | *history* `double_spend`, `burn` |
| A missing, unsaved or burnt parent is refused | *history* `parents` |
| Without a quorum nobody guesses | `no_guess`, `no_denial`; *history* `quorum`, `side` |
| A restart loses nothing, and replication is back in 10 minutes | `nothing_lost`, `repaired`; *history* `repair` |
| Each key is used once | `single_use_keys` |
| A reported payment is final, and one sync brings it | `nothing_lost`, `recipient_told`; *history* `finality` |
| An id, a batch and a payout's row pay once, from any copy, also through gateways | `paid_once`, `one_payment_an_id`, `all_or_none`; *user* for edited files |
| A cancel, a refusal and a 422 bind every copy, and a 404 denies no payment | `cancels_hold`, `refusals_hold`, `no_denial` |
| A complete balance is not above the truth, and `sync` exits 0 only with one | `true_balances` |
| An honest wallet burns no key, its copies agree, and its words restore it | `sound_supply`, `copies_agree`; *copies* |
| A proof passes only for the address that was paid | `true_proofs` |
| An invoice counts every final payment or says unknown, and one event completes it | `true_invoices`, `one_completion`; *user* for shops with a seed |
| An event has one id, and webhooks repeat until accepted | `steady_events`, `webhooks_arrive` |
| A token keeps to its daily limit | `daily_limit` |
| Wallets work beside a stalled cell, a listed one takes no money, and it reopens | `progress`; *copies* in `copies-one-home`; *user* `swallowed` |
| On a whole network no order times out | *user* `stall` |
| An old disk is exposed, and an interrupted join pays once | `nothing_lost`, `sound_supply`; *user* in `first-disks` |
| What earlier releases stored opens whole, and their ids never pay again | All rules, in the eight upgrades |

## Every failure

None was traced to the product.

| Run | What happened | What changed |
|---|---|---|
| `long-outage`, `long-split` | 15 keys "never read burnt". The lab read each once, and got no quorum: within 3 s of the healing, or as the outage began. Writes or settles saw every burn within about 7 s of the healing. | The lab reads again, within the same 60 s. The rule is unchanged. |
| `savers-stalls-liars` | Audits gave up a zone early in a stall, and said `incomplete`. The same zone had reopened 19 s before, and a list is checked every 20 s. | **The rule is looser:** it allows that. Another tester accepted the change. |
| `upgrade-stall`, from 0.1.0 and 0.2.0 | A view key showed old uncollected payments as `pending`, as the manual says, and the driver waited for that to end. | The shop's seed syncs once. |
| `town` | A complete balance was too low by one order, which its server was proposing and which then lost its id to another copy. The manual promises only that it is not too high. | **The rule is looser:** it allowed for orders under way at that server. That hid [a bug](bugs/complete-balance-lacks-a-payment-never-made.md), and has been undone. |
| `copies-two-homes` | The driver found no victims to aim at among the devnet's random positions, and raised an error before any fault. That also cancels the runs that have not begun. | It now makes another devnet. |
| `inside-slow` | Its rollbacks found no node that the premise allowed, so it failed `coverage`. | A rollback that strikes nobody is now tried again after each later step. |
| `liars`, `split` | Three keys were "never read back": no read began after their certificates were recorded. Each had read burnt twice or more, and its settle as saved. | The lab now also reads back each key that its last syncs settle. That cause was found by reading. |
| `long-split` | Two keys "never read burnt", though their settles did 10 s after the healing. The lab's last read gave up 6 s after it, since its minute had begun during the partition. | That minute now counts from the healing. |

## Not checked

- Only the lab's clients cheat, so double spends and parents rest on `checks/history`, and on the lab's word for times.
- Load and size: the town makes 10 to 20 payments a second, and its links have no delay. No run has over 320 nodes or 400 payments a second.
- Unlinkability, the cost of a deep check, repair within 15 s, lost machines and providers, floods, overload, levels, the placing and reuse of seats, and that the audit names invented money.
- Real power cuts, damaged or full disks, wrong clocks, and a cell that is lost for good.
- The page, the browser's wallet, the library, and proxies before the API or a gateway.
- Invoices and events of earlier releases, and cancels before 0.4.0. [An earlier check](testing-the-upgrade.md) had them.
- That a refusal for too little money was right.
