# After a lost store, a node's gateway stayed shut

**Found by** an independent tester (a model) of the core and the operator's tools.

**How it showed.** An evicted node started on an empty store, and fetched the roster. Its gateway answered 503 until the roster next changed.

**Cause.** The fetched roster replaced the empty one, and both had version 0. The gateway, the ages of seats and the agreement of keys all watch that number.

**Fix.** The empty roster has a version of its own. That costs nothing.

**Test.** `a_first_roster_is_news_to_whoever_has_seen_the_empty_one`.
