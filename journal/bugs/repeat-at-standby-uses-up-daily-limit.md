# repeat-at-standby-uses-up-daily-limit

**Found by** an independent tester (a model) of the API, the library and the page.

**How it showed.** One server paid an id. A limited token repeated it at a standby that had yet to read that, and was charged.

**Cause.** A charge became a payment whenever its id had paid those terms.

**Fix.** A store notes which intents it has proposed. A charge that this run made is dropped if another took its id. One from an earlier run stays, since that store may be lost.

**Test.** `the_repeat_of_what_another_copy_has_paid_costs_its_token_nothing` in `lab/thistle-lab/tests/shop/fates.rs`.

**Cost.** A row of 32 bytes for each transaction with an id.
