# A restarted server paid before the page's cancel arrived

**Found by** an independent tester (a model) of the page and the browser wallet.

**How it showed.** A payment waited in an outage, the server was killed, and Cancel was pressed. The nodes returned, and then the server. It paid within 0.4 s.

**Cause.** The page repeats a cancel every 300 ms, and a server went on with its orders at once.

**Fix.** A server holds the orders of its last run for 3 seconds, through `Wallet::hold_orders`, and takes requests meanwhile. New orders do not wait, nor does one
that its caller repeats. The time allows for a hidden tab, whose timers fire once a second.

**Options.** A server cannot know of a cancel that never reached it, so it must either wait or ask.
Asking the page to confirm each order would break "You can close this page". Going online later is not enough, since any new payment wakes all orders.
Holding back all other requests would fill the browser's six connections, and keep the cancel out.

**What it cannot do.** The page's own orders now [end with their run](../orders-that-end-with-their-run.md). For a program's, a page that reaches the server more than 3 seconds after its start is too late. The payment's row then says so.

**Test.** `page_cancels::a_kept_cancel_wins_against_a_restart_on_a_working_network`.

**Cost.** After a restart, an order that nobody repeats is paid 3 seconds later, and newer orders may take the money first.
