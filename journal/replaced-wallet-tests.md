# The wallet's tests, carried over to one log

[The log](one-log.md) deleted what about 120 of the wallet's tests aimed at: pages in numbered places, flags, hands, leases, the slots of coins and ids, the chronicle.
This says what holds each of their promises now. The tests are in `crates/wallet/tests/wallet`, unless a path is given. Files in `bugs/` name tests as they were called in their day.

## What the tests found in the new core

| Fault | Fix | Test |
|---|---|---|
| A payment was lost with a disk. A batch of chores waited only for its last entry, which equalled another copy's in that place. So a note was cleared whose `Received` was not logged. One storm of about 1,800 showed it. | A batch waits for each entry, and for the batches before it | `a_note_is_not_cleared_because_another_copy_has_logged_an_entry_equal_to_a_later_one` |
| A cancel lied. A copy that still believed that it led proposed a refusal for a place where another copy had logged the same bytes, and took that for its own. An order that had followed the earlier refusal then paid. | `Stopped` has a nonce | `a_refusal_is_not_taken_for_an_equal_one_that_another_copy_logged_earlier` |
| A look with the seed was `complete` beside a decided intent that it saw as open | Only a watch-only copy goes by an unsaved spend | `a_copy_that_pays_is_found_out_wherever_it_is_killed` |
| A watcher stayed in doubt after a sync with the seed, which had folded the entry and so wrote nothing | A sync closes every head that a watcher would doubt | `a_sync_with_the_seed_lifts_a_promise_that_hides_the_last_entry_from_a_watcher` |
| A served wallet's sync left another run's payment unfinished | It waits for those | `copies_that_race_on_a_bad_network_pay_each_id_once` |
| A sync gave up while thousands of receipts were being logged | Chores end in batches | `a_sync_that_logs_slowly_does_not_give_up` |
| A wait for a value that an earlier run had offered never ended | The wait has it logged | `a_value_that_an_earlier_run_offered_is_logged_for_whoever_waits_for_it` |
| A payer of small coins made one transaction for each round trip, and fell behind for good | It asks after coins ahead | `a_busy_payer_with_only_small_coins_keeps_up` |
| Each payment of a burst cut 16 coins | A burst cuts 8 rungs at a time | `a_busy_payer_with_one_coin_soon_stops_waiting_for_change` |
| Commands cut no rung, so 50 tiny sends in a row beside an unlisted stall of 6% tied up the whole balance | They cut rungs too | `a_script_that_runs_one_command_after_another_moves_only_small_coins` |
| A server that took its turn back left a killed command's recipient untold for up to 10 minutes | It finishes what the turn brought | `a_server_that_takes_its_turn_back_finishes_what_a_killed_command_left` |

## Weaker than in 0.4.0

| Test | Then | Now | Why |
|---|---|---|---|
| `a_busy_payer_with_one_coin_soon_stops_waiting_for_change` | At 500 a second: under 6 round trips, and under 5 after 0.4 s | Those bounds at 100 a second, after 0.8 s. At 500: under 9, and after 0.8 s under 7 with a mean under 5 | Change is spent only once it is saved, and entries that outgrow the head wait for a page |
| `an_order_with_a_new_id_proposes_nothing_in_an_outage`, now `a_server_that_is_cut_off_proposes_only_its_first_order_and_can_cancel_both` | No order was proposed | The first is. If some members hear it, a cancel is too late, and says so | A leader has no `Prepare` that could fail first |
| `two_that_fall_silent_as_two_others_return_make_it_wait_for_one_resend`, now `…make_most_wait_for_one_resend` | Every payment, in one world | Seven in eight, in 8 worlds | That world was luck. In the same 8, 0.4.0 exceeds the bound with 10 payments of 168, and the log with 13 |
| `a_coin_burnt_by_other_software_is_reported_and_blocks_no_other` | The largest coin was burnt | The coin that would be chosen is | No sync asks after a coin |
| `a_command_pays_in_four_and_a_half_round_trips…`, `a_sync_with_one_receipt_takes_six_round_trips`, `nor_a_served_wallet…` | 56 requests for a send and one round trip to exit; 64 and more for a sync | 84 to 112, and two; 99 | Each head goes to two or three homes |

## Renamed, or changed in their scene

| Then | Now |
|---|---|
| `a_callers_id_takes_four_and_a_half_round_trips…`, `a_prepared_id_takes_three_and_a_half_and_a_minted_one_more` | `a_callers_id_takes_three_and_a_half_round_trips…`, `so_do_a_prepared_id_and_a_minted_one` |
| `an_idle_sync_takes_two_round_trips_and_asks_once_after_each_coin` | `an_idle_sync_and_a_complete_balance_cost_the_same_with_ten_coins_and_with_thousands` |
| `a_liar_that_hides_a_transactions_outputs_does_not_hide_the_change_for_good` | The same without `_for_good` |
| `what_was_never_archived_is_found_by_walking_forward` | `a_restore_has_each_payment_and_its_proof_as_soon_as_it_is_made` |
| `a_receipt_is_found_without_the_archive_once_every_spend_is_saved` | `a_receipt_is_found_by_any_copy_once_every_spend_is_saved` |
| `an_order_is_prompt_after_another_copy_has_been_at_all_its_ready_coins` | `…has_taken_the_turn` |
| `a_coin_in_a_hole_may_be_spent_so_no_balance_is_complete_but_receipts_are` | `a_spent_coin_in_a_hole_is_never_counted_as_unspent` |
| `a_restore_ends_although_a_hole_hides_the_first_input_and_the_page_of_a_payment` | `…hides_a_home_and_the_first_input_of_a_payment` |
| `a_restore_that_misses_a_page_says_so_and_reads_it_when_the_cell_reopens` | `one_slot_of_a_page_restores_it_and_with_none_the_balance_is_unknown` |
| Three tests of ids in holes | The same in `old_ids.rs`, with an old seed |
| `a_minted_id_keeps_clear_of_a_stalled_cell_that_is_not_listed_yet` | It has no slot: `an_id_in_a_hole_is_unknown_holds_no_coin…` pays one whose slot would be stalled |
| `a_page_of_dormant_notes_that_does_not_answer_is_not_passed_over`, `nor_is_one_in_a_stalled_cell…` | Dormant notes are in the store: `the_seed_finds_a_dormant_note_that_is_paid_at_last`, `one_slot_of_a_page…` |
| `a_page_whose_cell_has_reopened_hides_nothing_in_a_later_stall` | `a_parent_whose_cell_has_reopened…` |
| `other_spenders.rs`: four names | Its kills now check that a `complete` look has the true amount once two homes have the intent. No copy asks after a coin |
| `undecided.rs`, `watchers.rs`: six names | "Head" or "entry" for "page", and "history" for "chronicle". Bookings go through the same fold as values |
| `a_command_gets_an_address_and_a_booking_beside_a_busy_server` | `…and_a_cancel…`; bookings are in `payouts.rs` |
| `a_new_payment_cannot_choose_a_key_that_binds_no_memo`, `a_key_that_binds_no_memo_has_one_memo_on_every_copy` | `a_key_that_binds_no_memo_pays_a_new_seed_with_none`, `an_old_seed_gives_such_a_key_one_memo_on_every_copy` |
| `a_send_killed_at_any_message…`, `an_id_that_is_said_to_be_unpaid_stays_so…` | The same, with the members of each home for those of a coin and an id |
| `a_stuck_coin_blocks_no_other`, `a_copy_that_is_offline_looks_and_changes_nothing` | A restore or a look now has the true amount, where it said that it was not complete |
| `a_stuck_inbox_blocks_no_other_recipient…` | The send no longer succeeds before its note is posted. See also `telling.rs` |
| `src/formats.rs` | Old encodings are pinned in `src/migrate/formats.rs`, and new ones here |

## Deleted

| Tests | Their promise | What holds it |
|---|---|---|
| `unread_pages.rs`, `missed_pages.rs`: 21 | A stalled page makes no short balance `complete`, hides no address, repeats none, and changes no name's value | `homes.rs`, where one cell hides nothing, and two homes make everything unknown |
| `unread_pages.rs`: 6 of the register and of names; `old_payouts.rs`: 6; `cancels.rs`: 2 | Payouts are booked once, and cancelled by name | `payouts.rs`, `src/payout`, and `stalled_payouts.rs` and `upgrade.rs` of the commands' tests |
| `hidden_pages.rs`: 30; `chronicle.rs`: 5 | Copies agree on which payment completes an invoice, and a stall stops no event | Events need no order: `crates/serve/src/books/tests.rs` and `lab/thistle-lab/tests/shop/holes.rs`. Leases and closed places are gone |
| `chronicle.rs`: 7 of old stores | An upgrade loses no payment or value | `upgrade.rs` of the commands' tests, on stores that the releases wrote, and `old_wallets/`, which also has old pages beside a stall |
| `an_old_watch_only_store_keeps_a_value_whose_page_is_stalled` (expected to fail), `…without_values_needs_no_page_again` | An upgraded watcher is complete beside a page that it had read | `a_store_that_had_read_a_hidden_page_fills_the_gap_for_every_copy`, `a_watcher_of_the_first_format_with_no_values_needs_no_page_again` |
| `a_repeat_that_recalls_a_payment_archives_its_payee` | A repeat gives a lost plan's payee to every copy | `a_repeat_recalls_whom_a_lost_plan_paid_for_every_copy` |
| `a_copy_knows_of_another_writer_only_while_its_pages_come` | None: the call is gone | |
