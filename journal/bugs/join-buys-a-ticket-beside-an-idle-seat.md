# A stall hid an idle seat, and the join bought a ticket

**Found by** an independent tester (a model) of groups.

**How it showed.** Three nodes near the seat were paused for under a minute.

**Cause.** `take_any` treated a seat whose state was unknown as taken. Likewise, a start record that did not answer in 3 s counted as "never run".

**Fix.** A hidden seat is watched for 90 s. The join then stops with nothing paid, and names `--new-seat`. The start record is awaited, or else is in a listed stall.

**An attempt that failed.** Waiting alone sent no request, so the join never heard that the stall had ended. Each round now asks a random group.

**Test.** `no_stall_lets_a_join_pass_an_idle_seat_by`.

**Cost.** While a seat of the keyring needs a stalled cell, a purchase needs `--new-seat`.
