# A new group could deny a saved spend

**Found by** a developer (a model), by reading, while fixing [denials](final-proof-denied-beside-liars.md). It has been shown only on the virtual network.

**How it showed.** Two liars and three honest members saved a spend. Two of the three could not reach the other members, and the third left. The newcomer
had only one word for the mark. With the liars and the two members that had missed the write, it made five denials, and the spend read as unsaved.

**Cause.** Five denials rule a spend out only in the group that could have saved it. A later group is sure of just one honest word, and a reply did not say that its sender held one.

**Fix.** Each word on a mark that a node lacks is stored with the last view in which the node knew that spend not to have been saved earlier. In any other view it abstains:
a read gets `Doubted`, which is no denial, and a check gets no answer. The node then asks the word's groups again, and denies once too few are left who could second it.
There is no timer.

The test for that found one more fault. A zone that trailed a member's answer cancelled the reader's next question to that member, so the read ended undecided.

**Tried first.** Abstaining by a refusal. Reads then ended unavailable where they had been undecided, in 7 of the simulator's first 250 seeds, and a burnt key could not be covered, since its burn must be shown.

**Tests.** `inherited_marks` in `crates/node`, `nor_is_a_doubt` in `crates/client`, and the mutant `heir-denies`.

**Cost.** One more reply and one more table. The first read of a spend with a lone mark after a change of view takes up to a second longer.
Such a spend stays undecided while members that could second the mark are silent, [even if evicted](evicted-marker-counts-as-a-denier.md), take over 300 ms to answer, or have retired [with no farewell to that node](missed-farewell-leaves-a-spend-undecided.md).

**What remains.** A word is not passed on. So a saved spend can still be denied if two liars deny it and an honest marker [loses its disk](wiped-marker-counts-as-a-denier.md) unheard, or if three newcomers seal
on members that only have the word, while two markers stay unheard. Both take more than 2 faulty members. So does the test above, which now passes.
