# A long reboot still beats a kept cancel (open)

**Found by** an independent tester (a model) of the fixes to the page and the operator's tools.

**How it showed.** A server's machine is silent for 45 s or more, and Cancel is pressed meanwhile. The cancel arrives 5 to 19 s after the server's start, and the order is paid. The page says that it was too late.

**Cause.** Inferred, not traced: Chromium keeps its six attempts to connect although [the page ends their requests](reboot-beats-a-kept-cancel.md), and TCP repeats them ever more seldom.

**Fix.** None is built. A page cannot hurry TCP. A starting server could hold the page's orders for as long as it was down, up to 2 minutes, which would delay those that nobody cancels.

**Test.** Only the tester's script.

**Cost.** None.
