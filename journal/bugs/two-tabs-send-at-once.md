# Two tabs whose Sends met paid twice, with no question

**Found by** an independent tester (a model) of the fixes to the page.

**How it showed.** The server was frozen for 2 s. Send was pressed in one tab, and a second later in another, with the same payment. Both paid in 2 of 4 tries.

**Cause.** Each tab looks for equal payments and then posts its own. The gap is a few milliseconds, which no person was thought to hit. But anything that holds both tabs up lets them go on in step.

**Fix.** The wallet looks for [twins](../one-rule-for-twins.md#who-looks) itself, in the step in which it takes the order (`unless_twin`). The second Send gets a 409, and its form asks.

**Tests.** `page_twins::of_two_browsers_whose_sends_meet_one_pays_and_the_other_asks`, and `twins::of_equal_payments_that_meet_one_is_taken_and_the_others_keep_their_ids`.

**A first fix** had each tab hold a Web Lock, named after the terms. That left out two browsers, and pages on plain HTTP.

**At two copies** both Sends were still paid, since an order that waits is in no log. Now [the condition stays with the order](../one-rule-for-twins.md#two-copies), and is judged again before each proposal.
The tests are `page_twins::of_two_copies_whose_sends_meet_one_pays_and_the_other_asks`, and in the wallet's `twins`, `of_equal_payments_at_two_copies_one_is_paid_and_the_other_is_told_of_it` and the two after it.
