# One bad bit in a shop's books stops the server after every restart

**Found by** an independent tester (a model) of disk faults.

**How it showed.** Flip one bit in a file of `shop/books/tree/tables/`, which appears after about 5,000 events. The server starts. When `GET /v1/events` reads that block, it exits 1 and says "repair the disk, and start again". Starting again changes nothing. No money is lost.

**Cause.** `crates/serve/src/server.rs` treats `Damaged` like a failing disk. Only damage that is found at opening gets the right advice.

**Fix.** Damage has one message, whenever it is found: move the books away, start again, and read the events from 0. Other failures at opening no longer suggest that.

**Why the server does not do that itself,** as nodes and wallets do. Rebuilt books may number the events differently, and a cursor is a bare number. Under a service manager that restarts the server, a shop would keep its
cursor, and miss some payments or credit some twice, with no sign. Numbering the new events above every old cursor would show it, but breaks the promise that they count from 1. So the server stops at the damage until its operator acts.

**Test.** `a_server_that_meets_damage_in_its_books_gives_advice_that_works`, in `crates/thistle/tests/commands/served.rs`.

**Cost.** None.
