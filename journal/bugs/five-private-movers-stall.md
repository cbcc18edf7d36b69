# Five of seven nodes that move to private addresses stay stalled

This is open. No fix has been tried, and it has no test yet.

**Found by** an independent tester (a model) of fixes, on real processes. It repeats, and passes without its trigger.

**How it shows.** All cells are still stalled after 130 s. Four movers recover in 5 s, and so do five that move to public addresses.

**Cause.** `Sightings::is_attested` needs three members at public addresses to vouch for a private one, and only two stayed.
