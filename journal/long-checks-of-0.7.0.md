# The long checks of 0.7.0

An independent tester (a model) played all 68 runs of [`checks/run --long`](../checks/README.md) twice, with seed 1. They include 12 upgrades, from all six earlier releases, and `switch-0.6.0`.

No run showed a loss, a second payment or a wrong answer. **All 68 passed on `36e0724f`, but only 64 on `c197668d`.** No later commit was checked.

| Programs and checks | How | Passed | Payments | Commands | Certificates | Burns |
|---|---|---|---|---|---|---|
| `36e0724f` | One `--only` for each run, about 4 at a time on 6 cores, in 42 minutes | 68 of 68 | 103,335 | 348,788 | 183,142 | 3,964 |
| A draft of `4b548273`, with the new rule for exit codes | 24 runs that use commands, 5 at a time on 6 cores | 24 of 24 | 30,038 | 197,665 | | |
| `c197668d` | One `--long --jobs 9` on 14 cores, in 27 minutes | 64 of 68 | 90,224 | 276,802 | 180,673 | 3,964 |

The earlier releases and the draft were built without LTO. All 12 upgrades passed on both commits.

The last row shared its cores and its disk with builds and tests, and the load reached 260 on 32 cores. Its runs took 44% longer than those of the first row. On the first row's cores, all runs together took 3.4 hours of CPU.

## Every failure

All four are from `c197668d`. Only the first check was changed.

### `switch-0.6.0`: the check was wrong

The drill waited 180 s for node 11 to be a sealed member. That was the last node on 0.6.0. The turns were slow, so the others had evicted it and switched, [as they should](../docs/levels.md#the-way-to-the-next-level). All 2,027 sends succeeded, but the run ended before its count.

On the kept stores, that node's `status` said to upgrade. It was a member 2 s after its upgrade, and the audit was sound.

Between turns, the drill now lets a node of the earlier release be out, if at most an eighth are behind. Once upgraded, it must be a sealed member as before. When that happens, the switch may come before the faults that are aimed at it.
The new drill passed on the same programs twice: as it is, and with a wait of 30 s that forced the eviction.

The evicted node's log blamed its seeds and its connection, and only `status` named the level. 0.7.0 has the same warning, and it was not changed.

### `beyond-fixed-roster`: two double spends never burnt

One spend of each key was valid, and the other paid nobody. All nodes had been killed, then 12 again, and a partition followed. The cheat could reach one honest member, which was last seen [starting](../docs/membership.md#starting) about a second before the partition.

A node that is starting refuses a write with `NotSealed`, and keeps nothing. The lab's cheat takes any honest member on its side for one that has heard it, and gives up. So no honest node took the spend, which is [a listed exception](../docs/promises.md#when-a-double-spend-does-not-burn) that neither checker grants.

A schedule made for it confirms that. It kills all 30 nodes for 2 s, restarts them, and cuts off a fifth for 8 s:

| Release | From restart to cut | Double spends | Never burnt |
|---|---|---|---|
| `c197668d` | 30 ms | 42 | 10 |
| 0.6.0, with its own lab | 30 ms | 42 | 11 |
| `c197668d` | 6 s | 57 | 0 |

**Not built.** The cheat should write until a member that has finished starting hears it, or a starting node should keep the spend.

### `copies-race`: a cancel took 5.06 s

The limit is 5 s. Of 240 timed writes, it was the only one over the limit. In those seconds both liars were banned, 3% of datagrams were lost, one other copy was paused, and both were killed.
The cores were 98% busy, with `crowd` and its 320 nodes beside it. Another wallet's payment took 3.0 s then, where it usually took 0.45.

To measure the load's share, the run was played three more times on the same programs, with 4 to 6 cores each. Their slowest writes, of 1,642, took 2.0, 2.7 and 2.7 s. On `36e0724f` the slowest took 1.8 s.
So overload is the likely cause, but it is not proved: nobody checked whether a ban and the death of a copy fell together in those runs.

### `partition`: a key "was never read back"

The key had been read three times: once as valid, and twice as burnt, after its payer signed again. Then a wallet's last sync wrote its saved settle once more, 1.3 s after the lab's last read. `durability` wants a read after every certificate.

The lab means to read back [each key that its last syncs settle](outside-check.md#every-failure). In this record it added no read for late settles of burnt keys, and only this one came after the usual read. Why it skipped them was not found.

A non-author read the change to the switch's drill, `3710b53c`, against [the levels](../docs/levels.md), and agreed with it.
