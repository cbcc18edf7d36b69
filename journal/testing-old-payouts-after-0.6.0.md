# Testing what the new payouts do with the old

An independent tester (a model) asked two things of [payouts as objects](payouts-as-objects.md). Does anything that 0.6.0 rightly refused now pay twice? Does anything break that an earlier release stored?
The machine was overloaded, so no times were judged.

## What broke

- [A restored folder wrote the fence without asking.](bugs/restored-folder-fences-unasked.md)
- [The id of a payout of 0.2.0 paid a file with corrected addresses.](bugs/id-of-0.2.0-pays-corrected-addresses.md)
- [`cancel --for-good` denied the rows of earlier releases.](bugs/end-denies-old-rows.md)
- The `town` check never ran `wallet upgrade`. So in its `upgrade-stall` runs every payout after the upgrade would be refused, which breaks no rule. Its treasurer now follows that refusal.

## The scripts of earlier bugs

Each ran before those fixes. "Set-up" means that the script needs a takeover, a cut file, a longer file or a batch that waits in a folder. A port uses `--amend`, and checks the recipients' money at least as closely.

| Bug | As it is | Ported |
|---|---|---|
| takeover-with-new-memos-is-refused | **Fault:** it wants `--ignore-unfinished` to pay. That is refused, and pays nothing | Right |
| late-row-disarms-repeat-guard, refused-run-pays-the-wrong-row, refused-payout-pays-a-stopped-one | Set-up | Right |
| status-calls-unpaid-rows-collected, cancel-waits-until-the-payout-has-paid | Set-up | Right |
| takeover-of-paused-run-pays-twice, takeover-taken-back-pays-twice, takeover-corrects-a-paid-equal-row, takeover-pays-old-and-new-request | Set-up | Right |
| refused-payout-stops-another | Set-up: the API refuses the option | Its control, which lacks the option, is right |
| takeover-repays-paid-rows-of-one-address, dry-run-results-change-the-memo, cut-paid-rows-hide-equal-unpaid-rows | Right, but only since the option or the cut file is refused | Right |
| dry-run-lists-nothing-after-a-kill, finished-cancel-stops-a-later-payout | Right | Right |
| half-booked-file-pays-row-twice, hidden-booking-disarms-repeat-guard, same-id-pays-a-corrected-row-again, payout-pays-a-paid-request-again | Right | |
| thirteenth-month-pays-nobody, version-suffix-taken-for-next-month, late-row-blocks-next-month | Right | |
| payout-edited-row, payout-forgotten-id, payout-not-traceable, payout-rows-above-header, payout-takes-broken-quotes | Right | |
| spaced-decimals-pay-a-million-times, stray-quote-swallows-a-row, thousands-comma-read-as-memo, comma-in-a-name-pays-another-column | Right | |
| status-calls-paid-rows-unpaid, status-forgets-paid-rows-in-an-outage, frozen-treasury-is-told-to-add-funds, small-stall-freezes-a-whole-wallet | Right | |
| damaged-store-pays-twice, sync-outlasts-a-minute, idle-connections-stop-server-with-few-files, bad-sector-discards-store | Right | |
| restore-blames-idle-server, steady-trade-keeps-balance-incomplete, webhook-too-large-for-ever, wrong-owner-blamed-on-disk | Right | |

Two of them first ran out of time on a choked disk, and were run again with their folders in memory: sync-outlasts-a-minute and takeover-repays-paid-rows-of-one-address.

## Earlier releases, on the real programs

Each release was killed part-way through 9,000 rows. This one finished the payout from the folder and from the words, or ended it, after four slips that it had to refuse.
It also took over the payouts that 0.3.0 and later had taken over, and that 0.5.0 and later had cancelled. No row was paid twice. A takeover of 0.3.0 blocks the next month until it is ended, as the manual says.
One run of 0.2.0 took over 170 s on the choked disk, and was repeated in memory.

A run of 0.6.0 with 12,000 rows was paused while another copy wrote the fence, and finished or ended the payout. Another went on running during the fence and an amendment.
Each exited with a request to upgrade, and no row was paid twice. Before the fence, a new copy's `cancel` stopped the old run, which could then finish.
A request that 0.6.0 had paid, by `send` or by a row, was not paid again in either way. With no payouts, 0.6.0's copies went on beside an upgraded folder and a restored one.

Old seeds beside stalled cells were tried only in the tests. The changed `upgrade-stall-0.6.0` was played once: it kept every promise, and its servers paid 540 rows.

Release 0.6.0 cancelled 3,000 ids. The fence over them took 0.4 s of processor time. A `refusal` that 0.6.0 had given did not open a payout that was cancelled again after it.

## The changed tests

| Tests | Verdict |
|---|---|
| `payout/tests.rs` and `edit_tests.rs`: takeovers | Their mechanism is gone. The stories of a changed paid row, of equal rows and of a run that ended unseen are in `payout-rules` and `payout_stories.rs`. |
| The same: names | Three had no test as wide, on counters, on late rows and on late payouts. They are back in `slips.rs`, and pass. |
| The same: files of 0.2.0 | One had been lost, and with it a refusal. See above. |
| `no_edits_slips_or_kills_pay_a_row_twice`, `races.rs` | The storms use one id, so nothing tried slips at random. `slips.rs` now tries all sequences of three commands. Races between two ids have only examples: `of_two_payouts_that_were_checked_side_by_side…` and `runs_at_one_copy_and_at_two…`. |
| `fold_tests.rs` | Moved to `old/tests.rs`, or to `old_wallets/payouts.rs`. Two on finishing a payout beside an unread page have no direct replacement. |
| `neither_a_refused_run_nor_a_status…` | To skip a committed row is right, but every round might have been skipped. It now ends with a round that cannot be. |
| `leave_waiting` | As strict for its users, since no folder stores a batch now. Other tests still kill a run at each sync. |
| `a_copy_with_an_order_under_way…` | It names months now, since an unreported payout puts any other name in doubt. That is a refusal, and is in the manual. |
| `a_dry_run_that_fails…` | As strict. The expired request is in `payout_answers.rs`. |
| `upgrade.rs`, `old_wallets/payouts.rs` | As strict, with `wallet upgrade` added. |
| `town` with `--again` | No id there is wrong, so the guard never had a say. An item must still pay once. `checks/user` tests the guard. |
