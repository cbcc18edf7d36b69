# A second kill left a few double spends unburnt

**Found by** an independent tester (a model) of [the fix for starting nodes](starting-node-keeps-nothing.md). It was a fault of the lab.

**How it showed.** The lab killed half of the nodes and restarted them a second later, with a quarter cut off. It made 80 double spends in the next 1.5 s, and killed all nodes 850 ms after the restart.
They were back 280 ms later, and the cut healed after 5 s. Over three such rounds, 1 to 7 of 240 keys never burnt. On one trace 0.7.0 left 62, and `367e9a84` left 3. Without the second kill, all 480 burnt.

**Cause.** No node had answered for the lost half. The cheat gave up after 2 s if a member on its side looked ready before and after, though that was down whenever the request came.
A build that printed whether any member had answered ran the same trace on 24 nodes, with `--beyond-premise`:

| Seed | Halves given up | Of those, with no answer | Keys unburnt | Of those, with an unanswered half |
|---|---|---|---|---|
| 1 | 210 | 26 | 7 | 7 |
| 2 | 192 | 28 | 5 | 5 |
| 3 | 235 | 26 | 0 | 0 |

**Fix.** The cheat goes on until an honest member has answered with more than `Busy`, and then stops as before. The checker is unchanged, so every such key must burn.

**Test.** That trace, which is `experiments/second-kill.trace`. Seeds 1 to 4 now burn all 960 keys.
