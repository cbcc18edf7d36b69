# A join paid, and then waited for a listed cell

**Found by** an independent tester (a model) of large fleets.

**How it showed.** With 12% of the addresses dead and listed, 1 join in 9 paid and never ended, and 1 in 4 hung unpaid.

**Cause.** A join needs seven addresses that follow from the node key: the key, the draw key, the payer's slot, the payment's id, and up to three slots for orders. It never looked at the list.

**Fix.** `node join` draws node keys until all seven avoid the list. With any other key, the join stops with an error as soon as the list names an address that it needs, and it checks all seven before it pays.
`redeem`, whose coin is already at the key, still waits.

**Test.** `a_join_beside_a_listed_cell_gets_its_seat_or_ends_unpaid`, in `crates/join/tests/join/stalls.rs`.

**Cost.** A join that meets a stall of over 30 s must be run again. A price that is already at a key whose cells never reopen stays there.
