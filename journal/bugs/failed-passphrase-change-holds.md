# `passphrase` reports failure, and has changed the passphrase

**Found by** an independent tester (a model) of disk faults.

**How it showed.** Make the fsync of the wallet's folder fail with EIO. The command exits 1 with "cannot write keys.json", and the old passphrase is then refused. The seed words still restore the wallet.

**Cause.** `crates/program/src/files.rs` gives one error before and after the rename, and `crates/wallet-cli/src/setup.rs` does not say that either passphrase may hold.

**Fix.** The error of any file that was replaced and not synced says so, and `passphrase` adds that the new one holds and to keep both. Any earlier failure says that nothing was changed.
A result that cannot be printed had [the same fault](unprinted-result-hides-a-new-key.md).

**Test.** `a_change_of_passphrase_that_fails_after_it_took_effect_says_so`, in `crates/thistle/tests/commands/failed_writes.rs`.

**Cost.** None.
