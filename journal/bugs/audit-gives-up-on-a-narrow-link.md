# An audit gives up behind a narrow link

**Found by** an independent tester (a model), on real processes. Release 0.4.0 has it too.

**How it shows.** A first audit of 13 healthy nodes with 1,350 spends, 60 ms away, ends `incomplete` after 35 s if what reaches the auditor is policed at 4 Mbit/s with bursts of 64 KB. Without the limit it is sound in 1 s. No verdict is wrong.

**Cause.** By reading, the sweep lists 16 slices at once, and gives a zone up after 10 steps of 3 s that each start afresh.

**Since then.** Members list digests, and each spend is fetched once. That leaves the cause: with 3,326 spends, real processes still ended `incomplete`.

**Test.** `an_audit_behind_four_megabits_with_a_short_queue_is_sound` has 1,350 spends, and now passes. `so_is_a_longer_audit_behind_four_megabits` has 6,000, and passes since a listing goes on while a slow link carries it. `so_is_one_behind_one_megabit_with_loss` has 3,400, at 3% loss.
On 13 real nodes, behind `tc` at 1 Mbit/s each way with 3% loss, an audit of 3,928 spends was sound after 115 s. It had received 14.0 MB, which fills that time.

**It came back** when a change to the nodes shifted that test's timing, and 2 of 8 seeds then gave up with nothing read. A listing began anew after 3 s, before any of its pages had shown that the link moved. The pages that it had given up then filled the link, and showed nothing either.
Now a listing that stands still looks its zone up, and goes on unless that has changed. All of 14 seeds pass. Longer waits between new starts mended only one of the two. `so_is_one_whose_first_pages_take_long_to_show_that_its_link_moves` has the other.
