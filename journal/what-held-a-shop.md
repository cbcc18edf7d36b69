# What held a shop to 3,400 sales a second

**A served shop held 4,500 invoiced sales a second for ten minutes, and took about 5,800 for 40 s. That build had one change to the log which we then took out, and no run was repeated without it. The goal of 6,000 is missed, and by far with a standby and payments of its own, where it took 2,900.**
The first limit was not the wallet's thread, but the bytes that its inbox's members would send it.

## The problem

[A long rush](a-long-rush.md) ended with invoices yet to be made, and we blamed the wallet's thread, at 180 µs a sale. But that thread was idle for a quarter of the time, and the machine for half.
A server has 3,520 connections, and the lab uses 3,000. So 6,000 sales a second need **an invoice to take under 500 ms,** and it took 830.

## The roofline

| For each sale | Least | At 6,000 a second |
|---|---|---|
| The thread: 17 writes and 5 first misses of the store, 3 pushes and their hashes, 2 entries encoded and decoded | About 25 µs, by our estimate | 15% of a core. All of it allows 166 µs |
| A member's pushes: 3 sevenths of 1,148 bytes | 492 bytes for each served copy | 2.95 MB a second, of a subnet's share of 4.2 |
| The log: about 500 bytes to 21 members | 10 KB | **About 500 Mbit/s out of the shop** |
| An invoice: a page and a head, beside a listing and a reading | 2 round trips | 160 ms, or 960 connections |

## The first guess, which gained nothing

We took work off the thread, by its profile.

| Change | Its part of the thread, before; after |
|---|---|
| A journal's writes are indexed by hash, and a table is sorted only once it is scanned | Writes 10.3%; 5.2%. Those are of two machines |
| The store remembers absent keys and empty tables | Reads from files 13%; 12%. A sale now misses about 5 times and not 15, which should count once the store is large. **We did not show that** |
| A busy shop's next look lists the inboxes while the last reads the log | Not timed by itself |

With all of them, 6,000 offered gave 3,300 to 3,900 a second, and the build before gave 3,400 to 3,800. With a standby and 50 payments a second it was 1,500 to 2,200, **on a machine that was 90% idle.**

## What the waits showed

[`waits.patch`](../experiments/busy-shop/waits.patch) times each step, and has the switches. Each row is one run of `measure.py … served:6000:22` on an idle 32-core VM, with no LTO and the stores in memory.
The figures are means of two spans of 10 s, in ms.

| Switches | Invoices a second | A listing | `Busy` answers | An invoice's look; its entry | The thread, µs a sale |
|---|---|---|---|---|---|
| None | 3,200; 3,700 | 290; 266 | 32; 37 | 687, 833; 411, 421 | |
| Pages cut three windows ahead | 3,400; 3,500 | 259; 292 | 60; 54 | 731, 770; 405, 432 | |
| A fixed window of 4 MiB for pages | 3,000; 4,200 | 332; 199 | 64; 26 | 835, 668; 335, 462 | |
| That, a fixed window for the link, and **no shares of replies** | 5,100; 5,200 | 137; 138 | 0 | 403, 414; 423, 487 | 154 |
| All that, and mimalloc in every process | 5,700; 6,300 | 142; 116 | 0 | 389, 344; 353, 400 | 127 |
| The first three, and mimalloc | 2,600; 2,800 | 431; 466 | 59; 44 | 1,018, 1,136; 259, 372 | |

**The members' shares of replies were the limit.** Invoices are answered in bursts, so their notes come in bursts, and a quarter second's share is 900 pushes. The next listing was then refused, and waited.
Meanwhile more invoices gathered, for a larger burst. A quicker thread only made the bursts sharper. A standby in the same subnet needs twice the bytes, which never fit.

| Option | Verdict |
|---|---|
| **Each note that a busy inbox takes pays for one push outside the shares** | Taken. The shares are there since a small request can draw a large reply, and this sends no more than has come. It serves two copies |
| A larger share | It would be every stranger's too |
| One push of each note, not three | One faulty member would delay a seventh of all sales |
| Pacing the answers to invoices | Not built. It leaves no room for a standby |

**Next came the log.** A page took 130 ms, but an entry 400. Every 8th page links to the 7 before it, and waited for them to be stored, and every 64th for two such rounds. All later entries waited with it.
A name is known before its page is sent. So with [`early-links.patch`](../experiments/busy-shop/early-links.patch) such a page goes beside the others, and again if one of them draws another salt.

**It is not in the product.** On every link it failed `none_of_three_copies_with_streams_of_pages_waits_5_s`. Limited to windows of 8 pages it passed all the log's tests, but on top of later changes
`a_narrow_lossy_link_carries_large_pages_both_ways` read in 52.5 s, where 50 are allowed and 45.8 are usual. We traced neither, and never timed it by itself at a shop.

## Overload

Invoices pass unlogged income, so nothing would have tied them to what the shop can finish. Now each 3 sales that wait to be credited or logged take one of 4,096 places from new invoices, and 64 always remain.
The smallest coins are kept in memory, up to 65,536, so the search for them steps over a spent one only once. A lull runs up to 64 merges at a time, not 8.
A watch-only shop's invoices share one reading of the log, where each decoded its open entries by itself.

## The result

Each row is **one run** of `measure.py` on an idle 32-core VM, with thin LTO and the stores in memory. The build **had `early-links.patch`,** and lacked the change to passes below. The runs above had no LTO, so a part of the gain is the compiler's.
Waits are the p50 and p99 in ms, and include making the invoice.

| Load | Paid a second | Until the event | The thread, µs a sale | The shop's MiB |
|---|---|---|---|---|
| `served:4500:600` | 4,495 | 624; 923. The p99 was 744 in the second minute, and 970 in the last | 160 | 406 at 80 s, and 462 at the end |
| `served:12000:20` | 5,780 in the first 20 s, and 5,605 in the next | 21 s behind at the end | About 130 | 464 |
| `served:5000:25:standby:pays=50` | **2,866** | 19 s behind at the end. Its own payments took 1,151; 2,965 | 146 | 399 |
| `watched:3000:20`, beside the run above | 2,850, against 1,549 at 2,500 offered before the last changes | 1,151; 1,688 | 124 | 270, against 423 |

All but the second had no violation. That one was stopped before its balance was `complete`, since the first pass also asked after each new coin, and coins came faster than it could ask.
A pass now leaves out later payments. We did not repeat the run. No rate between 4,500 and 5,800 was tried for long, nor twice the capacity for a whole minute, and we did not time the calm afterwards.

On five shared cores, with 7 nodes and 2,000 sales a second for 20 s, the first build and that one ran in turn. An invoice's median was 385, 397 and 416 ms before, and 311, 293 and 306 after.
The thread took 176, 172 and 172 µs before, and 155, 162 and 171 after. A payer's memory rose from 105 MiB to 122.

## What it costs

A node may send up to 8 MiB a second more, while it is being sent as much. A store that has had 16,384 misses takes 5 MiB more, and a server has two. A shop with over 64 invoices for each look lists its inboxes twice as often.

## What stands in the way

1. **A standby, or the shop's own payments.** That run's thread was 40 to 45% busy, so something still waits. We did not trace it, nor run the two apart. The first place to look is the listings of two copies in one subnet, and the next the pauses for a moment.
2. **The thread,** at 125 to 160 µs, which is five times our estimate of the least. The C library's allocator is about a fifth of it, and copying memory 8%.
   mimalloc took it from 154 to 127 µs, once. It is the nodes' program too, and they [take more memory with it](transport.md), so we left it.
3. **The log's pages with links,** as above, and its bytes. No run had a real link.
