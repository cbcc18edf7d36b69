# Sweeps waited in line

**Found by** an independent tester (a model).

**How it showed.** In an outage, calls to `POST /v1/sweeps` took up to 60 s, even the repeat of one that was paid.

**Cause.** Each waited for its turn with no limit, and checked every coin before it looked for a receipt.

**Fix.** A call has one deadline, and a used id needs no turn. See [one count of all](../one-count-of-all.md).

**Test.** `a_paid_id_is_answered_in_an_outage_while_other_calls_for_all_wait`.

**Cost.** None.
