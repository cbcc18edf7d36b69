# `passphrase` reports failure, and has changed the passphrase

**Open.**

**Found by** an independent tester (a model) of disk faults.

**How it showed.** Make the fsync of the wallet's folder fail with EIO. The command exits 1 with "cannot write keys.json", and the old passphrase is then refused. The seed words still restore the wallet.

**Cause.** `crates/program/src/files.rs` gives one error before and after the rename, and `crates/wallet-cli/src/setup.rs` does not say that either passphrase may hold.

**Proposed fix.** Tell the two failures apart, and after the rename say to keep both passphrases.

**Test.** None yet.
