# One small stall can freeze every coin of a wallet (open)

**Found by** an independent tester (a model) that recorded clients under faults.

**How it shows.** With an eighth of the space stalled, 2 of 30 wallets could spend none of their 12 coins. Each had them from one transaction.

**Cause.** A spend needs a certificate of its parent's *present* group, so a coin needs its payer's cell as well as its own.

**Tried: keeping the certificate.** A stalled group might have stayed the present one. On 60 virtual nodes we fetched a coin's certificate, stalled its payer's cell, and wrote the spend with it 7 minutes later.
In 12 seeds of 12 the group had changed by then, and the write got no answer.

**Why no wallet can fix it.** The members at the coin's cell must refuse a spend whose parent is unsaved. All that can show them otherwise is the stalled cell, or signatures that the wallet brings.
Those are by a former group, whose members have left and whose keys no premise protects. A forger with such keys brings the very same message, so members that take one take the other, and mint.

| Other ways | Why not |
|---|---|
| The recipient moves each coin at once | The new coin again needs two cells, so as much freezes on average. An offline recipient, which is the usual one, gains nothing. |
| The payer has each output's group record the certificate before the payment is final | This would work. It takes a new kind of record and a level, a round trip for each payment, and 7 writes for each of up to 1,024 outputs. It was not built. |

The promise now says which coins a stall freezes.

**Test.** `a_stall_of_its_payers_cell_freezes_no_coin`, in `crates/wallet/tests/wallet/completeness.rs`, is expected to fail.
