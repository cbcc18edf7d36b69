# The search before 0.5.0

110,044 fresh seeds ran on 6 builds shortly before the release, and **24 failed.** Of those run, 24,367 were `--aged`, 26,844 had at most 8 founders, and 10,021 were held to safety only. They lie from 40,000,448 to 51,634,496.

| Build | Seeds | Aged | Failed |
|---|---|---|---|
| `ff6df764` | 6,848 | 1,344 | 1 |
| `3aa68faf` | 5,184 | 1,088 | 0 |
| `15b10b3f` | 32,165 | 7,327 | 17 |
| `594f8944` | 41,719 | 9,808 | 3 |
| `b5ceb613` | 10,240 | 2,048 | 0 |
| `e8d5ad50` | 13,888 | 2,752 | 3 |

In 16, a seat was retired for good. A `leave` while the roster was being fetched, and then a restart, did that. `594f8944` fixes it. The daemon refuses a `leave` so early, so real programs could not meet it.

The others were open at the release. A seed replays only on its build, and some only without debug assertions.

| Build | Options | Seed | Check | What it saw |
|---|---|---|---|---|
| `ff6df764` |  | 40007088 | `stuck` | after 600 s, #6 has not retired: Retiring, 10 members, 0 cells unsealed, 0 unreleased, None |
| `15b10b3f` | --most-founders 8 | 40087488 | `stuck` | after 600 s, #0 does not serve: Member, 7 members, 3 cells unsealed, 0 unreleased, None |
| `594f8944` | --most-founders 8 --heirs | 51472820 | `stuck` | after 600 s, #3 has not retired: Leaving, 8 members, 0 cells unsealed, 0 unreleased, None |
| `594f8944` | --aged | 51465734 | `stuck` | after 600 s, #13 has not retired: Retiring, 29 members, 0 cells unsealed, 2 unreleased, None |
| `594f8944` |  | 51540704 | `stuck` | after 600 s, #1 does not serve: Member, 4 members, 2 cells unsealed, 0 unreleased, None |
| `e8d5ad50` | --aged | 51622692 | `slow_burn` | after 60 s, #3 does not show 81f29c8185733b0afe68e514c232b225707fe5373f706d2af4d3d7888a6c7db9 as burnt |
| `e8d5ad50` | --aged | 51631658 | `stuck` | after 598 s, #0 does not serve: Member, 7 members, 11 cells unsealed, 0 unreleased, None |
| `e8d5ad50` |  | 51632012 | `stuck` | after 600 s, #7 has not retired: Retiring, 11 members, 0 cells unsealed, 0 unreleased, None |

Those of `stuck` have since been traced: to [idle liars](bugs/retirement-never-ends.md), [a forgotten leaver](bugs/forgotten-leaver-never-exits.md) and [laggards without witnesses](bugs/member-never-serves-again.md).
