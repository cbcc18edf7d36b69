# The tests that 0.7.0 removed

By an independent reviewer (a model), who wrote none of the changes.

Between `42397439` and `1d486207`, 141 names of tests went, of 2,487. I read each of those but the vigil's, every line that a remaining
test lost, and what `checks/`, `.ci`, the mutants and the simulator's oracle lost. Of the other helpers of tests, I read only lost lines with an
assertion or a limit. A replacement was judged by reading it or, for most of those in `crates/wallet` and `crates/thistle`, by its name and its bug's file.

## Removed

| Tests | Verdict | Now |
|---|---|---|
| Takeovers, in `payout/tests.rs`, `edit_tests.rs`, `requests.rs` and the commands | Gone with `--ignore-unfinished` | Their promises are in `payout-rules`, the wallet's `amendments.rs` and `request_rows.rs`, and [the commands' table](payout-commands.md#tests-that-were-replaced) |
| Repeats, months, expiry, gaps and lost plans, in the same files | Replaced | `repeats.rs`, `months.rs`, `requests.rs` and `earlier_releases.rs` of `payout-rules` |
| `who_follows_the_manual_…` | **Lost:** no other fast test edits rows that are alike, over several months | Restored in `payrolls.rs`, with amendments |
| `the_same_rows_are_paid_again_…`, `rows_that_equal_paid_ones_…`, `a_payout_that_was_corrected_before_…` | **Lost in part:** some misnamed ids, equal rows, and two runs that must be paid | Restored in `payrolls.rs` |
| `no_edits_slips_or_kills_pay_a_row_twice` | **Weakened** from 7 commands to 3, of which the first was always right | It also plays 2,000 runs of any 7 |
| `payout/races.rs` | Replaced | `payout_storms.rs` for one id, `three_copies_…` (64 worlds, from 8) and the fold's tests of void changes for several |
| `payout/fold_tests.rs`, and 0.2.0's files | Moved or replaced | `books/src/fold/payout`, `old_wallets/payouts.rs`, `old_payouts.rs` |
| 5 of `refused_payouts.rs` | Replaced, with rows and orders for batches | The same file |
| The 9 of `checks/tests/test_payouts.py` | Gone with the refusals that they judged | 5 tests of `unfinished`, `corrections` and `amendments` |
| `vigil.rs`, `flag_day.rs`, `a_node_that_ignores_other_versions_…` | Gone with the wait for 0.4.0 | |
| `keys_are_agreed_a_few_at_a_time_…` | Gone with keys agreed ahead | |
| 6 of `restores.rs` | Gone with the promise that 0.5.0's store is no copy | The reverse: `a_store_that_0_5_0_ran_last_is_a_copy_…` |
| 2 of the last balance, and one assertion of it | Gone, since that balance is never called complete | The checked balance's tests |
| 2 of orders that wait for inboxes | Gone with that wait | `no_order_waits_for_the_inboxes_…` |
| `a_request_under_a_future_date_…` | Replaced, and no longer expected to fail | `a_server_that_starts_under_a_future_date_…` |
| `a_copy_is_often_complete_…` | Narrowed to a sync, and still expected to fail | `a_sync_is_often_complete_…` |
| `one_sync_merges_…`, and 4 tests of `sync` that call `refresh` | Replaced: the bounded pass is now `refresh` | |
| 5 others | Renamed, or stricter | |
| The mutant `log-first-request-to-two` | Gone, since asking two homes first is now the rule | |
| `.ci` | Every step remains | |

## Looser than before, and left so

- The town's treasurers always pass `--again`, since a cancel puts later payouts to the same payees in doubt. That run no longer notices a needless refusal of a repeat. `checks/user` still does.
- `a_payout_killed_halfway_…` asks only that a slip's refusal names the payout, since the cause now depends on the moment of the kill.
- `one_empty_page_does_not_make_a_busy_log_quiet` runs only at level 1, and with 64 entries for 40.

## The lab beside stalled cells

| Excuse | At `42397439` | At `1d486207` | Now |
|---|---|---|---|
| An unfinished payment | Any, if any group stayed stalled | The same | Only one that [can depend on such a cell](../docs/lab.md#what-a-stalled-cell-excuses) |
| Frozen coins in a last balance | Never | Any, if any group stayed stalled | Only in a wallet with a coin that needs such a cell |
| Giving up on payments | After 120 s | After 15 s beside a frozen cell | After 15 s only if all are excused |
| A slow payment at a breach, in the figures | Ever | From the breach on | Only while the breach lasts |
| An audit's unread cell, a burn beside a liar and two lost members, an eviction with no jury | Never | If that very cell or jury is stalled | The same: nothing is promised there |
| A repair in a stalled cell | If it stays stalled | At once, beside a provider | The same: a restart has a probe of its own |

With every datagram lost beside stalled cells, the lab called none of 40 unfinished payments a violation, and now calls 15 so.
Three runs of `target` on 56 to 60 nodes lost a provider, which stalled 5%, 11% and 24% of the addresses. The stricter rules found no violation among
397 excused payments and 855 wallets with frozen coins. They were not run at the full size. The rules for frozen coins and for breaches have only unit tests,
and the longer wait has no test.

**Still loose:** a wallet with one such coin has all its unfinished payments and frozen coins excused, which will often be so for the top payer.
A run that strikes no machine and has no flood follows no coins. An audit that cannot finish at all is excused beside any stalled cell, as at `42397439`.
**Too strict:** two stalled places of one page of a log excuse nothing, since the lab does not know its pages.
