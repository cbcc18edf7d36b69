# A public stranger made a node send to private addresses

**Found by** an independent tester (a model) of money and the threat model.

**How it showed.** 20 knocks from a public address, each with a `reply_to` of the sender's choice, gave 20 datagrams at a loopback
address and 20 at a private one. A third party got 4,000 a second, where the limit is 700.

**Cause.** Only `Ask` was tested for the scope of the address that it names, and only `Ask` and `Occupied` were charged as relayed.
A `Check` was answered at any `reply_to`.

**Fix.** `knocks::may_name` is the one test, and every message that names an address passes it: `Ask`, `Check`, `Occupied`, `Sighted`,
a petition, and an unproved fact of a move. The last four need a seat or a ticket, and had the same fault. A `Check` is also answered at
its sender's address in the roster. It is charged as `Ask` is. Carriers' shared addresses (100.64.0.0/10) now count as private.

**Tests.** `crates/membership/src/tests/relaying.rs`.

**Cost.** A node that is heard from a public address cannot get a seat at a private one, or move it there.
