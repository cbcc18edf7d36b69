# A missed farewell leaves a spend undecided (open)

**Found by** an independent tester (a model) of nodes. It came with [abstentions](saved-spend-denied-after-a-handover.md).

**How it shows.** A payer burns its key when two members have marked the recipient's settle. Later one member is down while another retires.
From then on the settle has 2 marks, 1 doubt and 4 denials. The wallet is never `complete`, and each `sync` takes 30 s and exits 1. No money is lost.
It also happens once 64 later farewells have pushed the leaver's out, and in the simulator's seed 9159324, where a newcomer lacks the farewell and the only word is a liar's.

**Cause.** For a node that lacks a leaver's farewell, the leaver could still second the word. So that node abstains for good.

**Ruled out.** Taking a retired seat for a denial. A seat is given up before its records are handed over, so that would [deny saved spends](evicted-marker-counts-as-a-denier.md).
Undoing abstentions would too, which is worse than this.

**Left to try.** Let a member say that it has ruled a word out, and take that from `f+1` members of one group. It needs a new answer between nodes, and was not attempted for lack of time.

**Test.** `two_lone_marks_are_ruled_out_by_a_member_that_missed_a_farewell`, in `crates/node/tests/node/inherited_marks.rs`, is expected to fail.
