# A tab that was waiting already gets the wallet without an unstored cancel

**Found by** an independent tester (a model) of the fixes to the page.

**How it shows.** The browser's writes fail just as Cancel is pressed, which reloads the tab. A second tab that stood at "open in another tab" gets the wallet. Unlocked there, it pays.

**Cause.** [What the wallet has yet to store](second-tab-loses-a-cancel.md) is passed on only at "Use it here".

**Fixed in part.** The tab that gave way also deleted its own copy, which was a regression: if the new tab was closed while locked, the first one paid. It now keeps its copy, as it did before. That copy can be older than what the other tab stores later, and then replaces it, also as before.

**Why the rest is open.** Two ways were weighed, and neither was built. In `localStorage` all tabs would share the copy, but after a crash that is seconds old, and would replace a newer attempt. Having the new holder ask the other tabs needs a way to tell whose copy is newer, so a number in the stored format.

**Tests.** In `lab/thistle-lab/tests/shop/phone_wallet.rs`, `such_a_cancel_outlasts_a_tab_that_is_closed_while_locked`, and the expected failure `such_a_cancel_reaches_a_tab_that_was_waiting_already`.
