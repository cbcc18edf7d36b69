# `--again` paid a committed row twice

**Found by** the authors, who listed it as a limit of payouts in 0.7.0.

**How it showed.** A row waits for a stalled cell, so its payee has nothing. The treasurer pays it from a new payout with `--again`, as the refusal suggests. The cell reopens, and both are paid.

**Cause.** The guard took a committed row for a paid one, and `--again` lifts all that concerns those.

**Fix.** A sixth rule, which `--again` does not lift: no new row has the address and memo of a committed item, or with no memo its address and amount. The next month's id is exempt.

**Cost.** A cell may never reopen. Its payee is then paid by a row with a memo of its own, or by `send`. A check reads the items of the payouts that no run has shown finished.

**Test.** `not_even_again_pays_the_like_of_a_committed_row` in `crates/payout-rules/tests/rules/repeats.rs`.
