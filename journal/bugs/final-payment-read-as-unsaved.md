# A read that gave up counted as "not saved"

**Found by** an independent tester (a model) who recorded clients' requests and checked them against the promises.

**How it showed.** With one member cut off from its group and two crashed, `check-proof` denied a final payment, a watch-only wallet was
complete without it, `verify` called its coin unpaid, and `audit` said sound over a third of the graph.

**Cause.** When time ran out, the read judged the answers that it had, and ignored its own note that they were not enough.

**Fix.** Such a read is `Undecided`, which every caller takes as unknown. The audit leaves that zone unverified, and `verify` gives no verdict.
That first made an audit incomplete for as long as two liars kept silent beside one lone mark, which the lab's run with liars showed. So a spend that 3
members still deny after the wait, and on which nothing saved rests, is now listed as `disputed`, and the verdict stands.
See [the other cause](final-proof-denied-beside-liars.md) for the type and the cost.

**Tests.** `an_undecided_spend_is_never_left_out_in_silence`, `five_denials_do_and_silence_is_no_denial`, `a_read_waits_for_a_mark_to_spread`, and the mutant `unsaved-on-time-out`.
