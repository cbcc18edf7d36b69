# A new group can deny a saved spend (open)

**Found by** reading, while fixing [denials](final-proof-denied-beside-liars.md). It has been shown only on the virtual network.

**How it shows.** Two liars and three honest members save a spend. Two of the three cannot reach the other members, and the third leaves. The newcomer
has only one word for the mark. With the liars and the two members that missed the write, it makes five denials, and the spend reads as unsaved.
Nothing is lost, and the mark spreads once the two are heard. It takes more than 2 faulty members.

**Cause.** Five denials rule a spend out only in the group that saved it. A reply does not say that its sender holds a word which could still be seconded.

**No fix was built.** A member could abstain while it holds such a word. If it did so for good, two lone marks and one dead member would leave a spend undecided for ever,
and its recipient's wallet incomplete, with no liar at all. If it gave up after two minutes, the wrong answer would only come later.

**Test.** `a_newcomer_that_has_only_one_word_for_a_mark_is_not_the_fifth_denial`, expected to fail.
