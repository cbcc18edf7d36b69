# One liar kept a recipient from collecting a saved payment

**Found by** an independent tester (a model) of cheating payers and liars, on real processes.

**How it showed.** A shop wrote its settle before a slow payer's spend came. A liar that saw it sent it to the other members under 8 false origins, and repeated those every 10 s.
The payment was then saved, but the invoice stayed `unknown` and `sync` exited 1 for as long as the liar went on, in 3 of 3 runs. Meanwhile the payer could still destroy it.

**Cause.** A key has 8 places for writes, one for each pair of transaction and parents. A write on disk kept its place after its parents had failed, so that its signature could still burn the key.
Each repeat prolonged that. So one signature held all 8, and the true spend, or a rival, got `Busy`.

**Fix.** Such a write gives up its place if another of the same transaction is on disk, which then stays at least as long.

**Tests.** Three in `crates/node/tests/node/false_origins.rs` fail without it. The finder's script can no longer fill the places. Another tester's adapted copy fails before the fix, and passes after it. In one, the false origins come every 10 ms on round trips of 80 ms, and the true spend gets in between them.

**Tried and left out.** Taking a place from a sender that has several. No test needed it. [A flood from many addresses](false-origins-still-delay-a-settle.md) still delays the true spend.

**Cost.** If a spend's true origin fails while a false one is kept, only the false one is checked again. The writer has been refused by then, and must send it again in any case.
