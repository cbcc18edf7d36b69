# An audit at the full rate

At [the full size](full-size-of-0.7.0.md) a round of `audit --follow` took 338 s, the last ones 507 s, and the final count 6 minutes. It shared the leader's link then.
**The goal of a minute at 6,000 payments a second has not been shown.** On a VM of its own it took 79 s, and the fixes since have been tried only on scripted members.

## What a spend costs

| For each spend | Least | Scripted, 40,000 members | Real, 730 members on VMs |
|---|---|---|---|
| Bytes in | 250, the spend once | 1,265 | About 2,200 |
| Requests | 0.03 | 0.63, of which 0.5 is the census | Not measured |
| The audit's thread, µs | About 10 | 69 before, and 62 now, with the script's own answers | 98 for genesis coins, before. About 170 in long rounds |

The scripted figures are of `cargo bench -p thistle-audit --bench follow`, at 80,000 spends a round, on a crowded machine. Old and new ran side by side, once.
**Bytes and requests are not cut.** Nine holders list each spend and each settle, at 70 bytes a time. Shorter names need a new request, and a link of 300 Mbit/s is not the limit: 6,000 a second take 110.

## What real machines showed

[Two runs](a-lab-for-the-full-size.md) gave it 8 cores and 300 Mbit/s. I had expected the thread's time to be the limit, and the script showed a flat profile. But it mostly waited, or undid its own work.

| Cause | How it showed | Change | Gain |
|---|---|---|---|
| [Chains were read link by link](bugs/the-audit-reads-chains-link-by-link.md) | 20 s of a round with nothing on the link | A missing ancestor waits a round | 7,222 single reads in the load's first 95,000 spends, and then 133 in 230,000 |
| All members' long logs were read at once, and the reports that lacked a majority outgrew their room | A profile full of that table's upkeep, and a round that read 8,000 spends in 32 s | Fewer members at once, the more each has to tell | With the first: the worst round read 2,700 spends a second, not 250 |
| [A busy inbox hid its members' news](bugs/a-busy-inbox-blinds-the-audit.md) | One zone was incomplete in every round, which cost 10 s each | Pages pass over notes | Not measured |
| A long round's rows left memory before they were judged | A profile with reads of the disk, and 20 s of judging | Judge as spends come | Not measured in long rounds |
| Each output of a payout copied all its thousand outputs | `memmove` led the profile | A common case that copies nothing | With the last, and cheaper hashing and fetching: a tenth, on the script |
| All that descends from an unverified cell was judged again in each round | By reading | 50,000 a round on average, and all at the end | Not measured |

The first run's rounds under the load were 52, 30 and 32 s, and fell ever further behind. The second had the first two changes and the last. Its rounds were 19, 38, 79 and 79 s, all incomplete, and the last two included a burst and a lost machine.

## The count

It scanned the cache twice, and looked up every unspent output, to find that nearly all are absent. A follower now scans once, and a Bloom filter of 32 MiB answers for absent keys.
For 2.4 million scripted spends it took 24.6 s of CPU, and then 8.3. Side by side, 1.3 million took 13.0 and 3.6. The old count thus took 10 µs a spend where the full size took 84, which I did not reproduce, and no rehearsal on VMs reached the count.
So the count now makes its few requests first, and says when it needs the network no more. The lab stops the nodes then.

The cache also syncs in the background. That and the filter showed no gain in the rounds' CPU time on the script (5.6 s before and after). They stay for the count, and for a slow disk.

## What stands in the way

One thread does all but the signatures, at about 100 µs a spend on those VMs. So 6,300 spends a second fill two thirds of it, and each second that a round waits for a silent member or a handover lengthens it by three.
A burst of 12,000 is more than it can take. The next steps are shorter listings, and one follower for each part of the address space.
