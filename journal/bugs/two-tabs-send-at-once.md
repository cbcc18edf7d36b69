# Two tabs whose Sends met paid twice, with no question

**Found by** an independent tester (a model) of the fixes to the page.

**How it showed.** The server was frozen for 2 s. Send was pressed in one tab, and a second later in another, with the same payment. Both paid in 2 of 4 tries.

**Cause.** Each tab looks for equal payments and then posts its own. The gap is a few milliseconds, which no person was thought to hit. But anything that holds both tabs up lets them go on in step.

**Fix.** A tab holds a Web Lock, named after the payment's terms, from before its look until its Send ends. The other tab then finds the order or the payment.

**Test.** `page_twins::a_form_asks_about_the_payment_that_another_tab_has_on_its_way`.

**Cost.** An equal Send in another tab says "Please wait…" until the first has ended. Other payments do not wait.

**Not covered.** Two browsers, and a page on plain HTTP at an address other than loopback, which has no locks. Only the wallet could close those, by checking and taking the order in one step. That needs a new field in the API.
