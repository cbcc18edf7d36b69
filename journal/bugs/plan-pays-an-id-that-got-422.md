# A plan paid an id that had been refused

**Found by** an independent tester (a model).

**How it showed.** A server answered 422 for an id, and the bill was paid under another. A desk then planned and submitted the first id, with no `after_refusal`.

**Cause.** Planning refused only a closed id, and `submit` took the present life.

**Fix.** A plan follows a refusal as a payment does: a program names it, and a command follows the last. [The gate](../one-gate.md) refuses a plan of an earlier life.

**Test.** In `crates/wallet/tests/wallet/gate`, `a_refused_id_is_planned_and_paid_only_after_that_refusal`. The API's side is in `a_served_desk_plans_and_submits_what_the_hold_token_has_proposed`.

**Cost.** A program that plans a refused id must now give `after_refusal`.
