# "Send it again" paid twice on a copy that was behind

**Found by** an independent tester (a model) of the fixes to the page.

**How it showed.** A payment was cancelled, and its form said to send it again. The server was cut off, another copy paid it, and Send was pressed. Once the cut healed, it was paid again, unasked.

**Cause.** [The search for an equal payment](old-attempt-says-nothing-was-paid.md) trusted a history that was incomplete. "Try again" had a check for that, and this path did not.

**Fix.** Both use that check, and offer "Send it anyway".

**Test.** `page_retries::nor_a_form_that_ended_unpaid` in `lab/thistle-lab/tests/shop`.

**Cost.** In an outage, sending such a form again takes a second click. A form that was edited counts as a new payment, as before.
