# A watch-only server never told of a payment that was final and archived

**Found by.** An independent tester (a model) of the fixes to shops' events.

**How it showed.** A copy that was one page behind had a `send` interrupted. The watch-only server then had the money in its balance, but made no event, and called every unpaid invoice `unknown`. No sync with the seed helped.

**Cause.** That copy's Prepare left a promise above the decided last page, which hides its votes. Events come only from decided pages, and a copy that had turned the page never looked at it again.

**Fix.** Beside each reading, a copy with the seed peeks at its last page, and has it accepted again if it does not show as decided (`confirm_last_page`).

**Test.** `a_sync_with_the_seed_lifts_a_promise_that_hides_the_last_page_from_a_watcher`.

**Cost.** One peek (7 requests, each answered with the page) in each sync, and every 30 s at most in a server. No round trip more unless the page is hidden. The event still waits for the next sync with the seed.
