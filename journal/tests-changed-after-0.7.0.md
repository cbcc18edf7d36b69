# Tests that changed after 0.7.0

A fault test's limits, timing, workload and seed may not be changed to get a pass, and a wrong test is replaced by one as strict.
An independent reviewer (a model) read every line that tests, checkers, mutants, the simulator and the lab lost from 7a437386 to 367e9a84, and the changes to `docs/promises.md`.
It ran the tests marked †, and judged the others by reading. Its own changes, which the verdicts name, have had no second reader.

| Test | What changed | Verdict |
|---|---|---|
| **Nodes** | | |
| `a_newcomer_leaves_every_payment_under_ten_round_trips` † | Became an expected failure | Was easier. [The node is fixed](bugs/newcomer-copies-while-its-cells-wait.md), and the test is as in 0.7.0 |
| `World::is_at_rest` | A node may also stay aside if its status says `kept` or `on`, among 4 machines | Follows the product, but **EASIER:** it takes the node's word for `kept`. Only tests that count members would notice a false one |
| Rushes that begin with a crowd † | Each node has its own board | Needed to form a crowd. A crowd that restarts on one empty board had lost its test, and has one again. On two machines it stays until its operator acts, which a new test pins |
| Other rushes †; two tests of `stalls.rs` | The peak fell from 3 to 2, and six expected failures pass | Stricter |
| `lone_marks` in `junk.rs` †; `a_payment_stores_no_witness…` † | Deletes the witnesses by hand; is renamed | As strict. One expected failure passes |
| Four tests of `trace.rs` | Deleted with the test by times | Follows the product, which refuses such disks |
| `it_catches_up_too…`, `a_retired_nodes_backup…`, `every_metric_in_the_alerts…` | Compare more | Stricter |
| **Counts of requests** | | |
| Four in the log's `costs.rs`, `an_entry_costs…`, `a_coin_costs…`, `an_opening_writes…`, `a_command_pays…` | 7 more `Accept`s. One bound went from 18,000 to 21,000 bytes | The cost of [the third home](the-third-home.md). Exact counts stay exact, and no bound on time changed |
| `a_traceable_entry_takes_one_head…` | A copy that exits hastens its backup | Follows the product |
| **Daily limits** | | |
| The first four of `allowance/tests.rs` † | A new harness | As strict |
| `no_jumps_of_the_date…`, and the others on dates † | Replaced. Within a boot, only single jumps were tried | Was easier. `nor_does_any_series_of_wrong_dates_and_restarts` is exact again |
| `the_date_of_an_idle_run_changes_no_later_allowance` † | Deleted | **EASIER,** across a reboot. One wrong date may hold a limit longer, and an idle boot under two [erases the tally](bugs/wrong-date-erases-daily-tally.md). That is now an expected failure |
| `a_limit_is_renewed_between_runs…` | Dates renew a limit only across a reboot | Stricter |
| **Rescues** | | |
| `rescue_beside_an_unknown_spend` †, `a_silent_member_withholds_no_coin…` † | Exact amounts became ranges | Was easier, and is exact again |
| That one, `a_coin_that_has_signed_an_unknown…`, `a_thousand_coins_wait…` | A doubtful coin waits for its owner's word | Follows the product, which moves less and burns less |
| `expect_all`, `outcome`, the command's test, and four that name orders or coins | `unknown` may stand for `frozen` or dropped | Follows the product, but **EASIER:** `outcome` and `a_running_server_is_rescued…` take either, and `an_intent_that_only_the_last_home_has…` no longer meets a dropped order |
| `words_that_lead_to_no_coin…` | Lost its income | As strict: `last_home.rs` expects that income to move |
| The new `rescues/storm.rs` † | | Its rule that all money is in some field applied to 2 of 32 storms, and only those 2 are whole. It now covers what any up-to-date folder has taken in. Its excuse for a misled folder is [an open bug](bugs/rescue-trusts-a-home-that-was-stalled.md), and no seed needs it |
| **Dates and statements** | | |
| `no_payer_dates_a_payment_at_a_copy_that_does_not_know…` † | Replaced by a test whose log has income or a close | **EASIER:** with neither, [the old bug is back](bugs/payers-clock-dates-a-receipt-a-year-back.md). The old test is restored as an expected failure |
| `a_period_has_its_payments…`, `a_statement_adds_up_although…`, `a_statement_is_saved…` | Use ended days, or expect `complete: false` | Follow the product. The sums are still checked |
| `the_fold_has_no_further_way_in` | Lists `preview_transfer` | **EASIER** by that one way in |
| **Payouts, plans and sheets** | | |
| `a_month_that_was_cancelled_unbooked…` | Its half after another payout is now refused | Follows the product. The old half pinned a bug |
| `a_row_whose_old_slot_is_silent…` † | Tried only with `--again` | Was easier, and now tries both |
| `a_false_plan_is_refused` | An upkeep may have coins, and a false one is refused | Follows the product |
| Tests that named `IdUse`, `IdPeek` or `may_be_paid`; calls of `submit` and `Sheet::read` | New names and arguments | As strict |
| Expected refusals in `failures.rs`, `payout_stories.rs`, `trips.rs`, `treasury.rs` and `sheet.rs`; a review's order; the unknown version; `genesis_pays_a_file…` | Other words, codes or places | As strict |
| **The server and the page** | | |
| `every_described_operation_exists…` | Moved to `rights.rs` | Stricter |
| `a_form_that_found_no_server…`, `a_kept_cancel_wins…` | The restart comes after the payment; the order is a program's | Follow the product, whose restart refuses the page's orders |
| `a_contact_is_added_paid…`, `a_second_request_for_the_same_amount…`, `Browser::click` | Split and widened; passes; moves the mouse away first | As strict |
| **Checkers, simulator and mutants** | | |
| An audit's unread cells, in both checkers | The recorded faults must explain them | Stricter |
| The simulator's bare words and lost copies | Two excuses are deleted, with their own tests | Stricter |
| `Trial::mark_alone` † | Unchanged, but a restart no longer lost the witness, so its scripts had no lone mark and one failed | Mended by the reviewer: it deletes the witness, as `lone_marks` does |
| The town's treasurers; the lab's players | `--again` only after a refusal, and slips; deputies' spends are read back | Stricter. No day requires `refused_slips` above 0 |
| Users' copies of folders | Leave out sockets | As strict |
| Mutants | Patterns follow the code. `log-plain-entry-uncounted` names another test | As strict. None was deleted |
| The mutants `id-taken-twice` and `stop-passed-over`, after this review | A test of the fold catches them. The simulator's rival copies no longer do, in 8 seeds, nor the first in 56 more | Was weaker, by a later review (a model), and is mended. [The gate](one-gate.md) withdraws a void intent, so either mutant alone leaves the simulator's fingerprint unchanged. With the gate's check out too, 8 of 8 seeds fail: those are the mutants `id-pays-twice` and `stopped-id-pays`. The test of the fold had only trips and closes. `an_intent_is_void_after_another_of_its_id_or_a_stop_of_its_life` has bare intents and refusals |
| `docs/promises.md` | Three exceptions to a burn are gone. It now names nodes with no room, and non-members | Stronger on the whole. Those two are new in the text |

## With the work at the limits

| Test | Change | Verdict |
|---|---|---|
| The hunt for `forget-lone` | Under its junk, a quarter or more of the seeds leave the cell unsealed, on 0.7.0 too. That was called `false_reading`, and so could pass for a catch. It now fails as `unavailable`. A hunt passes over a seed that is only `unavailable` without the mutant, and says so | Catches are stricter, by a non-author. **EASIER:** such a seed no longer stops the run. The first version passed over any other failure too, and was narrowed as the reviewer asked |
| `log-no-time-to-start` | Takes out both rules that now leave a winner its time | As strict |
| `meanwhile_none_waits_10_s_in_20_long_runs` | Removed. Its 20 worlds are among the 100 of a test that no longer fails | Stricter, by a non-author |
| The lab's cheat | Goes on under a partition until an honest member has answered | Narrower, and just what is promised, by a non-author |
| The payday at a gateway | Must pass. Its wallets send marks, as the product's do | Stricter, by a non-author. It no longer covers wallets of 0.7.0, and still runs only on request |
| The lab's second sync of frozen wallets, and its excuse for the present roster | [Built, and taken out again](a-lab-for-the-full-size.md) | Easier, by a non-author |
| Seed 48 of the simulator | [Expected to fail](bugs/undecided-note-keeps-a-wallet-incomplete.md), with its exact report | The oracle is unchanged |
