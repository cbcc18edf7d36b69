# repeated-send-all-is-told-to-take-another-id

**Found by** an independent tester (a model) of the record of clients' requests.

**How it showed.** `send all --id X` was killed at one copy and paid more at another. Its repeat at the first was told to take another id.

**Cause.** `all` stood for the amount in the first folder's record.

**Fix.** If the id has paid [the whole balance](send-all-repeats-a-fixed-amount-at-other-copy.md), the repeat asks for that amount. `sync` compares in the same way, and so prints no false `NOT PAID`.

**Test.** `all_gets_the_receipt_of_another_copy_that_had_more_to_send` in `crates/thistle/tests/commands/one_rule.rs`.

**Cost.** None.
