# An older folder's rescue pays a payment that has lost

**Open.** It needs two copies, and a last home that heard only the first of them.

**Found by** the author of `rescue` (the cancel), and an independent tester (a model) (the second payment).

**How it shows.** A copy proposes `rent`, which reaches only one home. A second copy cannot reach that home, and cancels `rent` through the other two, or pays it with income that only they record.
Those two freeze. A rescue from the first copy's folder then pays `rent`, though it was cancelled or paid. The folder that was used last does not.

**Cause.** A rescue finishes an unsigned intent unless the spend of some coin that it knows shows the last home outdated. A cancel leaves no spend, and nor does a coin that the folder cannot know or read.

**Tests.** `an_intent_that_has_lost_to_a_cancel_is_not_paid` and `an_id_that_has_been_paid_with_unknown_income_is_not_paid_again` in `crates/wallet/tests/wallet/rescues.rs`, both expected to fail.

**Why no check can mend it.** The folder, the last home and every known coin look the same as when the second copy never ran. They also look the same as when that copy adopted the intent, and died with its spend at two slow members.
So each rule fails one of the three:

| Rule for an unsigned intent | Fails |
|---|---|
| Finish it, as now | Pays what was cancelled or paid. |
| Withhold its coins | Strands the money of a lone server that was paying when its homes froze, which is the usual case. |
| Sweep its coins | Burns them if a slow member has the spend. |

The last would be nearly safe after a read of all seven members of each coin. It also needs a way to take back a folded intent, and was not built.
