# One test took the ports of another's stopped devnet

**Found by** repeated runs of the command tests.

**How it showed.** Now and then a devnet did not resume: "cannot listen on 127.0.0.1:24480 (Address already in use)".

**Cause,** by reading. A devnet claims its block of ports only while it runs, so another test's new devnet could draw the block of a stopped one.
The turnover tests also picked ports in the devnets' range, with no claim.

**Fix.** A new devnet passes over a block whose second TCP port is held. A test's folder holds that from the devnet's first start to the test's end.
The turnover tests pick ports below 10,000.

**Test.** `a_block_that_is_kept_for_a_stopped_network_goes_to_no_other`, in `crates/thistle/src/ports.rs`.

**Cost.** One more bind for each block. Outside the tests nobody keeps a stopped devnet's ports, as before.
