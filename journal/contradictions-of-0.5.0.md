# Where the manual of 0.5.0 contradicted itself

A reviewer (a model) that wrote none of the code listed 20 such places. Where one side was a promise, the product had to keep it or be shown unable to.

| | Subject | Outcome |
|---|---|---|
| 1 | No open bug loses money | False. The README lists them. |
| 2 | A stalled cell reopens | It needs 5 honest members. That [a liar's deciding voice](bugs/liar-keeps-a-cell-shut.md) cannot be done without has a proof. |
| 3 | Burns within 60 s | The promise stands. The probe that saw it broken [was at fault](bugs/late-burns-at-full-size.md) in the one scene that we could repeat. |
| 4 | A listed cell freezes nothing elsewhere | It freezes [the coins paid from it](bugs/small-stall-freezes-a-whole-wallet.md) too, which is an open bug. |
| 5 | A cancelled id never pays | A request or a payout has no other id, so a cancel cannot close it. Each page says so. |
| 6 | A burnt key's children | Only a settle that is first sent after the burn is sure to fail. One that was sent before may already have its marks. |
| 7 | No order times out | The promise stands, and the README lists where it fails. |
| 8 | Copied files | Fixed, also for [what 0.5.0 ran last](bugs/backup-of-0.5.0-restored-in-place-pays-twice.md). |
| 9 | A retired seat | The promise stands. Jurors can lack its fact within the premise, which is [an open bug](bugs/forgotten-retired-seat-returns.md). |
| 10 | Pay for standing aside | The page on launching links to that on machines, which has the exception. |
| 11 | Whom a node gives way to | The sentence was about machines alone, and says so. |
| 12 | Backups | The operators' page names all three files, and does not call an old keyring safe. |
| 13 | One id for each event | The events of old copies are out, and cannot change. The promise points to that. |
| 14 | `matched` | The shops' page names the one that completes nothing. |
| 15 | A view key shows all | The product keeps it, and has a test. |
| 16 | Only final proofs pass | The API now keeps it. |
| 17 | Quick evictions | The sentence has its bound of 3%. |
| 18 | When a stall is listed | The figure is for up to 2,500 nodes, wherever it stands. |
| 19 | Linking payments | The promise stands. No record links them, but traffic does, which is [an open bug](bugs/traffic-links-a-payment.md). |
| 20 | Who chooses the rules | Both shares are given. |
