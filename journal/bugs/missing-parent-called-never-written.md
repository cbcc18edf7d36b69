# A parent that two members held was called "never written"

**Found by** CI: `an_unsaved_parent` failed now and then, and in 6 of 60 runs on a busy machine.

**How it showed.** Two members mark a spend while the other five are paused. Just after those resume, its child was refused because the parent "was never written", or the parent read as absent.

**Cause.** A reading ends at five denials. If those five answer first, and the spend has yet to reach them, the reader sees no trace of it. That is all that `Absent` and `ParentMissing` mean,
and the manual says so. But the refusal's text claimed more, and the test relied on a marker answering before the last of the five.

**Fix.** The text says that most of the group lacks the parent. The test waits until one of the five has the spend, and then asserts what it did before. It passed 200 times of 200 on a busy machine.
Waiting for all seven members would make every read of an unspent key wait for a dead one, and was not tried.

**Cost.** None. **Test.** `an_unsaved_parent`, in `lab/thistle-lab/tests/nodes/refusals.rs`.

**Checked by** a reviewer (a model) who did not write it: as strict. The assertions are the same. Any five denials now include a member that has the spend, so no order of answers gives another result.
The wait also requires that the spend spreads. It passed 30 runs of 30 on a busy machine.
