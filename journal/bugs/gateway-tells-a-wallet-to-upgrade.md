# gateway-tells-a-wallet-to-upgrade

**Found by** an independent tester (a model) of the wires.

**How it showed.** A gateway stopped `send` with "upgrade this program", although another gateway worked.

**Cause.** A client took any three keys for witnesses of another wire version, and keys are free.

**Fix.** A client's transport drops every datagram from a key that it has not written to, before any Diffie-Hellman. That covers the browser's wallet, which counted witnesses in the same way.

**Test.** `a_client_hears_only_keys_that_it_has_written_to` in `crates/transport/tests/strangers/mod.rs`.

**Cost.** A client that has talked to 49,152 other nodes since a request loses its reply, and asks again.
