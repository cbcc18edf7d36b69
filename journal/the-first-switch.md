# The first switch, under load

Mixed fleets and switching fleets had run, but no network of 0.6.0 had upgraded node by node and switched while people paid. The run `upgrade-0.6.0` upgrades before its load begins.

So `switch-0.6.0` is a new [drill](../checks/README.md#drills). Each `send` has one try, and must exit 0. It found no fault.

| Seed | Code | Sends, none failed | Slowest, ms |
|---|---|---|---|
| 1 | `68d26e9d` | About 1,420 | Not noted |
| 2 | `68d26e9d` | 1,537 | 818 |
| 3 | With [head starts](a-head-start.md), not a release build | 1,214 | 1,850 |

Each had 36 faults, on a busy machine. The drill has no delay, liars, partitions, servers or stragglers, and only 16 nodes.
