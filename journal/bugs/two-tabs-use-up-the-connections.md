# In an outage, two tabs used up the browser's connections

**Found by** an independent tester (a model) of 0.6.0.

**How it showed.** Two tabs each sent a payment and cancelled it. The page then called a running server unreachable.

**Cause.** In an outage the server answers a payment or a cancel only after 25 s. Each tab [kept to four cancels](seventh-cancel-never-leaves-the-page.md), but all tabs share six connections.

**Fix.** No request holds a connection for long, so the browser's own queue is fair. A cancel's request ends after 4 s, and is repeated until the wallet lists it. A payment's ends in an outage once the wallet lists its order.

**Rejected.** Sharing a count between tabs takes Web Locks, which a page on plain HTTP lacks.

**Test.** `page_cancels::tabs_that_send_and_cancel_in_an_outage_give_their_connections_back`.

**A second cause,** found by an independent tester (a model) of this fix. Three tabs still called the server unreachable, and with five only one Send of five got through.
Chromium's cache lets one request for a URL out at a time, for all tabs, and in an outage each `balance` takes 2 s. The page now asks with `cache: "no-store"`. Five tabs then had no error.
Ten that all sent at once still met the limit of six connections, and said "cannot be reached" now and then. Ten cancels from ten tabs arrived within 4 s, and a low priority for the questions changed nothing.
The test is `page_cancels::equal_questions_of_several_tabs_do_not_wait_for_each_other_in_an_outage`.

**Cost.** None. The form is free after about 5 s of an outage, where it took 25.
