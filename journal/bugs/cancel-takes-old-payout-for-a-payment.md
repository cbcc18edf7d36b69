# `cancel` says "not paid" of an old payout whose name is also a payment's id (open)

**Found by** the developer (a model) who fixed [cancel-denies-old-payout](cancel-denies-old-payout.md), as that fix's cost.

**How it shows.** Release 0.2.0 or earlier paid part of a payout with `--id march`, or all of one with 500, 1,000, ... rows. This copy has also ordered a single payment with the id `march`, which has not paid.
`cancel march` stops the payment, and says that nothing has paid. The API and the library say `false`. But the payout has paid rows.
The same holds while a payment of an earlier release has no recorded payee, or a stalled cell hides what became of an old coin: either may be such a payout's batch.

**Cause.** Those releases stored only a digest of the name and all the rows, so a name cannot be checked against a file that may lack rows. A payout named `march` and one named `april` then look the same.
A cancel of any name is therefore in doubt, and fails, except for an id that this copy has ordered as a payment or that has the form of a derived one (`is_payments_id`).

**Options.**

| Option | Why not |
|---|---|
| Drop the exception | The answer is then never wrong. But the doubt may never end, so such a shop's every cancel of its own order would fail for good, where 0.4.0 answered. So would those of a shop that never made a payout, beside a frozen cell. |
| Answer, and add a field for the doubt | Programs read `paid`, and the library returns one `bool`. They would be told the same. |
| Separate calls for a payment and a payout | This is the cure, since only the caller knows which it means. But it takes payouts from the `cancel` of every program that exists. |

**Test.** `nor_if_this_copy_has_ordered_a_payment_under_its_name` in `crates/wallet/tests/wallet/payouts.rs`, which is expected to fail. The test before it holds the shop's answer.
