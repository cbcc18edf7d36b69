# Beside a silent server, the page did not warn of a cancel

**Found by** an independent tester (a model) of the fixes to the page and the operator's tools.

**How it showed.** After 60 s of silence the page still said "Cancelling", and not that it must stay open.

**Cause.** A regression of [an earlier fix](reboot-beats-a-kept-cancel.md). The warning came with a request's failure, and the page now ended each request before that.

**Fix.** A cancel that nothing has confirmed in 4 s gets the warning.

**Test.** `in_silence_no_cancel_waits_behind_repeats_and_the_page_warns`.

**Cost.** None.
