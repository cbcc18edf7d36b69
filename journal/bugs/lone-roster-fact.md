# A fact can stay with its one holder (open)

**Found by** reasoning about how facts are adopted. It has not been shown on real processes.

**How it shows.** A node holds a fact that no other adopts, and seals nothing near that seat until the seat changes again or its own disk is wiped.

**Cause.** A near node accepts 3 signatures from any group that its own roster has had. If two changes reached it in another order than everyone
else, that group may have existed nowhere else, and the certificate convinces nobody.

**Fix.** None has been tried.

**Test.** `returning::a_fact_from_a_group_that_only_its_holder_had_reaches_the_others` in `crates/membership`, expected to fail. It forges the certificate, so no honest signer is repeating its vouch.
