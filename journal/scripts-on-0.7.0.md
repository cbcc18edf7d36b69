# Earlier testers' scripts on 0.7.0

An independent tester (a model) ran all 235 scripts of earlier testers on release builds of two commits. Each had its own network namespace. Up to 20 shared five cores, which were mostly 50 to 80% busy.
They found [one real fault](#the-frozen-cell), which is fixed. At `c197668d` one script shows a listed bug, and none shows an unlisted one.

| Scripts | `36e0724f`: right, fault, failed set-up | `c197668d`: the same |
|---|---|---|
| 13 for the bugs of 0.6.0 | 13, 0, 0 | 13, 0, 0 |
| Their 13 controls, and one variant | 14, 0, 0 | 14, 0, 0 |
| 88 for the bugs of 0.5.0 | 76, 4, 8 | 76, 4, 8 |
| 85 for the bugs of 0.3.0 | 75, 0, 10 | 74, 0, 11 |
| 49 cases | 48, 0, 1 | 48, 0, 1 |

The three cases that upgrade a running fleet began on 0.6.0, since one of 0.3.0 must go through that release first. The other 222 scripts' controls were not run.

## The frozen cell

Some scripts can miss by chance. So the 89 for 0.5.0 and 0.6.0 that had been right ran twice more at `36e0724f`, and `cell-frozen-after-stand-in-is-lost` showed its fault once.
[An earlier such run](earlier-scripts-after-0.6.0.md#the-stalled-cell) had been put down to load. It was [a fault of the handover](bugs/cell-bound-by-its-neighbour.md), which depends on where the nodes lie.

In all it showed in 3 of 36 runs. One more run was spoilt, as the tester deleted its folder. Two failures kept their nodes' positions, and in both the first eviction had given the stalled cell the group of one that worked.
A copy of the script then founded networks until one had that layout:

| Program | The cell froze in |
|---|---|
| 0.6.0 | 3 of 3 |
| `36e0724f` | 2 of 2 |
| `c197668d` | 0 of 3 |

On each of the two commits one more run found no such layout.

Three scripts failed their set-up in those repeats, and were right on both commits otherwise:

| Script | Runs | Why |
|---|---|---|
| `one-crash-brings-all-aside-nodes-in` | 2 of 3 | It takes a store away, and then looks for the node to kill. The node notices within a second and exits, as in 0.6.0. The search took up to 0.7 s on the crowded machine. A copy that searches first was right at `c197668d`. |
| `status-forgets-paid-rows-in-an-outage`, `finished-cancel-stops-a-later-payout` | 1 of 3 each | The payout was not stopped at the moment that they need. |

## The 24 that were not right at `c197668d`

All but `verify-false-alarm` ended alike on both commits. Every port was right at `c197668d`. The tester wrote the ports, and nobody else has read them.

| Script | Result | Why | Port |
|---|---|---|---|
| `one-event-has-two-bodies` | Fault | [A listed bug](bugs/one-event-has-two-bodies.md): `unix_ms` differs | None |
| `wrong-date-locks-limited-token` | Fault | It moves only the server's date, and a limit goes by [the nodes'](bugs/request-under-a-future-date-passes-the-limit.md) | Moves theirs too |
| `old-join-fails-every-cancel-and-payout` | Fault | Its wallet of 0.4.0 needs `wallet upgrade` before a payout | Takes that step |
| `takeover-with-new-memos-is-refused` | Fault | `--ignore-unfinished` is refused | `--amend` |
| `takeover-of-paused-run-pays-twice`, `takeover-taken-back-pays-twice`, `takeover-corrects-a-paid-equal-row`, `takeover-pays-old-and-new-request`, `late-row-disarms-repeat-guard` | Set-up | They need a takeover, or another file under an old id | `--amend`, and exact sums |
| `refused-run-pays-the-wrong-row`, `refused-payout-pays-a-stopped-one` | Set-up | No batch waits in a folder now | Kills the run with its rows stored and unpaid |
| `cancel-waits-until-the-payout-has-paid` | Set-up | It asks `--status` with a cut file | Cancels at the first payment |
| `status-calls-unpaid-rows-collected` | Set-up | None of its kills leaves half of the rows paid | More rows, and later kills |
| `refused-payout-stops-another` | Set-up | The API refuses `ignore_unfinished` | Leaves that out |
| `failed-send-hides-that-a-waiting-payment-was-refused` | Set-up | It expects exit 1 from a `send` that timed out | Expects 3 |
| `verify-false-alarm` | Set-up | It takes an error's JSON for a report. That shows only if `verify` asks for a sync | Tells them apart, 6 runs |
| `invoice-completed-twice-or-never`, `complete-misses-new-address`, `woken-server-misdates-payments` | Set-up | They expect one event for each payment | [As before](scripts-after-the-log.md) |
| `cancel-pays-its-own-order`, `send-all-id-after-lost-disk`, `balance-complete-with-parked-note`, `wrong-clock-hides-a-payment` | Set-up | They aim at [deleted mechanisms](scripts-after-the-log.md) | None |
| `upgrade-starts-on-nodes-that-went-back` | Set-up | The wait for a fleet of 0.4.0 is deleted | None |

The changelog names each change of this release that these met. Only one script met exit code 3, and one the errors in JSON.

## Right, but only since the command is refused

These four test little now, so they were ported too. Each port was right on both commits.

| Script | Refused for | Port |
|---|---|---|
| `takeover-repays-paid-rows-of-one-address`, `dry-run-results-change-the-memo` | `--ignore-unfinished` | `--amend` |
| `cut-paid-rows-hide-equal-unpaid-rows` | A cut file | Also amends with the cut file, and then finishes |
| `half-done-old-payout-skips-rows` | No `wallet upgrade` | Takes that step, and all 6,001 rows are paid once |
