# webhook-dies-with-log

**Found by** an independent tester (a model) of shops.

**How it showed.** With a full log, one failed post ended the webhook for good, and the status showed no error.

**Cause.** Writing a notice panicked on any error but a broken pipe.

**Fix.** A notice ignores errors, in every program.

**Test.** `a_webhook_is_repeated_although_the_log_cannot_be_written` in `crates/thistle/tests/commands/hardships.rs`.

**Cost.** None.
