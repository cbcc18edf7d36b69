# damaged-network-id-blames-the-network

**Found by** an independent tester (a model) of the clients and connectors.

**How it showed.** With a damaged `network-id`, every command asked for the network file that the folder already had.

**Cause.** Any other text was taken for another network's id.

**Fix.** One changed digit cannot be told from another network, so the error gives both remedies. Once the file is deleted, the store still refuses a wrong network.

**Test.** `a_damaged_network_id_is_named_and_its_advice_works` in `crates/thistle/tests/commands/untold.rs`.

**Cost.** None.
