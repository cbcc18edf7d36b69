# A Send vanished with its page

**Found by** an independent tester (a model) of the page.

**How it showed.** The page was closed or locked just after Send. Nothing was paid, and it later showed an empty form.

**Cause.** The attempt is stored only after its checks, and a served page stores it in its tab.

**Fix.** A page that is left during Send notes the time, and whether the request had gone out. The next unlock says so, unless it follows the attempt itself.

**Test.** `page_forms::a_send_that_lock_or_a_closed_tab_cut_short_is_told_of_later` in `lab/thistle-lab/tests/shop`.

**Cost.** The browser's next user can see that time.

**What it cannot do.** A browser that crashes runs no handler, and leaves no note.
