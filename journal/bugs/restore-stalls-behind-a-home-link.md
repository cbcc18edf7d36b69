# `restore` stalled behind a home link

**Found by** an independent tester (a model) of spends.

**How it showed.** Behind 30 Mbit/s, or with 5% loss, restoring 40,000 payments kept the link full for 90 s and got a tenth of them.

**Cause.** The client's windows counted requests, and 64 peeks at large pages drew 30 MB at once. On a lossy path nearly every large call
is resent, so none gave a sample of the round trip, and timeouts grew to 3 s: longer than a page that is read ahead is waited for.
One silent page then had all later ones fetched again.

**Fix.** `crates/client/src/bulk.rs` is one window in bytes for all of a host's large requests and replies. A reply's size is taken from the last of
its kind, as the third largest of a group, so two liars cannot narrow it. A large call that was resent is timed from its last send, and from its first
if a second answer comes. A silent place before a page gets a second try before the pages are used.

**Tests.** `crates/client/tests/scripted/large.rs`.

**Cost.** Large requests start one or two at a time, and at most 4 MiB are under way. Loss narrows the window as a queue does. The first burst of
a kind whose replies have been small is not limited, so it can overflow the link once.

**The same mistake elsewhere.** Listed notes of one payout share one reading of its spend, but if that had no answer, each read it for itself:
after an outage, 4,000 notes fetched 40 KB each from every member, which took 110 s within a subnet's share. They now try one more shared reading,
and are then put off. `a_server_catches_up_soon_after_an_outage` shows it.
