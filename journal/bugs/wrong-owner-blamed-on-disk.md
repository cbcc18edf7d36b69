# Root's command locked a store's owner out, and the error blamed the disk

**Found by** an independent tester (a model), on real processes.

**How it showed.** After one large payout with `sudo`, every command of the wallet's own account failed with "the disk failed: Permission denied", and named no file.

**Cause.** A store's files are closed to other users, and root had added some. Replacing a small file, such as the key file, also gave it to root.

**Fix.** Every store, of a wallet, a node or a join, refuses root while all its records are another user's. One that root has written to already stays open to it, so a service that runs so goes on.
A refused file is traced to its owner, and named. A replaced file keeps its owner.

Handing each new file back was rejected: the tree's library makes files in the background, and a kill would still leave some of root's.

**Test.** `root_leaves_an_accounts_folder_usable_and_a_wrong_owner_is_named`, in `crates/thistle/tests/commands/owners.rs`. It needs root.
