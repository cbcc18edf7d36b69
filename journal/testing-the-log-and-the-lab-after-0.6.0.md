# Testing a busy leader's log, and the lab's excuses

By an independent tester (a model).

## The log

`crates/log/tests/log/busy.rs` kills a busy leader at 24 moments, with its pages slow or lost and one home cut off, and lets a copy that appends or one that does not take over.
Another script has a deposed leader read. A new storm adds bursts with lagging pages to the liars, stalled quarters, lost power and restored folders.
In 416 seeds of it and in the scripts, no copies differed, no folded entry was lost, and no head named a missing page.

**Found:** with 13 KiB of small entries, its links and its seals, a head outgrew the 16 KiB that a request can leave out, and then travelled whole.
The test of the longest head had stopped at 9,000 bytes. It now fills the head, and such a value starts anew.

**Not tried:** the real program of 0.6.0, which cannot read an appended head at all.

## By reading only

- Spaced syncs only sleep before a turn. The order of commit and answer is as it was.
- A batch proves a fact only by `f+1` members of one group of the listener's own roster.
  No level is checked on receipt, so at level 1 one lying teller or juror can make honest tellers send batches. Release 0.6.0 cannot decode those.
- The quick eviction's new rule only withholds votes.

## The lab

| Change | Verdict |
|---|---|
| A burn's clock stops beside a liar and two lost members | As strict within the premise: that group has over `f` faults, and the clock restarts when it has not |
| An incomplete audit was excused if any group had stalled | Too loose: it skipped the count of spends everywhere. It is now excused only cell by cell |
| A run ends 15 s after the last progress beside frozen cells | A payment that would have finished later counts as `unfinished` |
| Unfinished payments are left out of the waits within the premise | Too loose: it left out all, in every stage. `final_ms_with_unfinished` now gives the bound |

An older rule also hid waits: a breach excused slow payments of *earlier* stages. Now a payment counts if it was slow before any breach, and a breach does not excuse what was final before it.
Figures within the premise from before this change may be too low. `final_ms` always had every payment.

**Still loose:** a breach excuses its addresses until the run's end, even once it is repaired. And beside a frozen cell, no unfinished payment is a violation.
Both were [mended later](tests-removed-in-0.7.0.md#the-lab-beside-stalled-cells).
