# Kept junk made a burn later than the promised minute

**Found by** an independent tester (a model) of the core, with liars.

**How it showed.** A stranger with 61 addresses left 3,008 spends whose parent stayed undecided beside one liar, so every member kept them. The halves of a
double spend then went to the two sides of a cut. The key read as absent for 74 s after the healing.

**Cause.** A kept spend paused 20 ms for each spend that was kept before its next parent check. The reserve that
[double-spend-answered-but-never-burns](double-spend-answered-but-never-burns.md) added made that 61 s, and the wait for a turn came on top.

**Fix.** The pause is at most 10 s. Turns come within 30 s, and a check takes 3 s.

**Test.** `halves_meet_within_a_minute_however_many_other_spends_are_kept` in `crates/node/tests/node/answered_halves.rs`.

**Cost.** A node that keeps over 500 spends checks their parents more often. The window of `repeats.rs` still bounds how many checks run at once.
