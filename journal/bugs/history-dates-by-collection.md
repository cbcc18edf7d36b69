# A payment is dated by when its wallet collected it

**Found by** an independent tester (a model).

**How it shows.** Payments that came while a wallet was closed all have the time of its opening, in the order in which it collected them.

**Cause.** A note has no date, and neither does a spend or a settle. The recipient has only its own clock.

**Fix.** A note carries its plan's date in 8 bytes of its padding, which 0.5.0 leaves zero and never reads. So it takes no new version or address, and the two releases pay each other as before.
A payer could give any date, so it counts only between the recipient's last search and now, and never for a note that is pushed. Listed notes are credited in order of date, unless over 3,072 wait.

**Tests.** All but the first in `crates/wallet/tests/wallet/dates.rs`.

**Cost.** A listed payment waits for earlier notes, for up to 1 s at a server and 10 s in a command. The recipient sees its payer's clock. A copy of 0.5.0 that finishes the payment posts a second note, which is cleared with the first.

Nothing can date the note of a payer that runs 0.5.0, so that still has the time of its collection. So has the rare note whose origin and memo leave no room.
