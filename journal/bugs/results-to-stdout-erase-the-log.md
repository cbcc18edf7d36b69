# results-to-stdout-erase-the-log

**Found by** an independent tester (a model) of release 0.6.0.

**How it showed.** `payout --results /dev/stdout >> paid.log` exited 0, and left only that run's results in the log.

**Cause.** Only what is no regular file counted as a stream. So the link was followed to the log, and a new file was renamed over it. `audit --picture` truncated such a log, and would overwrite the network file that it had read.

**Fix.** Both use `Destination` in `crates/program`. The file behind standard output or error is written through that descriptor, under any name. One that is named by another descriptor is appended to, unless that is open only for reading. An input is refused. `network --out` already refused all but a file of its network.

**Test.** `output_is_added_to_a_log_and_never_replaces_it_or_an_input` in `crates/thistle/tests/commands/destinations.rs`.

**Cost.** None that we know.
