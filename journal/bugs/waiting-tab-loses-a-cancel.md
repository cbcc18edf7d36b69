# A tab that was waiting already got the wallet without an unstored cancel

**Found by** an independent tester (a model) of the fixes to the page.

**How it shows.** The browser's writes fail just as Cancel is pressed, which reloads the tab. A second tab that stood at "open in another tab" gets the wallet. Unlocked there, it pays.

**Cause.** [What the wallet had yet to store](second-tab-loses-a-cancel.md) was one text in one tab, passed on only at "Use it here". An old copy of it could also replace a newer one.

**Fix.** Only cancels need to outlive a failed write, since the wallet takes no payment until it has stored its attempt. Each stands in `localStorage` under a nonce until the wallet has it. The tab that gets the wallet adds
those whose nonces the wallet lacks. A union needs no "newer", which is what had stopped the first attempts. The passing between tabs is deleted.

The design had the new holder ask the other tabs for their sets. That loses the cancel of a tab that was closed, and needs a time limit for one that is frozen.

**Tests.** In `lab/thistle-lab/tests/shop/phone_wallet.rs`: `such_a_cancel_reaches_a_tab_that_was_waiting_already`, `such_a_cancel_outlasts_its_own_tab` and `a_cancel_that_has_counted_does_not_count_again_when_a_crash_brings_it_back`.

**Cost.** A payment's id and amount are in `localStorage` until the wallet has stored its cancel. If the browser can write nowhere and is then closed, the cancel is lost.
