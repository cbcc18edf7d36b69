# A reload did not bring the update that it was advised for

**Found by** an independent tester (a model) of the page and the browser wallet.

**How it showed.** The wallet said "Reload this page for an update". After a reload it ran the same version.

**Cause.** The service worker answers a reload from its own bundle. A new worker waited for a click, or for the last tab to close.

**Fix.** After a reload, the tab that has the wallet asks the site for a new version, and starts that before it shows a form.

**Test.** `phone_wallet::one_reload_brings_a_new_version`.

**Cost.** A reload or a lock waits one round trip to the site, for at most 3 seconds, and at most 30 for a download. After that the old version starts, and a button offers the new one.
