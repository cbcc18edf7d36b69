# A seal that needs a crowded member takes junk

**Open. Found by** the author of the rules for [lone items](../lone-items.md), in arguing their bound.

**How it shows.** A member is crowded once it has listed over 16,384 lone items. A cell that cannot seal without some crowded member waits 5 s, and then copies 4,096 items a second from each, until it can. That happens in two ways:

- A crowded liar is needed as the fifth member, since two honest ones are away.
- A holder of coins writes over 16,384 true spends to one honest member alone, too fast for their witnesses to be copied, and two other members lie or are away.

A crowded liar's junk comes in for as long as that lasts, and stays. It may crowd the honest members in turn, so that later pauses are as long, and beside two liars longer each time. No wrong answer follows.

**Cause.** A node cannot tell a liar from an honest member with many lone marks, one of which may be of a saved spend. Beyond its room, it does not know who else listed what.

**The attempt that failed.** A seal took nothing from a member for being crowded. Then `a_member_that_hears_only_a_majority_seals_with_all_that_any_of_them_holds` never sealed, with no liar in it.
And junk still came in, as the lone items that there was room to remember were needed.

**Designs, not built.** Each would close one half.

- Ask the other reporters about each item during the seal, in place of remembering its listers. Junk then stays out while 5 honest members report, but the pause is as long.
- Have a member turn away a subnet whose writes it alone has marked. Then no client crowds it. That needs a count on the path of every payment.

**Test.** `a_seal_takes_no_junk_beside_an_honest_member_with_more_lone_marks_than_are_remembered`, in `crates/node/tests/node/junk.rs`, is expected to fail.
