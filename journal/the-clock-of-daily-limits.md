# The clock of daily limits

**Problem.** Each row of a tally had a date, a running time and a second date for corrections, and each run kept the earliest and the latest date that it had seen. Five bugs came from some row getting some wrong date.
The last was [nodes-slow-clock-renews-a-daily-limit](bugs/nodes-slow-clock-renews-a-daily-limit.md). At level 1, and on a machine that runs both the server and the nodes, one wrong date and a restart still renewed a limit.

**Decision.** A row has its boot and one number, from a clock that counts only time that has surely passed (`crates/serve/src/allowance/clock.rs`).

- Within a boot, that is the kernel's uptime, also while no server runs. No date is read for it.
- Across a reboot, it is the earlier of the two dates now, less the latest that either showed in the boot before. So one right date on each side is enough. If the nodes told none on either side, the reboot took no time.
- That gap is learnt only when the nodes answer. It only hides the rows of earlier boots, and each boot works it out anew. At first it was added to the clock, so that [one wrong boot erased them](bugs/wrong-date-erases-daily-tally.md).

| Option | Verdict |
|---|---|
| Date undated rows by the latest date | Mends the one case, and leaves level 1 and the single machine. |
| Uptime alone | Leaves nothing open, and needs no dates. But a till that is on for 8 hours a day gets a third of its limit, with no fault at all. |
| Uptime within a boot, and both dates across one | Chosen. It was once rejected since a test that moves dates to stand for a day fails with it. That test asked for the bug. |
| Count the new boot's uptime too | Wrong for a folder that has moved to a machine that has long been up. |

**Cost.** At level 1, or with a wrong date, a reboot counts as no time, so a payment counts until the machine has been up for a day. So does time in which a virtual machine is paused. On systems that name no boot, each restart is a reboot.
Rows of earlier releases keep only their running time, so a till that is off at night may have less for a day after its upgrade. The records are new variants, which 0.7.0 cannot read.

**Tests.** Those in `crates/serve/src/allowance/tests.rs` model a machine with restarts, reboots and two dates. With right dates the count must be exact, and with one wrong never too low.
