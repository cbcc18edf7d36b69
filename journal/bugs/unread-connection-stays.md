# unread-connection-stays

**Found by** an independent tester (a model) of shops.

**How it showed.** A client that read no answers kept its connection for ever.

**Cause.** Nothing limited the wait to write.

**Fix.** `TCP_USER_TIMEOUT` ends a connection whose data has waited 30 s.

**Test.** `a_client_that_reads_no_answers_is_hung_up_on` in `crates/thistle/tests/commands/hardships.rs`.

**Cost.** None.
