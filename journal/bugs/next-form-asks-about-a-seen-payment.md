# A form that was touched at once asked about a payment that its author had seen

**Found by** `page_twins::a_form_that_was_filled_in_while_its_twin_waited_asks_once_that_is_paid`, which failed once on a loaded machine.

**How it showed.** The test pays 8 tokens, pays them a second time on purpose, and enters a third payment. The page held that back as a twin. Nothing was paid twice, and what the page said was true, but the question was needless.

**Cause.** A form remembers the orders that have waited in its time. The page forgot them only when it next listed the orders while the form was empty. A touch before that handed them on to the next form.

**Fix.** A new form begins with the orders that were last seen waiting. A paid twin that the person has answered for also counts as seen by the next form.

**Tests.** That one and `an_order_that_was_paid_in_sight_of_one_form_is_no_twin_of_the_next` now touch the form in the moment in which it is paid.

**A wrong guess.** The tests' browser aims again at a hidden button, and was suspected of a second click. The driver refuses such a click before it presses.
