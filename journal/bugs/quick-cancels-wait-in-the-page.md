# The fourth cancel waited in the page

**Found by** an independent tester (a model) of the fixes to the page and the operator's tools.

**How it showed.** Five orders were cancelled 0.6 s apart in an outage, which ended a second later. The last two were paid.

**Cause.** A regression of [two](seventh-cancel-never-leaves-the-page.md) [fixes](reboot-beats-a-kept-cancel.md) together: repeats took all four places.

**Fix.** A cancel with no open request ends the oldest one, once that is 300 ms old.

**Test.** `in_silence_no_cancel_waits_behind_repeats_and_the_page_warns`.

**Cost.** None.
