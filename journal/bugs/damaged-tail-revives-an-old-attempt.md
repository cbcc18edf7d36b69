# Damage brought back a cancelled attempt, and the form paid again

**Found by** an independent tester (a model) of the API, the page and the browser wallet.

**How it showed.** A payment was cancelled, sent again and paid. Then the last 3.5 KB of the browser's small store were zeroed. The form came back with the cancelled attempt, and Send paid again with no question.

**Cause.** A journal that has lost its end looks like one whose last write was torn, so the page recalled an old attempt. The rest is [a form that ended unpaid](old-attempt-says-nothing-was-paid.md).

**Fix and test** are those of that bug: Send now asks.

**Not built.** A notice of such damage. A file that is cut between two frames is byte for byte an earlier sound one, so the form must be right without it.
