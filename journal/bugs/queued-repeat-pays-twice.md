# queued-repeat-pays-twice

**Found by** an independent tester (a model) of wallets.

**How it showed.** In an outage a `send` without `--id` hung, and was typed again in a second terminal. When the network returned, both paid.

**Cause.** The second looked for untold sends only once it had the folder, and by then the first had ended its record.

**Fix.** A `send` that has paid adds itself to the log `told-sends` before its record ends. Each `send` notes the log's end as it begins, and checks what was added since by the usual rule for repeats. If it is one, it says so and exits 1. The log is emptied when no `send` runs.

Listing the records before the lock would miss a first `send` that itself waits. Comparing times would refuse honest payments after a clock is set back.

**Test.** `of_equal_sends_that_wait_for_the_folder_together_one_pays_and_the_others_are_told` and `a_send_that_waited_for_the_folder_pays_if_no_equal_one_has_paid_meanwhile` in `crates/thistle/tests/commands/late_sends.rs`.

**Cost.** Equal sends that are meant to run side by side need ids. One more write for each `send`, and no fsync.
