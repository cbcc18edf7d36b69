# A long rush at one shop

**A served shop holds 3,000 invoiced sales a second for ten minutes, with waits that do not grow, if the stores are in memory. With 40 nodes on one disk, that disk is full of writes within minutes.** No code of the product was changed for this.

## The question

[The first long run](bugs/long-rush-at-a-served-shop.md) failed, and told nothing. We guessed at the shop: an inbox that fills, merges that fall behind, memory, or a scan that grows.
`thistle-lab shop` now prints a line every 20 s, with rates, waits, coins, cores and memory.

## The runs

Each is `thistle-lab shop --seconds 600 --payers 6 --nodes 40 --rtt-ms 80` on a 32-core VM, **once.** *Memory* means `TMPDIR=/dev/shm`, for nodes and wallets alike, where a sync costs nothing.
Waits are the p50 and p99 in ms, and include making the invoice. They are of the 20 s that end at that time.

| | Stores | A second | The product | At 60 s | At 300 s | At 600 s | The end |
|---|---|---|---|---|---|---|---|
| 1 | Disk | 3,000 | `36e0724f` | 735; 911 | 17,889; 22,586 | | Stopped at 320 s. It fell behind from 220 s on, and the lab ran out of files |
| 2 | Disk, beside run 3 | 1,800 | `36e0724f` | 719; 1,081 | 1,337; 2,072 | 11,394; 13,050 | Stopped with its backlog. It printed no error, and no balance was checked |
| 3 | Memory, beside run 2 | 3,000 | `36e0724f` | 684; 1,035 | 1,651; 2,170 | 4,225; 5,786 | All paid, and balances exact |
| 4 | Memory | 3,000 | `ed8ab35e` | 634; 740 | 639; 754 | 644; 768 | All paid, and balances exact |
| 5 | Disk | 1,500 | `ed8ab35e` | 614; 734 | 675; 1,012 | 1,002; 1,873 | All paid, and balances exact |
| 6 | Memory | 4,000 | `4c378c96` | 7,968; 8,657 | 33,269; 35,419 | 89,410; 90,677 | It took about 3,400 a second. Stopped at 670 s with no error, and no balance was checked |

Runs 1 and 2, and the first try below, were stopped by a rule: at the first error, or once the median passed 10 or 15 s.
Runs 2 and 3 kept 25 of the 32 cores busy, and had 2,400 connections to each server, not 3,000. An earlier try of that pair lost half its CPU time to the VM's host, and both were stopped within 100 s, 10 to 18 s behind.

In run 4 the shop took 2.5 cores, of which its wallet's thread had 0.5 to 0.6. Its memory was 351 MiB after two minutes and 394 at the end, with 1.8 million coins. Its folder had about 0.8 GB.
In run 6 that thread had 0.7 to 0.8 of a core, and the backlog was of invoices yet to be made. No rate between 3,000 and 4,000 was tried.
**A payer's memory still rose,** from 109 MiB to 205. We did not trace that.

## The disk

| Run 2 | 40 s | 160 s | 320 s | 400 s | 480 s | 600 s |
|---|---|---|---|---|---|---|
| Written, MB a second | 154 | 462 | 504 | 620 | 647 | 598 |
| A write's time, ms | 0.3 | 0.4 | 0.4 | 1.1 | 1.6 | 3.3 |

Run 5 met the same ceiling of about 600 MB a second, after 470 s. So a sale costs 85 KB of writes at first, and **over 330 KB after some minutes,** while the disk keeps only about 21 KB of it, by run 1.
What grows is most likely the merging of the stores' trees, as each passes a few hundred MB. We did not split the bytes by their writer.

For each node that is 15 MB a second, which a disk of its own would bear. But no run had a disk for each node.

## What stands in the way

1. **The bytes that merges write.** No other shape of tree was tried.
2. **The shop's own merges,** which begin below 2,000 sales a second. In run 5 they took about 450 coins a second, and the wallet's thread used 441 µs a sale, against 179 in run 4.
   Each search for the smallest coins steps over those already deleted. That search was 7 to 10% of the thread at the end of run 2. A place to resume from would mend it, and is not built.
3. **Reads of the shop's store,** which rose from 24% of the thread to 34 in run 3.
4. **Round trips.** An invoice alone takes about 300 ms, [as before](a-shop-on-many-threads.md#what-stands-in-the-way).

Nobody has timed how long a shop takes to merge 1.8 million coins afterwards.
