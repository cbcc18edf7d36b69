# The command, the API and the library for payouts

Release 0.7.0 made payouts objects, which an amendment changes. This file has the choices that were left for their three
faces. All three drive one `Payout` of the wallet, and print one set of reports from `crates/sheets`.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who may hold, amend or end over HTTP | The full token | Any token that pays. A daily limit is charged as rows are paid, so a clerk could swap an address in a held payout, and let the owner pay it |
| New fields in old answers | None. `refusal`, `dropped`, `added` and `request` appear only in answers to new kinds of request | Always. Generated Go clients refuse fields that they do not know |
| `--hold` or an empty amendment of a running payout | It changes nothing, and says that the payout is not held | Holding it. A retried job would stop the run that followed it |
| `cancel --for-good` beside a stalled cell | It waits until the log has its cancel, and then drops | The cancel's own answer, which waits for committed rows, perhaps for ever |
| Its exit code if rows were paid | 0, with the count | 1, as for `cancel`. But that one promises that nothing was paid, and this one only that nothing more will be |
| `--for-good` of a single payment that has paid | Refused | Making an empty payout, and saying that 0 rows were paid |
| `sync` and an unfinished payout | It names the payout | Silence. Until 0.6.0 a sync finished the stored batches, and users may count on that |
| `payouts` in an outage | It lists what it knows, as not complete | Failing. A gap in an old archive can last for good |
| `wallet upgrade` with no terminal | It needs `--yes`, unless this release made the folder | Only printing the warning, since the step cannot be undone |

## What the tests found

A port of `a_cancelled_payout_is_paid_only_by_a_request_that_names_its_last_cancel` failed. Before the fence a cancel did not
raise the payout's version, so two cancels had one name, and a request that followed the first paid after the second.

## What costs more now

After a cancel, the guard doubts the next payout to the same addresses unless that is next month's. The `town` check names
its payouts by serial number and cancels a third of them, so it now passes `--again`.

## Tests that were replaced

| Was | Is | Why |
|---|---|---|
| `a_paused_payout_and_its_takeover_never_both_pay` | `a_paused_payout_and_its_amendment_never_both_pay` | No takeovers |
| `a_takeovers_dry_run_says_what_it_would_close` | `an_amendments_dry_run_says_what_it_would_drop_and_changes_nothing` | The same |
| `no_refusal_advises_finishing_a_cancelled_payout` | `a_cancelled_payouts_refusals_lead_to_its_amendment` | The same |
| `a_stalled_home_hides_no_booking_from_a_cancel_or_a_takeover` | `…_or_an_amendment` | The same |
| `a_takeover_ends_a_batch_that_waits_for_a_stalled_cell_and_does_not_wait_for_it` | `neither_an_amendment_nor_an_end_waits_for_a_row_that_is_stuck_in_a_stalled_cell` | A batch has no old slot, so only its coin can hold it up |
| `a_stalled_batch_holds_up_no_other_under_a_name_that_may_be_cancelled` | `no_old_slot_in_a_stalled_cell_holds_up_a_row_or_hides_a_cancel` | The same |
| `the_refusal_of_one_batch_is_not_told_as_that_of_the_run`, and the two `a_send_under_a_cancelled_batchs_id_…` | `neither_a_send_nor_a_cancel_under_a_batchs_id_keeps_the_payout_from_paying` | A batch cannot be cancelled alone |
| `a_sync_tells_of_the_waiting_rows_that_it_could_not_pay` | `a_sync_tells_of_the_rows_that_it_leaves_unpaid` | Folders store no batches |
| The three tests of a `send` of a waiting row's request | `no_copy_sends_the_request_of_an_unpaid_row_until_that_is_dropped` | The fold now refuses the `send` |
| The checker's `takeovers`, `corrections`, `counts` and `veils` | `unfinished`, `corrections` and `amendments` | Each refusal that the driver gets past still needs its cause |

`leave_waiting` killed a run as it stored a batch. No such moment is left, so it books through the wallet's API and stops.
The tests that kill a run at each of its syncs stay. A status of a file that differs is now refused whole, where it marked the
changed rows unknown.
