# hangup-ends-a-server

**Found by** reading, after [the same bug in nodes](hangup-ends-the-service-for-good.md).

**How it showed.** SIGHUP ended `wallet serve`. A service manager takes that for a clean exit, and does not restart it.

**Cause.** The server handled only SIGINT and SIGTERM.

**Fix.** It ignores SIGHUP from before it listens.

**Test.** `a_hangup_does_not_end_a_server` in `crates/thistle/tests/commands/served.rs`.

**Cost.** A server outlives its terminal.
