# A funded plan was refused for lack of funds

**Found by** an independent tester (a model).

**How it showed.** In an outage a desk could not check its income, and said that it had only 10 tokens. A payout would have said the same.

**Cause.** Both judged by the last balance, whatever the sync had left open.

**Fix.** A lack of funds is said only after a search that found all that it could. Otherwise the answer is unavailable. A plan names stalled records, as `send` does.

**Test.** `a_desk_that_could_not_check_its_income_does_not_say_that_it_lacks_funds`.

**Cost.** None.
