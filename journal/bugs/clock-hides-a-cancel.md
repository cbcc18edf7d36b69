# A command paid after a cancel, if the clock had been set back

**Found by** a developer (a model), by reading, and shown on real processes by an independent tester (a model).

**How it showed.** A `payout`, or a `send` of a request, waited at its passphrase prompt. The clock was set back, and a `cancel` in the same folder exited 0. The waiting command then paid, in 4 runs of 4.

**Cause.** A command may ask past a refusal or a cancel from before it began. It told which came first by the wall clock.

**Fix.** The store counts them. It shows the count in the file `stops-heard`, which a command reads as it begins, with no lock and no passphrase.
A count that is lost, damaged or behind reads as too low, so the command heeds one cancel too many, and the next one pays. A store that is behind the file goes on from the file's count.

| Not chosen | Why |
|---|---|
| Count once the store is open | That was the first fix, for payouts. It misses all that happens while the command waits. |
| A monotonic clock | It needs the boot's identity too, and a folder can move between machines. |

**Test.** `a_command_that_waits_for_its_folder_heeds_a_cancel_there_whatever_the_clock_says`, in `crates/thistle/tests/commands/interrupted_payouts.rs`.

**Cost.** One small write for each refusal or cancel, with no sync.
