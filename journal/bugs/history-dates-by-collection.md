# A payment is dated by when its wallet collected it (open)

**Found by** an independent tester (a model).

**How it shows.** Payments that came while a wallet was closed all have the time of its opening, in the order in which it collected them.

**Cause.** A note has no date, and neither does a spend or a settle. The recipient has only its own clock.

**Why it is open.** A date from the payer takes a new version of note, which may go only to a new kind of address, and a payer could give any date. A date from the inbox's members takes a new level of the protocol.

**Test.** `a_payment_that_came_while_its_wallet_was_closed_has_the_day_that_it_came`, in `crates/wallet/tests/wallet/dates.rs`, is expected to fail.
