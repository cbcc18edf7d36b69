# One junk note in a stalled cell keeps a wallet incomplete (open)

**Found by** the developer (a model) who fixed [stalled-note-hides-final-payment](stalled-note-hides-final-payment.md), as that fix's cost.

**How it shows.** A stranger posts a note whose paid key and parents are all in a stalled cell. The wallet says `has_stalled_records`, and is not `complete`, until the cell reopens. Up to 0.5.0 that ended after 30 days, which [gave wrong answers](complete-balance-lacks-a-payment-after-a-wrong-date.md).
`spendable` is exact meanwhile, since such a payment's coin would be frozen. Invoices with other memos are answered.

**Why no fix is possible in the wallet.** Another copy may have settled that very note just before the stall, and been lost before it archived. All that then tells the two apart is the spends of the paid key and its parents, which are in the cell.
The note and every reply are the same, so an answer that is right for the junk denies a final payment in the other case.

**Ways that were thought through, and not built.**

| Way | Why not |
|---|---|
| Dismiss a note that is first listed after the cell is | A cell that reopens stays listed for a while, and copies hold different lists. So another copy can settle a later note. A restored copy has no earlier listing at all. |
| Peek at the slot of the coin that the settle makes | A settle need not touch it. |
| Archive each note before its settle is written | It would be sound for copies of this release only, and would put a page, and the archive's reach, before every payment's finality. |

**Checked** by a model that did not write the proof. It holds for today's notes only, so this stays a bug. A payer has its vouches before it posts, and a note that carried them could be told from junk that rests on no saved spend.
That adds 5 signatures for each input, of a group that the wallet may never have known, and notes of earlier releases have none.
A wallet must go on taking those, so a stranger would post one. Vouches would therefore help only a new kind of address, whose payers all send them.
Nor would they end it. A stranger can make a true payment of one unit from each cell, and post its note once that cell has stalled.

**Since then** such notes [no longer grow the wallet](../waiting-notes.md).

**Test.** `junk_that_is_aimed_at_a_stalled_cell_leaves_a_wallet_complete`, in `crates/wallet/tests/wallet/troubling_notes.rs`, is expected to fail. `a_payment_whose_own_key_is_stalled_may_be_final` is the other case.
