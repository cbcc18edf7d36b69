# A long reboot still beat a kept cancel

**Found by** an independent tester (a model) of the fixes to the page and the operator's tools.

**How it showed.** A server's machine is silent for 45 s or more, and Cancel is pressed meanwhile. The cancel arrives 5 to 19 s after the server's start, and the order is paid. The page says that it was too late.

**Cause.** Inferred, not traced: Chromium keeps its six attempts to connect although [the page ends their requests](reboot-beats-a-kept-cancel.md), and TCP repeats them ever more seldom.

**Fix.** A page cannot hurry TCP, so the server waits. The silence ends when its machine boots, and Linux leaves at most 64 s between two attempts.
So the last run's orders are held until the machine has been up for 2 minutes. One that its caller repeats goes on at once.

**Options.** Holding for as long as the server was down needs a stored time, and delays orders after every planned stop. A WebSocket's attempt can be ended, but browsers slow those down after failures too.

**Test.** `served::after_a_reboot_an_order_waits_for_a_cancel_that_tcp_brings_late` starts a server in a time namespace that has just booted, and cancels 65 s later. Without the fix it paid.

**Cost.** After a reboot, an order that nobody repeats is paid up to 2 minutes later. A request with its id and other terms waits as long for its 409.

**Not shown again.** A later tester's Chromium brought its cancel within 1.5 s after silences of 45 and 75 s, once each. So those runs did not need the fix.

**What it cannot do.** The page's own orders now [end with their run](../orders-that-end-with-their-run.md). For a program's, if the path between the page and a restarted server is cut, the cancel is still too late, and the page says so.
