# The tests that 0.5.0 replaced, checked

An independent reviewer (a model), who wrote none of the changes, compared every test with its form in 0.4.0. The authors' lists are for [the wallet](replaced-wallet-tests.md),
[payouts](payouts-in-the-log.md) and [events](events-without-an-order.md). A verdict comes from reading unless it gives a run.

## Promises that had lost their guard

| Promise | Now held by | The product |
|---|---|---|
| An upgraded store's unposted and waiting notes are not lost | `old_wallets/notes.rs` | Passed |
| A cancel does not deny a batch of 0.2.0 whose name cannot be checked | `old_wallets/nameless_batches.rs` | Passed |
| An order is not proposed into an outage. That now takes `check_first` | `an_order_that_checks_first_proposes_nothing_in_an_outage` | Passed |
| The last release refuses a node's store. The test still compared with 0.3.0 | `every_store_that_this_release_writes_bears_a_format_that_earlier_ones_refuse` | Had not raised its format, as a tester (a model) also found. It has now |

## Looser, because the design gives something up

| Test | 0.4.0 | Now | In the manual |
|---|---|---|---|
| `a_busy_payer_with_one_coin_soon_stops_waiting_for_change` | From one coin at 500 a second: under 6 round trips, and under 5 after 0.4 s | Both its limits and its warm-up grew. A run: 8.8 at worst, and 5.6 after 0.8 s | [Coins](../docs/wallet.md#coins) |
| `a_coin_burnt_by_other_software_is_reported_and_blocks_no_other` | The largest coin was burnt | Its workload changed. With the old one a `complete` balance counts the burnt coin, which `one_that_no_payment_has_chosen_counts_until_one_does` now pins | [Promises](../docs/promises.md#wallets) |
| `a_server_that_is_cut_off_proposes_only_its_first_order_and_can_cancel_both` | A cancel always beat an order that was made in an outage | A server's first order may win | [Shops](../docs/shops.md#a-round-trip-less) |
| The counts in `round_trips.rs` | 56 requests for a send, and one round trip to exit | 84 to 112, and two | [Paying](../docs/wallet.md#paying) |
| `a_shop_that_went_through_each_release…`, for an expected failure | Upgraded and restored books were to complete an old invoice alike | They do not, which is [a checked limit](bugs/old-books-never-complete.md) | [Shops](../docs/upgrading.md#old-invoices) |
| The shops' `copies.rs`, and the checker's `event_meaning` | Copies gave equal events | They agree on ids, amounts and completions. Dates, order and running totals are their own | The changelog |

## Put back since

The one who put them back (a model) wrote this section.

| Test | Now |
|---|---|
| The log's own: 2 MB in 50 s and not 70, a home that dies at 1,000 ms, runs that each append, a fold that fails with no entry | Each passes in its first form, beside the later one where that differs in its scene |
| The probes' scene | It has 8 rounds of equal amounts again, and 48 spends. Only the test of the change's place keeps the longer one, since it needs 10 payments with change |
| Stuck merges, with `Accept`s lost | `merges_that_the_log_never_took_lower_no_balance` checks the balance after each sync. Those syncs now say `Unavailable`, and so count no merges |
| The shops' `copies.rs` | All compare a completion's `key` again, and two a payment's `invoice`. Whole events are [compared after a rebuild](bugs/one-event-has-two-bodies.md) |
| [The cold burst](bugs/cold-burst-waits-for-pages.md), [an order in an outage](bugs/order-is-proposed-into-an-outage.md), [two returning members](bugs/returning-member-waits-for-a-resend.md) | The bounds of 0.4.0 are back, in tests that are expected to fail |

## Changed, and as strict

| Test | Why it stands |
|---|---|
| `two_that_fall_silent_as_two_others_return_make_most_wait_for_one_resend` | The old test was wrong: its bound held by the luck of one world. Run in 8 worlds, 0.4.0 exceeds it in 6, with 10 payments of 168, and the log with 11. The worst is 57.5 round trips for both. The replacement had no upper bound, and now has the README's 80 |
| `an_intent_that_another_copy_has_overtaken…`, whose orders were swapped | Run in the old order, no intent loses its coin, since the smallest coin is now chosen. The swap restores the scene |
| `a_run_that_is_ending_waits_for_its_turn…`, which no longer requires a wait of over 5 s | No turn now takes that long |
| `other_spenders.rs`, `holder.rs`, `freshness.rs`, `stalls.rs`, `holes.rs` | They require the true amount where they took "not complete". A head that two homes lack is excused, as an undecided slot was |
| `stuck_merges_that_wrote_no_spend…`, which drops the merges' writes | An idle sync no longer merges. It requires the same 128 stuck merges, in two syncs for three |
| The tests of pages, flags, leases and the chronicle | `homes.rs` and `old_wallets/` ask the same of homes and of old pages |
| `stalled_payouts.rs`, `leave_waiting` | A takeover needs no `--again` only where the log shows that the batch has no intent. The kill now lands on the sync that stores the order |
| `neither_a_refused_run_nor_a_status_finishes_a_killed_payout` | Its file gained a line break, so that it is still refused for its funds |
| The shop's `api.rs` and `page.rs`, `other_versions.rs`, `sockets.rs` | They follow new paths, a documented 400 and the wire version |
| The probes' scene, with 12 rounds for 8 and unequal amounts | Equal amounts now make no change, so the test of its place had too few cases. Its bounds are the same, and the audit still counts 6 spends a round |
| `stop_at` in the join's tests | It silences the trustees, so those tests get no help from the escrow |
| The join's tests of release 0.1.0 | One expected failure is fixed and asks more. The other pins [a proved limit](bugs/first-release-ticket-expires.md) |
| Seed 9714124, now a script in the join's `stalls.rs` | It is still expected to fail, with the same message |
| Seed 9710710, unchanged | Other storms have shifted. Run with its fix taken out, this one still fails with `stale_hole` |
| `stores.rs`, which now says `node moved` | Otherwise the new check of copies would hide whether stamps work |
| Three expected failures of nodes that now pin limits | Each has [a](bugs/short-rollback-unseen.md) [checked](bugs/liar-keeps-a-cell-shut.md) [proof](bugs/silent-liars-in-an-owed-view.md) |
