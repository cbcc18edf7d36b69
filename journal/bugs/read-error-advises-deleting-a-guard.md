# read-error-advises-deleting-a-guard

**Found by** an independent tester (a model) of wallets, as a lead.

**How it showed.** After a passing read error, `send` advised deleting `untold-send-*.json`, which is what keeps its repeat from paying twice.

**Cause.** A failed read and a damaged file had one message.

**Fix.** A failed read says to keep the file and try again.

**Test.** `only_a_damaged_record_of_a_send_is_to_be_deleted` in `crates/thistle/tests/commands/one_rule.rs`.

**Cost.** None.
