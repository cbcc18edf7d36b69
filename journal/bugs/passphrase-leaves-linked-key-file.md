# A linked key file kept its old passphrase

**Found by** an independent tester (a model).

**How it showed.** `keys.json` was a link to another volume. `passphrase` put a copy in the link's place, and the volume's file still opened with the old one.

**Cause.** Every small file is replaced by a rename, which acts on the link. Likewise, retiring deleted only the link to `node.key`, and a link to an unmounted volume looked like a folder without keys, where `create` would make new ones. The systemd unit made a linked store read-only.

**Fix.** `replace`, `remove` and `exists` in `crates/program` follow links, and a link to nothing is an error. The unit lists the folders that links lead to.

**Tests.** `links::*` in `crates/thistle`, and those of `files.rs`.

**Cost.** A linked `network.toml` gets fresh seeds only if its folder can be written. A rename cannot reach a hard link, which is as good as a backup, so `passphrase` names it.
