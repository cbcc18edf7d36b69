# nodes-slow-clock-renews-a-daily-limit

**Found by** an independent tester (a model).

**How it showed.** A payment was made while the nodes' date was two days behind. That was put right, the server restarted, and the token paid its whole limit again.

**Cause.** A row from before the nodes' first answer took their date alone.

**Fix.** Rows have no dates any more. They go by [one clock](../the-clock-of-daily-limits.md) of the time that has surely passed.

**Test.** `no_single_wrong_date_frees_anything_across_a_reboot` in `crates/serve/src/allowance/tests.rs`, and ten mutants whose names begin with `limit-`.

**Cost.** See that entry.
