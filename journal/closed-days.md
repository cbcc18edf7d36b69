# A statement closes its days in the log

**Question.** A statement said `complete`, and later had other payments, in four ways with every clock right. Each date came from one copy's clock and one folder's last sync, and no other copy knew that a month had been filed.

**Decision.** The first statement of an ended day appends `Closed`, and the fold dates all later records after it. [The log](../docs/log.md#closed-days) has the rule. One function, `Wallet::close_period`, judges a period for the command, the library and the server.

| Option | Why not |
|---|---|
| Plan a waiting order anew after midnight, and log each day's listing | It takes a rule for each path, and a payment may still be decided just after the check. |
| Let every entry raise the floor | One fast clock would move all later dates. |
| Let a watch-only copy trust its own clock | It leaves no trace, so no writer could respect its answer. |
| Put the close in an attachment | Release 0.7.0 would fold past it, and show other dates in silence. |
| Close only the statement's last day | A read token could add a record for each day since 1970. Where the nodes tell their date, a close takes all ended days. |
| Mark a new wallet in bytes of its seed, as 0.7.0 does | A desk has no seed. So a seed is drawn until its scan secret has the mark. |

**Cost.** A period's first statement asks one group for the date, and appends 5 bytes. A payment costs one more read of the store, and no message. A new seed takes 65,536 draws on average, and has 160 random bits where it had 176.
A wallet of 0.7.0 needs `wallet upgrade`, and a shop with only a view key needs a desk, before a statement is complete. A closed period needs no network, and asks after no coin.

**What is left.**

- At level 1 the nodes tell no date. A fast clock can then close days early, up to its `--to`, and later payments are dated after them.
- A thief with a desk key can log a close in the future. That moves dates, and no money.
- Rows may have another order and other numbers at another copy, and contacts' names may change.
- What releases before 0.5.0 paid keeps its date. A folder of theirs that is upgraded after a close may add such a payment.

**Tests.** `crates/wallet/tests/wallet/closing/`, whose `storm.rs` is the seeded property test (`THISTLE_CLOSING_SEEDS`), and `crates/books/src/fold/closed_tests.rs`.
