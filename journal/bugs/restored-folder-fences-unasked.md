# A restored folder stopped the owner's other copies without asking

**Fixed** before 0.7.0 was released. **Found by** an independent tester (a model) of payouts.

**How it showed.** A shop runs 0.6.0. Its owner tries 0.7.0 on a laptop, restores the words, and runs a payout or `cancel --for-good`. The shop then exits at every command until it is upgraded. This was seen on the real programs.

**Cause.** Every new store might write the fence unasked. But a store that a restore makes says nothing of the other copies.

| Option | Why not, or why |
|---|---|
| Every restored folder asks | A wallet that 0.7.0 made would need `wallet upgrade` after a restore or a damaged store, although it never met an earlier release. |
| The folder that creates a wallet says so in the log | It needs a record that 0.6.0 reads, in every wallet, and that folder may never go online. |
| Two bytes of a new seed are a hash of those before them | Chosen. The words alone then say that 0.7.0 made the wallet, as they [already do for 0.5.0](../new-seeds.md). |

**Cost.** A new seed has 176 random bits, where it had 192. The curve has 128. One seed of 0.5.0 or 0.6.0 in 65,536 has the mark by chance, and its restored folder does not ask.

**Tests.** `the_payouts_of_0_6_0_go_on`, and `a_seed_says_whether_a_release_after_0_6_0_has_made_it`.
