# A sync blamed the network while another copy was paying

**Found by** an independent tester (a model) that recorded clients. It came with the fix that has every sync write to the log.

**How it showed.** Beside a server that paid 10 times a second, a far copy's `sync` took 15 s and exited 1 with `unfinished` payments.

**Cause.** A sync finishes the transactions that it finds open, and logs their ends. That takes a turn, which brings newer ones. It waited for none to be open, and then counted all.

**Fix.** Each wait is for the transactions that were open when it began, and the report leaves out those of other copies that came later.

**Test.** The first in `crates/wallet/tests/wallet/busy_copies.rs`.

**Cost.** None.
