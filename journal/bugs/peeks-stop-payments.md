# Peeks from one address stopped a group's payments

**Found by** an independent tester (a model) of spends.

**How it showed.** 94 KB/s of peeks at a slot of 132 KiB filled every member's link of 100 Mbit/s, and another address's payment timed out.

**Cause.** A request was charged for its own bytes, and never for its reply's.

**Fix.** A subnet may draw 1 MiB of replies in each 250 ms, of any kind. Beyond that a large reply becomes `Busy`, and small ones still go. A scan is also charged for the size of the items that it passes.

**Test.** `small_requests_for_a_large_slot_draw_only_their_subnets_share_of_bytes`.

**Cost.** An audit, a restore or a shop gets at most 4 MiB a second from one node.

**What stays.** Three subnets together can still fill a link of 100 Mbit/s. A `Prepare` still rewrites its whole slot on disk.
`small_requests_from_three_subnets_leave_room_on_a_link_of_100_mbit` shows the first, and is expected to fail: they draw 26 MB in 2 s. A node does not know its link's speed, so a limit on all subnets together would hold every node to the slowest link.
