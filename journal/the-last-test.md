# The last test of 0.5.0

An independent tester (a model), which wrote none of the product, ran the earlier testers' scripts, and then tried what none of them had. All ran as real processes on one machine, under a load of 15 to 180.

## The scripts

Of 134 on `ff6df764`, 119 were right, 13 failed in their set-up, and 2 showed their fault.

| Scripts | Cause |
|---|---|
| `last-three-freeze-all-money` and `trickle-shrinks-the-network` show their fault | They upgrade from 0.4.0 node by node, and that upgrade is still a flag day. Payments resumed once the last three nodes had upgraded too. |
| Seven set-ups | [As before](scripts-after-the-log.md). |
| Six set-ups of payouts: `dry-run-lists-nothing-after-a-kill`, `cut-paid-rows-hide-equal-unpaid-rows`, `refused-run-pays-the-wrong-row` and the three takeovers | They strike at the main thread's fsync, which another thread now makes. With `strace -f` five are right. In `takeover-taken-back-pays-twice` no kill then left both payouts booked and unpaid. |

## New trials

| Trial | Result |
|---|---|
| The payer's link dies just before `send` sends its last head, and its folder is then lost (7 times) | No wrong answer. Watchers had the right balance, and their lookup said 504. A repeat at a restore or a backup paid nothing again, and gave the watcher its receipt. |
| 19 served wallets and watchers are paid while 12 or 25% of the space stalls, for 12 to 80 s (5 runs, 4,799 payments) | Each had told every payment 2 s after the last was confirmed, and no complete balance lacked one. |
| Each of 8 nodes is wiped in turn, while 56,000 of their full datagrams are replayed, garbled, reflected, misdelivered or given another sender | The restore and the audit were exact. No peer with a valid key lied inside a stream. |
| `thistle nodes` is killed at random in `add`, `upgrade`, `leave` and `retire`, under load | No seat was bought twice, and the earnings were exact. |
| 16 forms of a table of providers, which another library wrote | None was misread. Archives, CSV and other layouts, such as one with `asn`, are refused with one message. No published table was at hand. |
| 40 bursts of writes, with 48 bad signatures among 2,662 good ones | Every member marked each good spend and stored no bad one. The coins of the bad ones then paid. |
| 21 audits of 10,016 spends by digests, under kills, pauses, cuts, wipes and loss | 20 had the calm audit's figures, and one with 9 of 20 nodes cut off said `incomplete`. [A narrow link](bugs/audit-gives-up-on-a-narrow-link.md) still ends an audit. |
| Two members and the next in line are lost, and a third member is paused, killed or retired (5 runs) | Every cell reopened, and the money was exact. The build from before the rule on binding passed 3 runs too, so this does not show the cure. |
