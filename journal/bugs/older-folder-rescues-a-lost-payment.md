# An older folder's rescue paid a payment that had lost

**Found by** the author of `rescue` (the cancel), and an independent tester (a model) (the second payment). No release had it.

**How it showed.** A copy proposes `rent`, which reaches only one home. A second copy cannot reach that home, and cancels `rent` through the other two, or pays it with income that only they record.
Those two freeze. A rescue from the first copy's folder then paid `rent`, though it was cancelled or paid.

**Cause.** A rescue finished an unsigned intent unless the spend of some coin that it knew showed the last home outdated. A cancel leaves no spend, and nor does a coin that the folder cannot know or read.

**The choice.** The folder, the last home and every known coin look the same as when the second copy never ran. To a majority's read, they also look the same as when that copy adopted the intent, and died with its spend at two slow members.

| Rule for an unsigned intent | Fails |
|---|---|
| Finish it, as before | Pays what was cancelled or paid. |
| Withhold its coins | Strands the money of a lone server that was paying when its homes froze, which is the usual case. |
| Sweep its coins | Burns them if a slow member has the spend. |
| **Sweep them once all seven members of each deny a spend** | See below. |

**Fix.** A store notes each intent that it first folds in its rescue. It finishes such a one only if a coin has signed it. If all members deny that, it takes the intent back, frees its coins, and reports its ids as dropped.
While one member is silent, the coins are withheld. An intent that the store had folded before its rescue was decided, and is finished as before.

**Cost.** A lone server's last payment is now dropped, where it was paid. Its owner pays it from the new wallet.
One silent member withholds those coins until it answers or is evicted. And if a dying copy's spend reached only liars, or members that have gone without passing it on, the sweep signs that coin again. A liar can then burn it, until the sweep is final.
That takes a crash within one message of a payment, and it was already so wherever the last home lacked the intent.

**An id that the second copy paid.** 0.7.0 named `rent` in `dropped_orders` in both stories. The note of that income now [stays in its inbox](../the-third-home.md), so the rescue meets its spend. And while any coin or inbox is hidden, the id is in `unknown_orders`.

**Tests.** `an_intent_that_has_lost_to_a_cancel_is_not_paid` and `an_id_that_has_been_paid_with_unknown_income_is_not_paid_again` in `crates/wallet/tests/wallet/rescues/mod.rs` had been expected to fail.
`an_intent_that_only_the_last_home_has_is_finished_and_its_change_is_moved` required the old rule. Three take its place: the intent is taken back, it is withheld beside a silent member, and it is finished if one slow member has its spend.
