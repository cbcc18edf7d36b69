# finished-cancel-stops-a-later-payout

**Found by** an independent tester (a model) of wallets.

**How it showed.** A cancel whose file could not be deleted ran again at the next `sync`, and stopped a later run of its payout.

**Cause.** The file held only the name, so the cancel came back under a new nonce. The browser's side store did the same.

**Fix.** Both keep the nonce. One that has counted is dropped. An old file opens as before, and is given a nonce.

**Test.** `a_cancel_whose_file_outlives_it_does_not_count_again` in `crates/thistle/tests/commands/one_rule.rs`. The browser's part has no test of its own.

**Cost.** 33 bytes in the file.
