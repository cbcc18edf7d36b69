# A liar could make a new mark look like an earlier release's

**Found by** the simulator's author (a model), by reading. It has not been shown on real processes.

**How it shows.** A member copies a spend first from a liar, whose mark does not say that it rests on settles. Honest members' fuller marks back that one, and do not replace it later.
If enough of a group has copied it so, the audit checks that the spend's parents are saved, but not that they are settled. Nodes decide nothing by this, and the sums stay right.

**Fix.** The fuller mark now outranks the other. So the words for it are kept and weighed as those for a missing mark are, and hold up their speakers' release likewise.

**Test.** `a_mark_that_a_liar_has_weakened_comes_to_rest_on_settles_again`, in `crates/rules/tests/rules.rs`.
