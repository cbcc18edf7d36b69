# Payouts in the log

**The problem.** A payout's booking, its batches' ids and the record of their payment each lay in another cell, and the command pieced them together. Many of its rules, and a third of its manual,
said what to do when one piece was hidden. Four bugs stayed open, and one of them paid rows twice. With [one log](one-log.md) a copy has all the pieces or none.

## What was chosen

The wallet has three entries for payouts, and the command keeps the file, the options and the printing. The rules for a healthy network are those of [the earlier design](payouts.md).

| Entry | Counts if | Replaces |
|---|---|---|
| A booking, with the batches that it takes over | No other booking, and no cancel of its name, came since its writer checked. None of those batches has an intent | The register, seven slots for each name, and a takeover in three steps |
| A cancel of a name | Its nonce is new | A stop of the name, a reading of the register, and a stop of each batch |
| A run's report of paid batches | Always | Guessing it from the archive |

| Question | Choice | The option that lost |
|---|---|---|
| What voids a booking? | A count of bookings. Payments of other payouts do not: the checks already let an open batch pay at any time | Any change to the payouts' state. A running payout makes one for each batch, and could starve a second one |
| How does a cancel stop batches? | One flag on the name, which the next booking clears | A refusal of each batch's id. It misses a batch that is booked later or read late, and each refusal that another copy has not heard of costs that copy's next run |
| When is a paid row known to its user? | When a run or a dry run has printed it | When the archive has it. Any sync did that, which was [a bug](bugs/finished-payout-taken-for-cut-short.md) either way |
| Does `--status` report? | No. It is what a user runs after a takeover was refused, and the rows that were found paid must stay guarded | |
| How are 0.2.0's payouts found? | The fold keeps the rows of each batch that pays with no booking, and its old page's place | Scanning the history in each run, and the receipts in each cancel |
| May an unbooked id of a batch's form pay? | Yes | Refusing it would stop 0.2.0's waiting batches, but also a shop whose own ids look like `payout-UUID-1`. A cancel settles the old coins instead |

**What it costs.** A refused takeover no longer closes anything, so the orders that wait in its folder would stay `unknown`, and the manual's next step would skip them. Such a run therefore refuses those orders first.
A killed payout that only `sync` has finished stays unreported, so a row with no memo to one of its addresses needs `--again` until the file is run once more.
Beside a gap in an earlier release's archive nothing new is booked, where `--again` used to pass. `--waive-old-records` is the owner's way out, and can pay hidden rows twice.

**Equal entries.** A copy that has lost its turn unawares takes another's equal entry, in the place that it proposed for, for its own. A cancel has a nonce, so none is equal.
A booking's writer asks the fold again, and a report says the same whenever it was made. A waiver covers only the doubts before it, so it could succeed and leave a later one: it now reads the log first.

**Clocks.** A run told a new cancel from an old one by the time at which this copy folded it. With the clock set back meanwhile, it booked again and paid. It now also counts the cancels.

## Checks

- 8,000 random interleavings of runs and cancels go over the real fold, with every booking repeated (`races.rs`).
- Three copies run payouts, takeovers and cancels on simulated nodes, with 3% loss, kills and old backups. CI runs 8 seeds. `PAYOUT_SEEDS=0..150` also passed.
- 40,000 rows on `devnet --nodes 12`, on 32 idle cores, four runs each in turn: 4.07 to 4.45 s in 0.4.0 (median 4.28), and 4.33 to 4.41 s here (median 4.40). A repeat takes 0.35 and 0.33 s.
  Checking the plan again after its booking takes about 0.05 s of that, and stays: it is how a run learns that its entry has counted.

The scripts of the testers (models) for payouts pass, but for two. `late-row-blocks-next-month` fails as it did in 0.4.0: the manual asks for `--again` there.
`takeover-taken-back-pays-twice` fails in its set-up. It kills a run one sync later each time, and steps over the one between a booking and its intent, since a run that finds its work half done now makes fewer.
It passes if each round of kills starts from the first sync. `a_takeover_is_not_taken_back` and `a_paused_payout_and_its_takeover_never_both_pay` hold its promise.
The project's own `leave_waiting` had the same flaw, and now pauses the run at each sync until its order is on disk.

## Tests that were replaced

Those of a healthy network moved to `crates/wallet/src/payout` unchanged. Those that need a real hidden page are in `old_wallets/payouts.rs`.

| Old | New |
|---|---|
| Of hidden bookings, names, dates and late rows, in the command's `tests.rs`: each with `hidden`, `unread` or `may_lack`/`may_hide` in its name, and `a_readable_late_row_…`, `again_…` | `no_option_books_a_row_beside_a_gap`, which refuses all that they refused, and `a_page_that_is_read_late_keeps_its_place`. Those that still apply keep their names |
| `amounts_that_an_unknown_copy_paid_…` | `no_option_books_a_row_beside_a_payment_whose_plan_is_lost` |
| `the_marker_alone_shows_…`, `a_marked_file_is_finished_only_…` | `no_row_is_skipped_of_a_file_that_0_2_0_may_have_begun`, and the tests of 0.2.0's payout in `upgrade.rs`, which read no marker |
| `of_two_bookings_of_one_id_the_one_that_was_paid_counts` | `the_first_booking_of_an_id_holds`, which is another rule. Rows that differ from what the id paid are `unknown` |
| `a_page_of_the_register_keeps_its_encoding` | `entries_and_old_pages_keep_their_encodings` |
| The wallet's tests of the register and of names' slots | `of_two_bookings_that_saw_the_same_past_only_the_first_counts`, `a_takeover_closes_and_books_together_or_does_neither`, `a_stalled_home_keeps_no_copy_from_booking_cancelling_or_knowing_what_was_paid` |
| `old_payouts.rs` | Paid batches: the two tests of payouts with no booking in the wallet's `payouts.rs`. Waiting ones: the three cancels of 0.2.0's payout in `upgrade.rs` |
| `a_takeover_counts_a_stalled_batch_as_paid_and_does_not_wait_for_it` | `a_takeover_counts_a_silent_batch_as_paid_and_closes_it`, `a_takeover_ends_a_batch_that_waits_for_a_stalled_cell_and_does_not_wait_for_it` |
| `a_cancel_does_not_claim_to_have_stopped_…`, `a_cancel_does_not_take_a_hidden_payout_…` | `beside_a_gap_no_cancel_says_unpaid_and_no_option_books_a_row_but_the_waiver`, `a_stalled_home_hides_no_booking_from_a_cancel_or_a_takeover` |
| `no_option_pays_a_row_again_under_its_id_while_…`, `a_takeover_does_not_record_a_payout_as_cut_short_…` | `no_option_pays_a_row_again_under_its_id_beside_a_stalled_home` |
