# Two browser tests failed now and then

**Found by** CI, in `books_that_are_behind_their_wallet_allow_no_second_try_unasked`, and by a developer's run of all browser tests on an overloaded machine.

**How it showed.** The first test clicked "Send it anyway", and nothing was sent. In the second, `a_cancel_outlasts_a_closed_tab_and_damaged_records`, the driver could not type into the send form.

**Cause.** Both were faults of the harness.

- WebDriver finds a button's place, and presses there in a later step. The page's next poll adds a banner and a sentence, which move that button down by 83 pixels. A press after the move hits something else, and the driver reports success. The failing run kept no trace of where its click went. It is inferred from the measured move, and from a page that moves on purpose, on which 1 click of 50 hit the wrong button. 154 clicks on the real page all hit.
- The second test learns from the wallet's API that a cancel has ended. The form stays shut until the page's own next poll learns that.

**Fix.** `Browser::click` keeps a miss from the page and aims again, so the element gets exactly one click. `Browser::fill` waits until its field is open. No assertion, limit or workload changed. A click that something covers used to fail at once, and now fails only if the cover stays.

**Test.** `a_click_reaches_its_button_once_although_the_page_moves` failed twice in two runs before the fix.

**Cost.** Two more calls to the driver for a click, and one for a field.
