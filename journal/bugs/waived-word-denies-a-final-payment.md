# A waived word let a group deny a final payment

**Fixed before any release. Found by** an independent tester (a model) of copying. The rules for [lone items](../lone-items.md) caused it.

**How it showed.** On 9 real nodes with two liars and three broken links, a marker retired, and left its word with one member. A liar had used up that member's allowance at the others. It retired too, and a final payment then read as burnt.

**Cause.** The word was lone, and was waived at the release. The argument for waivers covered a leaver's marks and not its words. A ruling clears a former member whom nobody names.

**Fix.** A member needs no allowance for a word from a node outside the group, if it has yet to rule on that spend and the speaker is as near as the 48 nearest members.
A sealed member has a mark or a case for every spend that was saved before its view, and can never rule such a spend out. So none of those words is waived.

**Test.** `nor_once_the_only_member_that_heard_a_leavers_word_has_left_too`, in `crates/node/tests/node/inherited_marks.rs`.

**Cost.** A liar outside the group can add a word for each near seat to each open case. The member relays those, so it can be [crowded](a-seal-that-needs-a-crowded-member-takes-junk.md) sooner.
