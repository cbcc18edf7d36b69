# A slow link never freed what a stalled cell had paid

**Found by** an independent tester (a model).

**How it showed.** At round trips of 1.2 s, no sync freed such coins. One on a quick link did.

**Cause.** Every exchange in a listed cell ended after 1 s, also the one whose answers are expected.

**Fix.** That one's second begins when f+1 members have answered. A first try scaled the second by the link's time-out, and did not pass the test.

**Test.** `a_sync_over_a_slow_link_frees_them_too`.

**Cost.** If under f+1 members of the cell answer, a sync waits 5 s for them, and not 1.
