# Testing the testers' fixes after 0.6.0

An independent tester (a model) had half an hour for the fixes that other testers had just made. The machine was overloaded, so no time was judged.

## What broke

[A backup's rescue calls a paid order dropped,](bugs/backup-calls-a-paid-order-dropped.md) now even after the homes return. It is open.

## What held on the real programs

- **`synced.N`.** Seven nodes of 0.6.0 were upgraded, and killed after each write of the first padding, on ext4 and on tmpfs. All seven were then killed together under payments, up to six times. None counted as a copy, and each payment was made once. No power was cut.
  The file's length wraps at 8 KiB. So a tool that tracks renames by size alone is missed if the backup is a multiple of 4,096 syncs old.
- **Bare rows.** A payout of 1,502 rows was killed once booked, and so were two nodes. Another copy refused a row's request, paid an unrelated one and a payment with its own id, and finished the payout. All balances were exact. A program without the fix paid that request twice.
- **The mark in seeds.** Releases 0.5.0 and 0.6.0 restore the new words, and 0.6.0 pays with them. Words of 0.6.0, restored by this release, refuse `payout`, `--hold` and `cancel --for-good`, and the old copy goes on paying.
- **Fault runs.** `copies-race` kept every promise over 3,291 requests, 1,234 of them killed. It ran before the fixes of seeds, old payouts, limits' dates and draws.
  `town` ran after them, and kept every promise over 8,900 commands, 11 faults of nodes and 186 stops of servers. Its daily limit refused 405 requests.

## What was only read

- The rule for bare rows reads whether a payout is held and an item unpaid. Both follow from the log, also for adopted payouts.
- A joiner that waives sooner cannot draw twice. The second key's group, and not the joiner, finds that the first key saved no draw.
- Daily limits in parts and by two dates, the page's lock, and the cancel with a `+`. That cancel now also closes the other reading when the first has paid, which pays nothing.

## The guards of `rescue`

Three that [no test noticed](testing-wallet-after-0.6.0.md#the-guards-of-rescue) now have one, each seen to fail without its guard: that an intent's coins can be read and have signed no other, that a signed coin is not swept, and `would_pass`.
The fourth, that no other spend names an intent's coin, still has none. Such a spend also marks the head as outdated, and two decided intents share no coin.

If only a later coin of an unknown payment has signed, nothing names the first, and the words sweep it. The later one is then withheld for good, although the folder with the plan could have finished that payment.

## Changed tests

| Test | Verdict |
|---|---|
| `the_trace_of_progress_keeps_the_layout_that_0_6_0_reads` | As strict. That release reads just these 512 bytes, and they must still parse whole. |
| `a_node_outlives_an_unreadable_page_anywhere_in_its_store` | As strict. The first page must still be cured. The hole is new, and the node must outlive that too. |
| `equal_questions_of_several_tabs_do_not_wait_for_each_other_in_an_outage` | Sound. It counts held requests, and no time. |
| `listed_stalls.rs` | Its workload is that of 0.6.0 again. A payer with a frozen coin may now wait and cancel, and the final balances check that the cancel was true. |
| `strand_the_rent` | The same steps, moved into a function. |
| `neither_a_refused_run_nor_a_status_finishes_a_killed_payout`, `upgrade.rs`, `stalled_payouts.rs`, `old_payouts.rs`, `served.rs` | As strict or stricter. They gain checks, a parameter, or the `wallet upgrade` that a restored old wallet now needs. |
