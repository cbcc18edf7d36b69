# A private window makes a wallet that it will forget

**Found by** an independent tester (a model) of the page and the browser wallet.

**Open** for private windows.

**How it shows.** In Chromium's private window the wallet starts as usual, and is gone when the window closes. Its 24 words restore it.
The tester also read that the advice to add the wallet to an iPhone's home screen opens an empty one, since that has its own storage.

**Cause.** The check for a private window looks for missing storage. Chromium gives such a window storage in memory.

**The attempt that failed.** Headless Chromium 156 was probed with and without `--incognito`. Both gave the same answers to `storage.estimate()` (10 GiB), `persisted()` and
`persist()` (false), `getDirectory()` and `webkitTemporaryStorage`, and both have service workers. So refusing storage that is not persistent would refuse ordinary windows too.

**Meanwhile** the first screen says that a private window forgets the keys. The advice on the home screen says to restore the wallet there from its words. Nobody has tried that on an iPhone.

**Test.** `phone_wallet::a_private_window_makes_no_wallet`, expected to fail.
