# A server on a slow link never had a complete balance

**Found by** an independent tester (a model).

**How it showed.** At round trips of 700 ms, every balance and statement of an idle server said `complete: false`.

**Cause.** A look takes several round trips, and had a fixed 2 s.

**Fix.** It has time for 8 round trips, up to 8 s.

**Test.** `a_server_on_a_slow_link_has_a_complete_balance`.

**Cost.** On such a link, an outage takes as much longer to show in a balance.
