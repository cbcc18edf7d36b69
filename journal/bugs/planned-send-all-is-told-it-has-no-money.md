# A planned `send all` that had paid was told that it had no money

**Found by** an independent tester (a model).

**How it showed.** `send ADDRESS all --id X --unsigned` was begun anew after its trip had paid. It said that the wallet had nothing to send, and after later income that the id had paid something else.

**Cause.** Nothing recorded that a plan's amount stood for `all`.

**Fix.** A plan carries that among its conditions, for [the gate](../one-gate.md), so the repeat knows its payment.

**Test.** `a_plan_of_all_that_has_paid_says_so_when_it_is_begun_anew`.

**Cost.** A signer of 0.7.0 refuses such a plan.
