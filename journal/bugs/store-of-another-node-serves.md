# A node took any store for its own

**Found by** two independent testers (models), one of the operator's tools and one of the core.

**How it showed.** Volumes were mounted under the wrong nodes.

| Bug | What happened |
|---|---|
| `store-of-another-node-serves`, `mixed-up-stores-spend-twice` | Founders on each other's stores sealed and served. Final payments were denied, and a rival was saved. |
| `wrong-node-voids-a-store`, `mixed-up-stores-voided` | A node took another's only store for an old copy of its own, and erased the life in it. Cells stayed frozen when the volumes went back. |
| `other-networks-store-merges-rosters` | Nodes of a trial network wrote their seats into three real stores, which then convinced the whole real network. |
| `reused-volume-retires-the-next-node`, `retired-nodes-volume-retires-another` | A new node obeyed the wish to retire that the volume's last owner had left, and deleted its key. |

**Cause.** A store named neither its node nor its network. All founders have the same first incarnation, so nothing else told their stores apart.

**Fix.** A store's first write names both, and a node refuses any other before it writes. A store of 0.1.0 to 0.3.0 is told by what it holds. A founder's first life has a name that comes from its key and
network. Every later incarnation is partly random, and the store's roster says whose it is. Its first spend shows the network too.

**Tests.** `foreign_stores` in `crates/thistle`, with the stores that those releases left, and `provenance` in `crates/membership`.

**Cost.** One row. The first start of an older store reads its roster once more.

**What remains.** An older store that never had an incarnation shows no owner, and goes to the first node that opens it. It has never voted. Stores that an earlier release has already mixed up are not repaired.
