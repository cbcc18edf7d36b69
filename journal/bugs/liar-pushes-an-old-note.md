# An old note, pushed late, made a complete balance too high

**Found by** a reading of the journal and the manual.

**How it showed.** A member pushed a note during a look. Another copy had settled and spent its coin. The look counted the coin, and was complete.

**Cause.** A pushed note was taken for new, so its coin was trusted although the look's survey had missed it.

**Fix.** While anyone waits for a balance, a pushed note's coin is asked after beside its settle, and is in doubt unless that shows it unused. At other times the next look surveys it.

**Tried first:** a peek for every pushed note. Payments during a handover then took up to 10.5 round trips, against a promise of 10.

**Test.** `an_old_note_that_a_member_pushes_brings_no_coin_unasked`, in `crates/wallet/tests/wallet/completeness.rs`.

**Cost.** One peek for each payment that arrives during a look.
