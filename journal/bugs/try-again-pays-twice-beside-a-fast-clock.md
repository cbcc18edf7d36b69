# "Try again" paid twice beside a fast clock

**Found by** an independent tester (a model) of the page and the browser wallet.

**How it showed.** Another copy, whose clock was 10 minutes fast, paid somebody. A send was then lost, and was made in a new tab. The old tab paid it again with no question.

**Cause.** [The earlier fix](try-again-pays-twice.md) told earlier payments from later ones by their dates, which come from each paying copy's clock.

**Fix.** An attempt names [the newest payment](try-again-pays-twice-at-a-standby.md) that was sent before it. A retry reads the history back to that event, and uses no date.

**Test.** `page_retries::a_payment_with_a_later_date_hides_no_equal_one`.

**Cost.** A first send reads 1,000 events in place of 100.
