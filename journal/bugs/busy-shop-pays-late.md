# A busy shop's own payments wait for its unlogged income

**Mostly fixed.** The tester's script passed [three times of three on a quiet machine](../figures-at-the-limits.md), and once of twice on a crowded one. **Found by** an independent tester (a model) of the limits.

**How it showed.** A wallet on a third of a core received 1,500 coins a second. Its own payments took 18 to 30 s, and its customers' 1 to 3 s.

**Cause.** Three things stood in front of a payment.

1. Its intent was logged after all unlogged income, which credits could pile up without bound.
2. Merges took what credits left of 2,000 coins a second, so they sped up just as the thread was full. A shop that was offered 2,500 sales a second on five shared cores fell to 1,500 once they began.
3. A server's first pass over its coins ran at full speed from the 257th coin on, although nobody waited for it.

**Fix.**

1. An intent [passes that income](../../docs/log.md#the-backlog). While over 65,536 chores wait for a log that is getting on, notes stay in their inboxes, and long before that fewer invoices are made at once.
2. Merges that nobody waits for are upkeep. For 5 s after the host was behind one runs at a time, and none while another copy writes the log.
3. Passes are upkeep, and ask after 32 coins a second while the host is behind. The first is hurried only in a lull, or for a balance that waits.

With the first two alone, the test's payment still took 1.4 s against a calm 0.25.

**Result.** Both runs were on a crowded machine. In the worst 10 s, the median of the shop's own payments was 1.4 s in the first, and **6.4 s in the second,** while that of all was 2.1 s. The script allows 3 s, or three times that.
Its control passed, with under 0.6 s. The second run had a later build, and we did not trace it.

**Left to try.** A payment out has more steps than a credit, and on a full thread each may stand behind up to 4,096 credits. Fewer could be tried at once while a payment waits.

**What it costs.** A shop that stays behind merges about 25 coins a second. After a start during a rush, the first balance may wait for most of the first pass.

**Tests.** `a_shop_that_has_credited_a_rush_pays_about_as_soon_as_a_calm_one`, in `crates/wallet/tests/wallet/rushes.rs`, was expected to fail, and is otherwise unchanged.
`intake.rs` beside it has the merges, the passes and the invoices. No test reaches the bound of 65,536, and none shows what is left.
