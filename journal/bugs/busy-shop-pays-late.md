# A busy shop's own payments wait for its unlogged income

**Open.** **Found by** an independent tester (a model) of the limits.

**How it shows.** A wallet on a third of a core received 1,500 coins a second. Its own payments took 18 to 30 s, and its customers' 1 to 3 s. With a whole core they took under 0.5 s.

**Cause.** An intent is logged after all chores. Crediting needs no log, so on a full thread the chores pile up. Merges add to them, and `merge_at_leisure` speeds up as credits slow down.

**Left to try.** Begin no merge while the log is behind: in a trial on half a core, that cut the worst median from 2.7–10.7 s to 1.6 s. A bound on waiting chores only moved the wait to the customers.

**Test.** `a_shop_that_has_credited_a_rush_pays_about_as_soon_as_a_calm_one`, in `crates/wallet/tests/wallet/rushes.rs`, is expected to fail. It does not tell the chores' share from the merges'.
