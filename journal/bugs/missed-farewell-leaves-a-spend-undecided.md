# A missed farewell left a spend undecided

**Found by** an independent tester (a model) of nodes, and by the simulator's seed 9159324. It came with [abstentions](saved-spend-denied-after-a-handover.md).

**How it showed.** A payer burnt its key when two members had marked the recipient's settle. Later one member was down while another retired.
From then on the settle had 2 marks, 1 doubt and 4 denials. The wallet was never `complete`, and each `sync` took 30 s and exited 1. No money was lost.

**Cause.** For a node that lacked a leaver's farewell, the leaver could still second the word. So that node abstained for good.

**Fix.** Each member says before which view it knows the spend not to have been saved. A node takes the latest that `f+1` present members have come to.

**Tried first.** That alone let one member that had slept through a whole group rule wrongly, and with `f` liars convince all others. So a witness now names the groups that it has had,
and counts only if those are ruled out too. Taking a retired seat for a denial would [deny saved spends](evicted-marker-counts-as-a-denier.md), since a seat is given up before its records are handed over.

**Tests.** `two_lone_marks_are_ruled_out_by_a_member_that_missed_a_farewell`, in `crates/node/tests/node/inherited_marks.rs`. The scripts `due-denial` and `sleepers-denial`,
with the mutants `rulings-stay`, `ruling-of-one` and `sleeper-denies`.

**Cost.** A newcomer depends on `f+1` members that lack the mark and were there before it. It asks them while it copies ahead.
