# A statement was complete before its period had ended

**Found by** an independent tester (a model).

**How it showed.** A treasurer in Sydney closed February on the morning of 1 March, three hours before it ended in UTC. The statement was `complete`, and a later payment changed it.

**Cause.** Nothing compared the last day with the date.

**Fix.** A period is complete only once it is [closed](../closed-days.md), which takes the wallet's clock and the nodes'. Until then the statement says why not.

**Test.** `a_day_is_closed_only_once_it_has_ended_here_and_at_the_nodes` in `crates/wallet/tests/wallet/closing/`.
