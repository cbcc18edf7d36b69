# The wallet's tests on settles

A model that had not written the payer's settle ported the wallet's tests to it. Times are round trips on the virtual network.

## Faults that it found

| Fault | How it was known | Fix |
|---|---|---|
| All notes of a transaction shared one wait of 30 s. A note that the payer's view key posted early used it up, and two liars and a slow member then gave a `complete` balance without a reported payment | `an_early_note_that_was_contested_does_not_use_up_the_wait_of_the_true_one` failed | Each note has its own wait. Sharing guarded little, since another contested transaction costs one unit |
| A note that came from the log, or had waited for a stalled cell, got no such wait at all | By reading | Only a note that this store has seen contested gets the short one |
| Hints went only with one input, so two inputs took 5 where they had taken 4 | `a_sync_slows_no_later_command`, `a_busy_payer_with_only_small_coins_keeps_up` | A hint for each address and input, up to 64 |
| A batch of over 64 lines to one shop got no hint | `a_busy_payer_with_one_coin…` reached its bound of 9 | Addresses are counted, and not lines |
| A node compared rosters only at its poll, so it took no certificate for its first 3 s | The same test: 6.9, against a bound of 6 | It compares when that is due |
| A burst used up its ready coins 4 ms apart, and then waited for change | The same test: 9.30 at first and 7.05 later, against 9 and 7 | The gap grows as coins run out: 8.01 and 5.02 |
| Notes of a later version stayed parked for ever, and each lengthened the rest between looks | By reading | Looks skip them, and they are shelved after 30 days |
| An old open transaction that a look had seen saved was reported with no settles | By reading | It is settled all the same |

## Replaced

| Old | New | Why it is as strict |
|---|---|---|
| The first six tests of `dormant.rs`, `a_look_asks_after_parked_and_dormant_notes`, `a_clock_that_was_wrong_hides_no_payment` | `old_wallets/unpaid_notes.rs`, and `the_log_keeps_a_contested_note_until_it_is_paid` | The same checks, on the two kinds of note that still wait |
| The last three of `dormant.rs` | `three_thousand_unpaid_parents_cost_later_looks_nothing_and_leave_each_complete` | No reads, and every answer is complete. For inherited notes see below |
| `a_payers_write_does_not_queue_behind_settles_that_wait_for_their_parents` | `…behind_reads_that_wait_for_their_settles` | Those are the requests that members now hold |
| `a_payment_that_was_final_before_a_stall_is_credited` | `an_old_payment_that_was_collected_before_a_stall_is_credited` | Unchanged for old keys. For new ones see below |
| `a_payment_whose_settle_is_aimed_at_a_hole…`, `a_watch_only_copy_counts_a_paid_note_as_pending…`, `a_dead_note_for_the_same_key…`, the last four of `false_proofs.rs` | The same, with old keys or spends that are marked the old way | Only those can be pending, or spent with no settle |
| `two_that_fall_silent_as_two_others_return_make_most_wait_for_one_resend` | `nor_do_two_that_fall_silent_as_two_others_return` | The same 8 worlds, with a bound of 4 and not 80 |
| Both tests of a payer who comes back | The same names | A real wallet dies before its spend, in place of an early note |
| The first two of `floods.rs`: under 100 spends written | The same names | None is written, and each note costs one question |

Other tests now post their note after its spend, lose `Settle` where they lost `Write`, or expect a proof or a watcher's payment to be final at once. Exact times are the same or lower.
`interrupt_collection` holds back three of its four transactions, since 4,000 notes are now credited at one moment.

## Not as strict

| Test | Before | Now |
|---|---|---|
| `a_settle_that_is_saved_long_after_its_parent_burnt_is_credited`, now `…is_credited_by_import` | The log kept the note | It is junk, by design. Its payer has signed twice, and a member has lied |
| `three_honest_marks_are_not_final_until_they_have_spread` | The watcher was incomplete meanwhile | It is complete, with a waiting note |
| `one_honest_mark_and_two_liars_are_not_final` | `Burnt` | `Unavailable` beside the liars, as for three honest marks, and `Burnt` without them. It now checks that its lies were told |
| `a_payment_whose_settle_is_stalled_may_be_final…` | A copy credited a final payment while its payer's cell was stalled | It says `has_stalled_records` until that reopens |
| The scenes of `homes.rs` | A hole spared the inboxes | It spares the payer's key too. Coins from one transaction now share that parent, and freeze together |
| Thousands of notes that are unpaid for good | One read for each parent, once dormant | Inherited ones are [a known issue](bugs/undecided-junk-never-sleeps.md) |
| Requests of a `send` | 56 in 0.4.0, and 84 to 112 with the log | 94 to 122: 7 for the settle, and 3 hints |
| Requests of a `sync` with one receipt | 99, and no page in five syncs | 99, and 120 for one of the five. An entry holds its coin's origin, so pages fill sooner |

The counts of 0.4.0 cannot be met. The log's `Prepare` and two heads take 49 requests, and the spend, the settle and the note 21.
A command still exits 2 round trips after its receipt, where 0.4.0 took 1: one for `Ended`, and one for the head that says that it rests. Sending both as one head was not built. A `sync` takes 5, where 0.4.0 took 6.

## Checked

An independent tester (a model) compared the first five rows with the settle's design. Each follows from it. The first three need a payer that has signed twice, and the fourth and fifth a stalled parent.
None lets a wallet deny a payment that an honest payer has reported.

The watch-only page's test had come to fake its pending money in the browser, so no test had the API report any. It now has real pending change, left by a copy that died.

The counts of requests are pinned exactly, as before, and what they gained is the price of three homes and a settle. A `send` has since fallen to between 80 and 108, and exits with its receipt.
