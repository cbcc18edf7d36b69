# liars-fill-the-following-audits-memory

**Found by** an independent tester (a model).

**How it showed.** Eight liars that told of made-up records took `audit --follow` from 18 to 830 MiB.

**Cause.** What single members told was kept for two rounds, with a bound only for each member.

**Fix.** At most 400,000 reports wait for a majority. Beyond that, the members with the most lose all theirs, and vouch for no zone in that round. If a zone then lacks a majority it is listed anew, so nothing is missed.

**Test.** `records_that_liars_make_up_take_bounded_room_and_push_out_no_true_one` in `crates/audit/src/sightings.rs`.

**Cost.** Honest members with so many unconfirmed reports would cause listings.

**Considered.** A fixed share for each member is a few reports in a large fleet. Dropping records outside the teller's groups does not help, since a liar can draw keys inside them.
