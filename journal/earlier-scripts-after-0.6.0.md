# Earlier testers' scripts after 0.6.0

An independent tester (a model) ran the scripts of earlier testers on a debug build of `1034d7b0`. Later commits were not tested.
Up to 30 scripts shared four cores, on a machine with a load of 200 to 380. That was too many, and it spoilt some runs. Each script had its own network namespace, and most had their folders in memory.

Of 194 scripts, 180 ran to their end. At the first try 155 were right, 4 showed their fault and 21 failed in their set-up. **No regression was confirmed, but one stalled cell is unexplained.**

## Showed their fault

| Script | On 0.6.0 | Why |
|---|---|---|
| `cell-frozen-after-stand-in-is-lost` | Right, 3 of 3 | Unexplained: see below. |
| `wrong-date-locks-limited-token` | Right | A change on purpose. The script moves only the server's date, and a limit now goes by [the nodes' date](bugs/request-under-a-future-date-passes-the-limit.md). It was not run with their dates moved too. |
| `one-event-has-two-bodies` | The same fault | `unix_ms` differs between two servers. See [its file](bugs/one-event-has-two-bodies.md). |
| `serve-blocks-commands` | Right | Two commands took over 15 s at the highest load. A second run was right, in 4 s for the whole script. |

### The stalled cell

In 1 of 5 runs, 7 cells were still stalled 95 s after the fifth member had returned with its disk. In two other runs they reopened after 23 and 27 s, one on each release.
The status of a survivor counted the returned node as a member, and named the two lost members and the lost stand-in as silent. That fits [the old bug](bugs/cell-frozen-after-stand-in-is-lost.md).

The run fell in the highest load, and the nodes' logs were not kept. It may have been only slow, or have met the hearing that is [cut short](binding-late.md), or be a new fault.
The source of `thistle-handover` was as in 0.6.0, but membership and the start of a node had changed. The four right runs do not clear it. It was [a real fault](bugs/cell-bound-by-its-neighbour.md).

It was then run 16 times with `WAIT=600` on an overloaded machine, two fleets to a core. Every cell reopened. In 12 plain runs that took 22 to 29 s.
In 4 more, each node was stopped again and again, for up to 0.4 or 1 s, and it took 28 to 59 s. So starvation alone can double the wait, but no run reached 95 s or froze. Slowness is the likelier cause, and is not proved.

## Failed in their set-up

| Scripts | Why |
|---|---|
| `refused-payout-stops-another` | `ignore_unfinished` is gone, on purpose. Right on 0.6.0. |
| `upgrade-starts-on-nodes-that-went-back` | It reads `flag_day`, which is gone on purpose. Not run on 0.6.0. |
| `cancel-pays-its-own-order`, `send-all-id-after-lost-disk`, `complete-misses-new-address`, `invoice-completed-twice-or-never`, `woken-server-misdates-payments` | They aim at [deleted mechanisms](scripts-after-the-log.md), and their set-up fails on 0.6.0 too. |
| `balance-complete-with-parked-note`, `wrong-clock-hides-a-payment` | The same page lists them. Not run on 0.6.0. |
| `webhook-ignores-system-trust`, `webhook-refuses-named-certificate`, `steady-trade-keeps-balance-incomplete`, `complete-balance-above-all-the-wallet-ever-had` | They ended with no message, probably from the load. Each was right in a second run, and on 0.6.0. |
| `repeated-old-send-is-not-final`, `backup-restored-in-place-pays-twice` | `genesis` took over 120 s. Each was right in a second run. |
| `nodes-add-gives-one-seat-to-two-nodes`, `old-join-fails-every-cancel-and-payout`, `one-missing-disk-stops-all-nodes`, `service-steps-fail-for-a-reused-seat`, `unit-keeps-the-old-program`, `restart-beside-a-stall-shuts-a-working-cell` | `genesis` took over 120 s. No second run ended in time, on either release, so these are untested. |

## Not run, or stopped

The scripts on payouts were left to another tester. These 14 were left for lack of time:

| Subject | Scripts |
|---|---|
| Groups | `five-down-never-listed`, `founder-first-disk`, `join-stale-routes`, `late-juror-never-asked`, `moved-node-back-off`, `repair-floods-own-link`, `retire-beside-empty-disks` |
| Fleets | `join-pays-into-listed-cell`, `restart-unlists-dead-cell` |
| Stores | `damaged-table-aborts`, `restore-stalls-behind-a-home-link` |
| A running network of 0.3.0, which must now go through 0.6.0 | `last-three-freeze-all-money`, `three-seeds-lock-wallets-out`, `trickle-shrinks-the-network` |
