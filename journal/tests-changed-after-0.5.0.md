# Tests that changed after 0.5.0

A fault test's limits, timing, workload and seed may not be changed to get a pass. A wrong test is replaced by one as strict, and a bound may grow by exactly a fix's cost.
A reviewer (a model) that wrote none of them read every test, checker rule, simulator script and mutant that was changed or deleted from 77ded164 to 719d2327, and the two later changes marked †.
Nothing was built or run, so measurements and caught mutants are the authors' word. Every mutant's pattern still matches once. No seed changed.

| Test | Change | Verdict |
|---|---|---|
| **Checkers and scripts** | | |
| Rule `invoice` | Goes by `complete`, and not by the status | Stricter for paid invoices. **WEAKER:** an open, underpaid or expired one that lacks a final payment passes if `complete` is false |
| Rule `counts`, and the users' `--again` | Users follow a new refusal, which this rule holds to a cause | **WEAKER:** any unfinished payout excuses the refusal. Unlike `corrections`, it does not check the payout that is blamed |
| Town's `no_denial`, `refusals_hold` | None, but one answer of `send` was reworded to "This command paid nothing" | **WEAKER:** that answer is no longer read as a claim |
| Town's `true_balances` | An allowance is gone | As strict (stricter) |
| Drill `payroll` | Cancels before `--status`, after a refused takeover | Old one was wrong: it relied on a refusal stopping rows |
| Drill of first disks | Says `moved`, in place of deleting the mark | Old one was wrong. Only stamps expose the disk, as before |
| Simulator's `unsealed-reporters` | The deaf members hear three unsealed reports | As strict: they still cannot seal |
| Mutants `loose-claims-count`, `every-view-owed` | Patterns follow the code | As strict |
| Fuzz target `datagram` | A sender can restart | As strict |
| Tester's script `join-takes-a-running-nodes-seat` | Follows the refusal's advice, `--new-seat` | As strict: the first join is unchanged, and either is judged |
| **Nodes** | | |
| `a_join_unseals_everyone_…` | 3 one-way trips to 4 | Exact cost |
| `a_newcomer_and_an_eviction_…` | 10 round trips to 12; measured 11.2 | Exact cost, at its most: one for each of two handovers. The other four tests keep 10 |
| `a_restarted_peer_is_heard_…` | One round trip more | Exact cost |
| `another_version_is_named_…` | The client writes first | Old one was wrong |
| `nor_is_a_settle_denied_…`; the vigil's harness | Pins a new field; drops what is sent to a wrong address | As strict |
| `what_a_move_leaves_behind_is_a_copy` | The unmarked store has the format of 0.4.0 | Old one was wrong |
| **Syncs and notes** | | |
| `a_settle_that_is_saved_after_it_was_denied_…` | Replaced: the note is kept, and a restore credits it | **WEAKER:** nothing imports a note that was cleared as junk, which is still the remedy beyond 256 notes. The first copy no longer spends the money |
| `thousands_of_waiting_notes_leave_a_served_balance_complete` | None, but its rubbish is now cleared | **WEAKER:** no note waits during its looks |
| `junk_of_every_kind_…`, `one_sync_finds_a_late_payment_…`, `junk_does_not_delay_…` | The same junk and bounds, but none is kept | Old one was wrong |
| `a_note_of_a_later_version_is_kept_…` | Replaced by `noise_is_junk_whatever_version_it_names` | Old one was wrong |
| `a_payment_whose_settle_is_stalled_…` | Still incomplete on day 400 | Old one was wrong |
| `an_intent_that_another_copy_has_overtaken_…` | 1,000 while undecided, with funds of 550 | Old one was wrong |
| `a_sync_finds_one_that_no_payment_has_chosen`, `a_watch_only_copy_asks_after_each_coin_…` | A sync asks after coins | Old one was wrong |
| `a_stuck_coin_blocks_no_other`, `merges_that_the_log_never_took_…` | The same amounts, but incomplete. The first also pays from the restored copy | Exact cost, in availability |
| `a_sync_with_one_receipt_…`, `a_command_pays_in_four_round_trips_…` | 5 round trips to 6; 0 to 1 before the exit | Exact cost, pinned by equality |
| `a_coin_costs_a_complete_balance_nothing_…`, `an_idle_sync_of_an_imported_…` | Two heads, 7 requests a coin, a round trip for 128 coins | Exact cost |
| `an_idle_wallet_only_renews_its_two_watches` | Twice the bound | Exact cost |
| `a_served_wallet_archives_in_one_round_trip` | The first takes 1, not 2 | As strict |
| `a_sync_with_the_seed_lifts_a_promise_…`, `an_order_that_checks_first_…` | Set-up only | As strict: both still assert their premise |
| **Payouts** | | |
| `a_payout_with_no_booking_that_is_paid_in_part_…` | Moved to real old pages, and counts the payer's history | **WEAKER:** no wait of 30 s, no check that no order is left, none of the payee's balance |
| `a_finished_payout_with_no_booking_…`, `nor_if_this_copy_…`, `a_payout_that_has_the_old_ids_…` | Moved to real old pages. The last calls the library, not the command | Old one was wrong: it faked 0.2.0 by a bug. The same cases |
| `a_takeover_corrects_only_as_many_…` | Either of two refusals passes | **WEAKER:** no file is tied to its cause, and the surplus row need not be named. All are still refused |
| `a_takeover_refuses_a_paid_row_that_has_moved_…` † | Was weakened, and has its old file back | As strict. The new test of the gap now changes the amount too |
| `a_changed_file_pays_…`, `no_row_is_skipped_…`, `a_takeover_of_a_monthly_payroll_…` | Files that both drop and change or add rows are refused | Old one was wrong |
| Three more of takeovers, `no_option_books_a_row_beside_a_gap`, `a_row_that_only_the_sync_…` | Refused in new words. One file keeps its booked row, to reach the same refusal | As strict |
| `a_treasurer_sees_the_payout_…`; the helper `run` | `--status` exits 1; `refresh` for `sync`, as in the front ends | Old one was wrong; as strict |
| **Orders, shops and upgrades** | | |
| `a_refused_payment_leaves_…` | A full batch with memos is valid, and has its own test | Old one was wrong |
| `send_all_at_another_copy_…`, `threads_runtimes_…`, `an_order_under_way_is_listed_and_unknown_…` | A refusal; `is_invalid`; the first refusal's code | Old one was wrong |
| `goes_on` | Not final before the repeat, and final after it | Old one was wrong |
| `what_0_4_0_left_under_way_…`, `bad_requests_are_refused_…` | Wording | As strict |
| Seven assertions on `next` | Compare the count inside the cursor | As strict |
| `the_stored_format_is_pinned`; `every_store_that_this_release_writes_…` † | Format 5; the last release is 0.5.0 | As strict |
| Four of the tally, `the_inode_counts_only_…`, `double_click` | Moved or split | As strict |

## Afterwards

Six of the seven weaker ones were given the edits that the reviewer named. So was the spending in the seventh, but nothing yet imports a note that was cleared as junk.

## From 719d2327 to c087c38d

A second reviewer (a model) found ten tests that had been made easier. A third, which wrote none of those changes, made each strict and ran it.

| Test | Had become | Now | Outcome |
|---|---|---|---|
| `World::restart` | Never a reboot | A reboot under odd seeds, and in the join tests but for those of a process's restart | Passes |
| A sync of 1,000 payments at 1 Mbit/s | Bound only by its own bytes | Those are capped, and the pin of 60 s is back | The pin fails: [an open bug](bugs/lossy-sync-leaves-merges.md) |
| `so_it_does_in_the_end_…` | A day, for 5 minutes | 301 s | Passed. That timer was [then removed](bugs/undecided-note-keeps-a-wallet-incomplete.md) |
| `treasurers` | Could say `again` after any monthly send | Only if the history has that send after last month's first row | Passes, and fails with bd78dd42 undone. With no `again` it was wrong, since such a send may be for either month |
| `old_draws` | An unlimited allowance | The default too | Passes |
| `kept.rs` | Looked only after the answers | A certified payment is on no disk at any step | Passes. The old one was wrong for other writes, which [must be stored](bugs/double-spend-never-burns-after-two-crashes.md) |
| `nor_does_it_crowd_out_…` | Any record | A marked one, and the case of a lost witness beside it | Passes |
| `a_word_that_is_listed_ahead_…` | 200 pairs | 300 | The old one was wrong: it had nodes take 600 made-up items from one liar. All 300 words must come with an allowance of 600, and exactly 212 with the default of 512 |
| The gateway's named seed | Names only for a running gateway | At its start too | Passes. A further case found [a bug](bugs/gateway-keeps-a-silent-seeds-address.md) |
| `--scattered`, which dates from before 0.5.0 | Part of the full-size check | Out of it, and refused beside `--audit` | The full size has not been run again. The rehearsal with paired liars [failed](full-size.md#what-the-checks-found) |

The third also compared `docs/promises.md` with that of 0.5.0.

| Promise | Verdict |
|---|---|
| When a stall reopens | Stands. Within the premise, all 7 members include 5 honest ones, so the new words ask for less. Both wordings have [one exception](bugs/liar-keeps-a-cell-shut.md), whose proof holds: survivors cannot tell whether a view that has since lost 3 disks saved a spend |
| A retired seat | No proof. Restored, with [an open bug](bugs/forgotten-retired-seat-returns.md) |
| Linking | No proof. Restored, with [an open bug](bugs/traffic-links-a-payment.md) |
| Which event completes an old invoice | Events that are out cannot change. But [only those of 0.3.0 or earlier differ](events-without-an-order.md), so the exception no longer covers 0.4.0 |
| A complete balance; a half that a crash loses | Wider than before |

## The simulator's `balance`, in 13413ceb

A reviewer (a model) found it **WEAKER** than [the open bug](bugs/undecided-note-keeps-a-wallet-incomplete.md) needs. One lone mark excused any incompleteness at all of an owner's copies: with no burn, no posted note or no trace of the mark, and beside a retired member or a disk lost at any time.
Another model, not the author, closed all six gaps. An earlier loss still counts [while the group names that disk](bugs/oracle-misses-an-earlier-loss.md).
Seeds 0..300, 60002420 and 60003002 pass, the last with no excuse. Of 2,524 small storms from seed 61000000, only 61002066 fails. It fails the wider check too, and was not excused.

## From c087c38d to 1131d761

Two reviewers (models) that wrote none of it read every changed test. The second agreed with the narrowed check above, in which an heir's seat also still backs its predecessor's mark.

| Test | Verdict |
|---|---|
| Balances under ceaseless trade; two expected failures in `troubling_notes` | Weaker. The old workload and the amounts are required again |
| `sync_beside_a_payer`, `waits_after_a_killed_payout` | Weaker. Their assertions are back, as [an open bug](bugs/last-balance-stays-incomplete-after-another-copy-pays.md) |
| Turns with large intents | Stricter, but its seed had changed. The first case is back beside it |
| Damaged heads and journals, which spares now mend | The old outcome is required without the spare. As strict |
| Three takeovers that are now refused; the moves of coins | The old ones were wrong. As strict |
| A liar's lone departure | Rightly an expected failure, since its fix could evict an honest seat |

## From 1131d761 to 405a812c

A reviewer (a model) that wrote none of it read every changed test. None was deleted, and no passing test became an expected failure.

| Test | Verdict |
|---|---|
| [`Browser::click` and `Browser::fill`](bugs/browser-tests-miss-their-button.md) | Accepted. A cover that passes is no longer noticed, and a field need not be open at once |
| `nor_after_a_full_disk_and_a_crash` | As strict. A fix removed its trigger from our own marks, so it sets the times that 0.5.0 leaves |
| `nor_that_of_a_node_whose_disk_is_missing`, `a_takeover_knows_a_request_that_it_gives_as_a_plain_row`, `so_do_two_lone_marks…` | As strict: only moved into helpers |
| `sync_beside_a_payer`, `waits_after_a_killed_payout` | Their dropped assertions are back, but only as expected failures |

## From 405a812c to 9c5a56ca

Another such reviewer read these.

| Test | Verdict |
|---|---|
| `Browser::text` | Accepted. It asks again after an error of the driver, and one that lasts still fails |
| `a_page_that_keeps_a_cancel…`, `a_cancel_that_the_wallet_never_stored…` | Stricter |
| `a_form_that_ended_unpaid…`, `such_a_cancel_moves…`, `a_switched_node_answers…` | As strict |
