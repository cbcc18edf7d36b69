# A complete balance was below all that the wallet ever had

**Found by** an independent tester (a model) that recorded clients.

**How it showed.** A wallet of 1,000 was paid 100, and only then paid 100 back. Another copy, which was asked meanwhile, showed a complete 900.

**Cause.** Income was as of the listing, and spending as of a later reading of the log.

**Fix.** A sync or a look that has learnt of spending lists the inboxes and reads the log again, until that brings no income. If it never does, the balance is incomplete.

No reader can order two things that both keep changing, so the paying copy helps. Once orders have followed income 4 times with no pause of 2 s, an online wallet credits its income before it proposes an order.
A flag in the intent says so, where 0.5.0 does not look, and readers need no further round for it. The counts and times decide only whether there is an answer, and never what it is.

| Attempts that failed | Why |
|---|---|
| After 4 rounds the answer stands | It was still too low under ceaseless trade. The futile rounds also made each served balance take 1.7 s. |
| A sync ends at a listing with no new note | The paying copy had moved the notes to the log, and a complete 100 showed in place of 1,000. The log is now read too. That may bring later spending, so a sync's report has its own balance. |

Dates could order the two with no help, but a payer's slow clock would then make a balance too high. That was not built.

**Tests.** `a_complete_balance_has_the_income_that_came_before_its_spending` and the three after it, in `crates/wallet/tests/wallet/busy_copies.rs`.

The flag has since given way to [a sum that is logged afterwards](../income-afterwards.md).

**Cost in 0.6.0.** Under ceaseless trade a payment takes 5 round trips in place of 3, and up to 2 s more if an inbox or a note is silent. A reader takes two more whenever other spending came during its call.
A ceaseless payer gives no help if it is a command, runs 0.5.0, or cannot list its inboxes in 2 s. Balances are incomplete while it is also paid without a pause.
Beside a server that helps, two copies 100 ms away gave 40 complete balances in 30 s, against 18 to 20 before.
