# The page paid twice, with no question that was read

**Found by** an independent tester (a model) of 0.6.0.

| How it showed | Test in `lab/thistle-lab/tests/shop/page_twins.rs` |
|---|---|
| Tab B's Send found no server. Tab A's equal order was paid after the restart, and B's next Send paid again. One tab with a reload did the same | `a_form_that_found_no_server_asks_about_the_order_that_was_paid_meanwhile` |
| B was filled in while A's order waited, and sent just after that was paid | `a_form_that_was_filled_in_while_its_twin_waited_asks_once_that_is_paid` |
| B was held back. A cancelled and sent again, and B said "send it now" | `a_form_that_was_held_back_asks_about_the_payment_that_replaced_its_twin` |
| At 375×553, the second of three taps hit the bar's link, whose jump put "Pay it a second time" under the finger | `no_run_of_taps_at_one_spot_answers_a_question_however_the_page_moves` |

The same file has their siblings: another copy, a standby, a twin that comes after the question, and the wallet in a browser.

**Cause.** The page looked for equal payments only from a click on Send onward, in four separate ways. And the button was kept from the finger only by the page's layout.

**Fix and cost.** See [one rule](../one-rule-for-twins.md).
