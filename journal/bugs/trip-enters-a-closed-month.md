# A desk's payment entered a month that was closed

**Found by** an independent tester (a model), before any release had desks.

**How it showed.** A plan was written on one day and submitted three days later. The complete statement of the first day then changed, for the payer, and for a recipient one of whose copies had not synced since.

**Cause.** The log's record and the notes took the date of the plan's file.

**Fix.** `submit` dates the trip as it drafts the record. No signature covers the date, and notes get theirs from the log when they are posted, so no format changes. A repeat keeps the first date.

Two desks can now draft one trip with two dates. The fold reuses what its own desk has built only if the record has the same date and ids, so every copy has the winner's.

**What is left.** As with any payment, the date is the payer's clock's just before the log decides. The signer's `journal` still shows when a plan was written.

**Tests.** `a_trip_is_dated_when_it_is_submitted_for_its_payer_and_its_recipient`, `desks_that_submit_one_trip_at_once_agree_on_its_date`.
