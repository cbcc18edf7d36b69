# Peeks from one address stopped a group's payments

**Found by** an independent tester (a model) of spends.

**How it showed.** 94 KB/s of peeks at a slot of 132 KiB filled every member's link of 100 Mbit/s, and another address's payment timed out.

**Cause.** A request was charged for its own bytes, and never for its reply's.

**Fix.** Clients share 2 MiB of replies in each 250 ms, of any kind. A subnet may draw only as much as is left, so one alone gets half, and three leave a quarter for a newcomer. Each is assured of 8 KiB.
Beyond that a large reply becomes `Busy`, and small ones still go. A scan is also charged for the size of the items that it passes.

The first fix gave each subnet 1 MiB and had no total. Three subnets then drew 26 MB in 2 s, which fills the same link.

**Tests.** `small_requests_for_a_large_slot_draw_only_their_subnets_share_of_bytes`, `small_requests_from_three_subnets_leave_room_on_a_link_of_100_mbit` and
`forty_subnets_neither_fill_that_link_nor_keep_a_modest_reply_from_another`.

**Cost.** An audit, a restore or a shop gets at most 4 MiB a second from one node, and all together 8, however fast its link is.

**Turns.** That fix was first come, first served, so about 15 addresses could take all of it, and hold up replies of over 8 KiB.
Now what a subnet draws is a debt, and debts are paid off in equal parts, with an eighth of the rate left over for those that owe nothing. That gives turns without keeping replies in a queue.
The test is `nor_do_they_keep_a_large_one_from_it`. It asks for just about an equal share, and failed while a quarter was left over.

**What stays.** Fifty subnets that start at once delay others for a moment, and the assured bytes of several hundred would fill a link of 100 Mbit/s. A `Prepare` still rewrites its whole slot on disk.
