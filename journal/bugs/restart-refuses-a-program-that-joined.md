# A restart refuses a program's payment that joined the page's order (open)

**Found by** an independent tester (a model) of the fixes.

**How it showed.** In an outage the page's order for an invoice waited, and a program posted the same invoice. After a restart the program's repeat got 422 `cancelled`. That is true, and `after_refusal` then pays.

**Cause.** The two are one order, which keeps [the page's mark](../orders-that-end-with-their-run.md).

**Fix.** None. To clear the mark would let the page's lost cancel lose again, and pay what its user stopped.

**Test.** None.
