# A complete balance lacked a final payment that three members denied

**Found by** an independent tester (a model) of wallets.

**How it showed.** Two members missed a payment, two others fell silent, and a liar denied it. The shop's `sync` exited 0 with nothing.

**Cause.** Any five answers that decided nothing counted as an answer, although the settle could be saved.

**Fix.** A balance is incomplete until 5 members speak for a note's settle, or 5 deny it. Nothing else ends the doubt.
Under a burn that may never happen, so such a note is *undecided*. It moves to the log, and holds up neither a restore nor an invoice with another memo. The same goes for an undecided collection of an earlier release.

| Attempts that failed | Why |
|---|---|
| Under a burn, any five answers count | A final payment stays final whatever its payer signs later. |
| They count after 5 minutes | A partition can last longer. [A date or a count](date-ends-the-wait-for-a-contested-payment.md) also cut the wait short. |
| The answers of all 7 count, if fewer than 3 have a mark | A marker may have been evicted unheard, beside two liars who signed and now deny it. |

**Tests.** `three_denials_are_no_answer` and the four after it, in `crates/wallet/tests/wallet/verdicts.rs`.

**Cost.** A sync may wait 30 s for such a note. A cheat can [keep a wallet incomplete](undecided-note-keeps-a-wallet-incomplete.md).
