# A quick build, and a quick CI

## The problem

The README's demo took over 9 minutes from a fresh clone, and CI took 27. Nearly all of the first was the link of a release
with fat link-time optimisation, which runs on one core. CI made that link four times.

## The release profile

Each row is one build from a fresh clone on a quiet 32-core VM, and three alternate runs of
`experiments/turns/measure.py target/release/thistle-lab sparse`.

| Profile | Until the demo has ended | Both programs | Node CPU for a payment, ms |
|---|---|---|---|
| Cargo's default | 102 s | 147 s | 56.2, 55.2, 54.8 |
| **Thin LTO** | 85 s | 141 s | 51.9, 53.0, 52.0 |

We expected thin LTO to slow the build. It did not: its link is parallel, and replaces the pass that Cargo's default makes within each crate.
It was built second, so a warm page cache may explain its lead. It saves 6% of CPU, so `release` has it.

Fat LTO with one unit saved 9 to 22% against the default in [an earlier trial](a-turn.md#each-change-by-itself). It is now the profile `dist`, for operators.
We have not timed `dist` against thin LTO. The browser's profile inherits from it, so its download is built as before.

## CI

| Change | Why |
|---|---|
| One link of `dist`, in the background | It is the only check of that profile, and of an installation from git |
| The README's installation reuses the release build's folder | Most dependencies are the same |
| Mutants are hunted side by side | Most hunts play a few seeds of a script, and left the other cores idle. We first gave each hunt 2 threads, but the two that need hundreds of seeds then ran for minutes after all others |
| Tests found their networks with `--expect-nodes 7` | See below |
| Programs in virtual time all run at once | Each lasts as long as its slowest test |
| Programs that run real nodes go in two waves, and then the lab's runs alone | Most of their time is spent waiting for timeouts. But the test of floods failed once on a crowded machine, where a flood sent nothing |
| `checks/run` plays all its runs at once, and gains `town` and `copies-race` | Each wants 2 cores |

We took the slow `commands` for a matter of timeouts. Under load, a list of processes showed 15 runs of `thistle genesis`, each over a minute old.
That command prints what a captured group costs among 40,000 nodes, from a Monte Carlo model that takes 31 s of CPU in a release build. About a hundred tests paid for it, and never read it.

The sleep of 65 s in `served.rs` stays. It is the longest gap between two of TCP's attempts to connect, and the test is that a cancel so late still counts.

## What the first whole run found

Authors had run only the tests near their changes, and the whole run failed in these places:

- `the_first_seeds_break_no_promise_and_do_real_work` found no violation, but wants each kind of event to occur. Any change of the nodes changes what a seed plays,
  and `return_disk`, which 0.6.0 met twice in seeds 0 to 40, no longer came. It comes 8 times in the next 80. The test now plays all 120. So it looks for violations in more seeds, but a rare event has more chances to occur.
- Two mutants of handover survived, since [a displaced node now keeps its cell](bugs/returning-member-denies-its-spend.md).
- The hunt for `impatient-empty-disk` had found nothing after about 15 minutes of CPU, and we stopped it. Five scripts catch that mutant at their first seed, so it now plays one of them.
  A search caught `notice-for-ever` at its 117th seed, but after further changes it took too long. A directed test in `lab/sim/src/aside.rs` now catches it, with exactly `f` neighbours that get no notice.
- The test of `rescue` on real nodes failed in 2 runs of 5, since it wanted a second rescue to report the same sum as the first. The second had moved more, and rightly: evictions
  go on meanwhile, and free coins that a stalled cell has paid. The test now holds each of its three reports to the new wallet's balance at that moment, and no sum may fall.
  That passed 20 runs, in one of which the sum grew. A reviewer (a model) found that it no longer showed that a rescue leaves nothing movable. It now works out from the groups which coins lie outside the stalled cells,
  and the folder and the words must both come to just that sum. It waits for the evictions to do so.
- The Go example did not compile, since a payout's `rows` had become optional. It also asked for the status of a cut file, which is now refused.
- A browser test clicked a button that the page hides while it asks the wallet: the text that the test had waited for was that of the answer before. The tests' browser now aims such a click again.

With warm caches the steps that need no timing took 464 s, most of it for the mutants, and `commands` took 247 s. No cold run has been timed.

`send_says_that_a_stalled_cell_may_hide_more_money`, unchanged since 0.6.0, timed out in 1 run of about 20. It kills three nodes beside a random wallet, and we infer that they then
took two of its homes too, so that no refusal could be logged. The folders were gone, so that is not shown. It now draws a wallet that keeps two homes.
