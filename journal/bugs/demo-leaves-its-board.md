# The demo left its board behind

**Found by** `the_demo_passes_without_a_passphrase_and_cleans_up`, which is also its test.

**Cause.** The demo's nodes used the machine's folder of [boards](../the-board.md), which outlives them.

**Fix.** They keep their board in the demo's own folder.
