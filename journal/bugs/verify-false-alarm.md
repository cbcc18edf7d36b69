# `verify` said that sound money did not come from genesis

**Found by** an independent tester (a model) who recorded clients' requests and checked them against the promises.

**How it showed.** Another copy spent a coin between the command's sync and its walk. The report said `spent`, and the closing error said that
the money broke the rules.

**Cause.** One message served for every standing but `sound`.

**Fix.** `Verification::problem` words the worst standing, and only a tainted coin is said to break a rule. It costs nothing.

**Test.** `a_coin_that_another_copy_has_spent_is_not_said_to_break_the_rules`.
