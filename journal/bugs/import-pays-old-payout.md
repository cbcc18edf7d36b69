# import-pays-old-payout

**Found by** an independent tester (a model) of clients.

**How it showed.** `import` paid a row of a payout that 0.2.0 had left half done, and did not say so.

**Cause.** That of [old-half-done-send-unseen](old-half-done-send-unseen.md).

**Fix.** The same.

**Test.** The same: `import`, `verify` and `restore` share their guard.

**Cost.** None.
