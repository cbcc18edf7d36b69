# Retirements stall a cell with a long inbox

**Found by** an independent tester (a model) of the core.

**How it showed.** Five of 12 nodes retired while an inbox held 60,000 notes. They went after a minute, and the cell stalled with no node silent. A payment to that wallet stayed open, and the cell had not reopened 100 s later.

**Cause.** `Standbys::are_ready` waited 60 s at most, however well a successor was getting on. [This copy took far longer](one-long-inbox-slows-a-repair.md), so three members of the new group were unsealed. Any long copy did the same.
There was a second way, which nine leavers show: a standby with notices from over 5 leavers took itself for cut off, copied nothing ahead, and said that it was ready.

**Fix.** A leaver [stays for any time](../long-inboxes.md#leavers) while its successor copies and over `f` of the new group are copying, silent or about to go. A notice always counts.

**Cost.** Of several leavers, all but two wait for the slowest copy that they need. A leaver of 0.7.0 still goes after a minute.

**Tests.** In `crates/node/tests/node/long_inboxes.rs`: `leavers_wait_for_successors_that_copy_a_long_inbox`, `no_number_of_retirements_stalls_a_cell_however_long_its_copies_take` and `two_liars_that_copy_for_ever_hold_a_leaver_for_a_minute`.
