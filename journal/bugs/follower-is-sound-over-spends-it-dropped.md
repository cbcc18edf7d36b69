# A following audit said `sound` over spends that it had dropped

**Found by** an independent tester (a model).

**How it showed.** Its links came back two members at a time. It read 41 of 427 saved spends, and called the currency sound.

**Cause.** Of the records that under 3 members tell of within two rounds, it reads 16 a member and drops the rest. Those members still counted as having told all.

**Fix.** A record that is dropped in a zone that is behind leaves a gap in its members' feeds there. The zone is then listed anew, unless five others are unbroken.

**Test.** `it_reads_all_that_it_missed_although_its_links_return_two_members_at_a_time` read 254 of 355 without it.

**Cost.** One listing of such a zone. A zone that is current is not affected, so liars force none.
