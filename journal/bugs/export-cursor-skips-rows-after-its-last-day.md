# An export's cursor skipped the rows after its last day

**Found by** an independent tester (a model).

**How it showed.** A server exported `after=0&to=DAY`, and the next export went on from its cursor. A payment of the following day was in neither.

**Cause.** The cursor was the end of the whole history.

**Fix.** Rows are not in order of date, so any cursor would skip or repeat some. `after` is refused beside `to`, and an export with `to` has no cursor.

**Cost.** A program that used both must go by one.

**Tests.** In `crates/thistle/tests/commands/statements.rs`, `a_period_has_its_payments_between_two_balances_also_while_the_wallet_is_served` has the refusal, and
`a_view_key_has_a_complete_statement_once_a_desk_of_a_new_wallet_has_printed_it` the missing cursor.
