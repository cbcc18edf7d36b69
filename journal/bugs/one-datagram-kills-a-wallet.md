# one-datagram-kills-a-wallet

**Found by** an independent tester (a model) of the wires.

**How it showed.** A gateway ended `send` with the datagram of [one-datagram-kills-a-node](one-datagram-kills-a-node.md), from a key that it had made up.

**Cause.** The same panic. Also, a client took datagrams from any key.

**Fix.** As for the node, and as in [gateway-tells-a-wallet-to-upgrade](gateway-tells-a-wallet-to-upgrade.md). The browser's wallet has no streams.

**Test.** Those of the two other bugs. The first also asserts that no panic had to be caught, since an embedder may abort on one.

**Cost.** None of its own.
