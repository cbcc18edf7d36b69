# The form said that a restart would stop a payment, and the restart paid it

**Found by** an independent tester (a model) of the fixes.

**How it showed.** The link was cut while an order was being saved. The form said that after a restart the history would list it as not sent.

**Cause.** It said so of every waiting order. One that is proposed may be in the log, so a restart must finish it.

**Fix.** The sentence is left out for such an order, and otherwise says "may", since the order can go on once the page is closed.

**Test.** None. Only the page's words changed.
