# sudo-cancel-disarms-the-next-cancel

**Found by** an independent tester (a model) of release 0.6.0.

**How it showed.** Root tried `cancel` on an account's running payout, and gave up. The account's own `cancel` then did nothing, and all 6,000 rows were paid. If root's was ended by Ctrl-C, later payouts could not be cancelled either.

**Cause.** Root's file had mode 0600. The run could not open it, printed a warning, and stopped looking for good. Two siblings had the same root, a run that went on in doubt. A file with no lock was taken for a leftover, so a file system that drops locks dropped the cancel. And a `cancel` on a full disk could not write its file, and never reached the run.

**Fix.** A run that cannot tell whether it is cancelled stops, as after a kill, and says why.

| What happens | Now |
|---|---|
| A file appears that cannot be read or parsed, or the folder cannot be listed or written | The run stops |
| A file is there as the run begins | The run deletes it, and waits 250 ms. A `cancel` that is alive puts its file back within 20 ms |
| The `cancel` has no room for its file | It deletes the run's empty file `heeding`, and the run stops |
| The `cancel` may not write in the folder at all | It says at once that nothing is stopped |

The file is readable by all and has a shared lock, but nothing rests on either. `node join` now heeds cancels too.

**Tests.** `crates/thistle/tests/commands/waiting_cancels.rs`, for `payout` and `send`, and those in `crates/wallet-cli/src/waiting_cancels.rs`.

**Cost.** Two more system calls every 20 ms, an empty file, and 250 ms for the first command after a killed `cancel`. A `cancel` of another id on a full disk interrupts a run.

**Not chosen.** The tester proposed to skip an entry that fails, but that entry may be the cancel. A socket in the folder needs no file or lock, but its path has at most 108 bytes, and SMB and FAT have none. Carrying out leftovers would close a `send`'s id for good, days after its user pressed Ctrl-C.
