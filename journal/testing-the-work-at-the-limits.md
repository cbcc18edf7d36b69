# Testing the work at the limits

Three independent testers (models) each had about half an hour on real processes, on a crowded machine, beside release 0.7.0. Their builds were `ed7c7f0f` and `e6ac59f6`.

| Part | Finds | What held |
|---|---|---|
| The order of priority, the log, shops and gateways | [A quiet minute stopped invoices](bugs/quiet-minute-stops-invoices.md) | Four recorded runs with 1.4 million checks, under kills, pauses, cuts, restores, midnight and a stall. Two of the checker's rules fired, on refusals that the tester took for deliberate. Five runs of four copies, with up to 32,000 sales |
| Long inboxes, markers, limits, payout files and unattended programs | [An empty memo](bugs/an-empty-memo-lets-shifted-rows-pay.md), [plain exports](bugs/plain-exports-are-now-refused.md), [a hung upgrade](bugs/upgrade-hangs-with-a-hung-disk.md) | Seven repairs and nine retirements in fleets that were half 0.7.0. No false exit 0 among 300 rescues |
| The store, the audit and copying | None | Kills and changes of release under load, 60 damaged journals, full disks, and the loss of every disk in turn |

**No tester has tried** the fixes of those finds, [the half-reopened cell](bugs/half-reopened-cell-stays-listed.md), [the merge in the backlog](bugs/payment-waits-for-a-merge-in-the-backlog.md), or the last changes to shops, hosts and the log's standby.
Many new tests were not seen to fail without their fixes.

## Leads

- Three busy copies had payments of up to 11 s, with no fault, on crowded cores. The promise is 5.
- A server with the seed may never merge beside a busy desk, since it leaves that to the copy that writes.
- An incomplete `balance` took 10 s in an unlisted stall, where the checker allows 8.
- With a full disk, `node join` exits 1 after it has paid, and does not say so. Its exit 3 was never reached.
- In 1 run of 5, a retiring node kept two cells for almost 2 minutes. Joiners that were killed took 15 to 85 s to copy 50,000 items. Neither has a figure for 0.7.0.
- On a host that is behind, a wallet that is no server begins to watch its spare inboxes late.
- Not tried: a follower beside invented money, a power cut, a browser at a full gateway, and a gateway that lies in its marks.
