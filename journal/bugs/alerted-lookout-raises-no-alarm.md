# A false alarm just before a loss delayed its eviction

**Found by** `an_isolated_loss_is_evicted_quickly_on_links_that_lose_a_tenth`, when an unrelated change shifted its schedule. One of 80 seeds took 8.8 s, and the rest under 6.

**Cause.** A juror that probes on another's alarm raised none itself. The node answered most jurors and then died, so only its two nearest lookouts went on probing, and told nobody.

**Fix.** A lookout always tells the jury.

**Test.** `so_is_one_just_after_an_alarm_that_only_its_lookouts_still_follow`, in `crates/membership/src/tests/quick_eviction.rs`.

**Cost.** 14 small messages from each further lookout of a silent node.
