# A double tap on Send paid a request a second time

**Found by** an independent tester (a model) of the page and the browser wallet.

**How it showed.** A request that had been paid was pasted, with Send 10 to 40 px above a phone's bottom bar. Two taps paid it again.

**Cause.** The answer stood below Send, so the page scrolled it into view. That brought "Pay it a second time" under the finger.

**Fix.** The scroll is deleted. The answer stands above Send, so it appears where the finger is and pushes the buttons away.
A browser can also move the page by itself, so the form's three buttons ignore the second click of a double one, as the rows' buttons did.
A delay before the button works was considered and dropped: a slower second tap would beat it.

**Test.** `page_repeats::a_tap_on_send_brings_no_second_payment_under_the_finger`.

**Cost.** Near the bottom of the screen, the person scrolls to reach the second button.
