# A second kill left a few double spends unburnt (open, cause unproven)

**Found by** an independent tester (a model) of [the fix for starting nodes](starting-node-keeps-nothing.md).

**How it showed.** The lab killed half of the nodes and restarted them a second later, with a quarter cut off. It made 80 double spends in the next 1.5 s, and killed all nodes 850 ms after the restart.
They were back 280 ms later, and the cut healed after 5 s. Over three such rounds, 1 to 7 of 240 keys never burnt. On one trace 0.7.0 left 62, and `367e9a84` left 3. Without the second kill, all 480 burnt.

**Likely cause.** The lab's cheat gives up after 2 s, while a client backs off for up to 3 s, so no node may have had the other half. That would be no broken promise.

**Left to try.** The history does not record a `NotSealed` answer. With that, a checker can tell whether any node answered for the lost half.

**Test.** None.
