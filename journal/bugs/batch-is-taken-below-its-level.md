# A batch of facts was taken below its level

**Found by** an independent tester (a model), [by reading](../testing-the-log-and-the-lab-after-0.6.0.md#by-reading-only).

**How it showed.** At level 1, one lying teller or juror could make honest tellers send batches, which release 0.6.0 cannot decode.

**Cause.** Only the juror that starts a batch checked the level. A teller told whenever it had been told.

**Fix.** At level 1 a node drops batches, and becomes no teller. **Cost:** a node that switches a moment after its tellers gets those facts from gossip.

**Test.** `at_the_first_level_no_liar_makes_a_node_take_or_send_a_batch`.
