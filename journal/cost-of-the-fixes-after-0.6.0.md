# The cost of the fixes after 0.6.0

`eb99fcd7` ran alternately with 0.6.0, three times each, on a quiet 32-core VM. Both were built with thin link-time optimisation.
The load was `experiments/turns/measure.py target/release/thistle-lab sparse`: 1,000 nodes, 75 payments a second, 80 ms. No run had a violation.

| For a payment | 0.6.0 | With the fixes |
|---|---|---|
| Node CPU, ms | 51.6, 52.5, 57.0 | 56.4, 56.2, 58.3 |
| Wallet CPU, ms | 10.6, 11.1, 12.3 | 11.4, 11.4, 11.7 |
| Messages | 344, 346, 347 | 355, 350, 358 |
| Syncs | 61, 60, 62 | 63, 61, 63 |
| p50, ms | 280, 282, 281 | 281, 281, 281 |
| p99, ms | 342, 351, 338 | 343, 343, 342 |

The waits are unchanged. Messages rose by 2 to 3%. Node CPU rose by 7% at the median, which is inside the range of 0.6.0, although each pair of runs points that way.

**No fix was timed by itself,** and `peak` was not run. Two costs are known from elsewhere:

| Fix | Cost | Source |
|---|---|---|
| The third home hears of collected income, for [rescue](rescue.md) | 7 requests for each batch of income. That fits the 7 more `Accept`s that [`phones`](an-honest-lab.md) counts, but we did not bisect | [Its tester](testing-wallet-after-0.6.0.md) |
| `synced.N` changes with each sync | About 8 µs of CPU for a sync, in a model on ext4. Other file systems than ext4 and XFS sync that file too | [Its tester](testing-stores-after-0.6.0.md) |

## Size

The product was to end smaller. Its sources, with their unit tests, grew from 112,200 lines to 117,000.
Payouts took about 5,300 lines where the design had estimated 2,200, and replaced 3,900. Of the new ones, 1,200 read the payouts of earlier releases.
The rest of the growth is mostly `rescue`, level 2, and what stores know of file systems.
