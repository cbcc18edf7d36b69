# One bad bit in a shop's books stops the server after every restart

**Open.**

**Found by** an independent tester (a model) of disk faults.

**How it showed.** Flip one bit in a file of `shop/books/tree/tables/`, which appears after about 5,000 events. The server starts. When `GET /v1/events` reads that block, it exits 1 and says "repair the disk, and start again". Starting again changes nothing. No money is lost.

**Cause.** `crates/serve/src/server.rs` treats `Damaged` like a failing disk. Only damage that is found at opening gets the right advice.

**Proposed fix.** Set damaged books aside and rebuild them, as with the stores of nodes and wallets.

**Test.** None yet.
