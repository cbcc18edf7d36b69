# With no memos, no address can be corrected beside a paid row

**Found by** an independent tester (a model) of the fixes to payouts.

**How it showed.** The manual allowed a new address "if no paid row has its amount or memo". In a file with no memos it was refused.

**Cause.** The empty memo counts as shared.

**Not changed,** and the manual now says so. Without memos, a paid row whose amount and address were both edited can read exactly as that correction, and [would be paid twice](takeover-swaps-a-paid-row-for-a-dropped-one.md). The refusal pays nothing, and the row can be dropped and paid separately.
