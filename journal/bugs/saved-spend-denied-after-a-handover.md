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

**Cost.** One more reply and one more table. Such a spend stays undecided while members that could second the mark are silent, [even if evicted](evicted-marker-counts-as-a-denier.md).

## Words were not passed on

The first fix left a saved spend to be denied once three newcomers had sealed on members that only had the word, while two markers stayed unheard.
It also let [a lost disk](wiped-marker-counts-as-a-denier.md) deny one.

**Fix.** A word is an item, so a seal waits until it is copied. A newcomer that has one abstains until `f+1` members say how far they have ruled.

**Tests.** `nor_do_newcomers_deny_it_once_all_who_heard_the_word_have_left`, and the script `relayed-denial` with the mutant `words-stay`.

**Cost.** One more kind of item, of about 100 bytes, which lasts while its spend is unmarked. A word proves nothing, so a liar can forge one for a member that then leaves.
Once it is [released](ticket-lost-to-liars.md#what-else-it-took), that member counts as a marker, as it would if it had been evicted.

A [farewell could still hide a group](farewell-hides-a-missed-group.md) from a member that had missed it.
