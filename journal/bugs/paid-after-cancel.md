# A late request paid an id that had been cancelled

**Found by** an independent tester (a model) of shops. A narrower form was known, and stated as a limit.

**How it showed.** A server was frozen with a withdrawal in its socket. The client gave up, cancelled, got `paid: false`, and refunded its customer. The server thawed and paid.

**Cause.** A request that found a refusal within 3 s counted as asking again. The 3 s began when the wallet's thread got to it. But a late request and a new one were the same bytes, so no timer could be right.

**Fix.** The timer is deleted. A request belongs to the id's first life, unless it names a refusal, and it can know that name only after the refusal. The name carries a keyed check, since
a guessed life would let a copy skip generations that are not dead. A 422 gives the name. A user's cancel decides `Closed`, which leads to the last life, unless the id is derived from a payment request,
a payout or a ticket. `send` names the last refusal that its folder had recorded before the command started, so one that waited for its passphrase or the folder revives nothing.

An order that finds a later life still has a refusal decided there if a caller waits, so that a 422 binds every copy. With no caller it writes nothing, or a stale backup would end an order that was rightly asked for again.

**Tests.** In `crates/wallet`, `cancels::a_request_made_just_before_a_cancel_elsewhere_is_refused`, `a_late_request_never_revives_a_refused_id` and `a_cancelled_id_never_pays_unless_its_user_cannot_take_another`.
`orders::a_request_that_arrives_after_its_cancel_pays_nothing_at_either_copy` on served wallets, and `late_sends` in `crates/thistle`. In `checks/user`, `refused_but_paid` no longer excuses a request that names no refusal.

**Cost.** Programs that repeated a refused id must name the refusal or take a new id. A cancelled id is used up. A command at a copy that has not heard of a refusal must be run twice. One new slot value, and a table.
