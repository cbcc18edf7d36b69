# After Lock, a reload dropped a kept cancel without asking

**Found by** an independent tester (a model) of the fixes to the page.

**How it showed.** Cancel was pressed while the server was down, then Lock, then Reload. The browser asked nothing, and the server came back and paid.

**Cause.** [The question](reload-strands-a-kept-cancel.md) depended on the stored token, which Lock drops at once.

**Fix.** The page asks whenever it keeps a cancel, unless the reload is its own.

**Test.** `page_cancels::a_page_that_keeps_a_cancel_asks_before_a_reload_and_delivers_it_after_lock` in `lab/thistle-lab/tests/shop`.

**Cost.** None.
