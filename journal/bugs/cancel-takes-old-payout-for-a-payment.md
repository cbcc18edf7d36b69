# `cancel` said "not paid" of an old payout whose name was also a payment's id

**Found by** the developer (a model) who fixed [cancel-denies-old-payout](cancel-denies-old-payout.md), as that fix's cost.

**How it showed.** Release 0.2.0 or earlier paid part of a payout with `--id march`, or all of one with 500, 1,000, ... rows. This copy had also ordered a single payment with the id `march`, which had not paid.
`cancel march` stopped the payment, and said that nothing had paid. The API and the library said `false`.

**Cause.** Those releases stored only a digest of the name and all the rows, so a name cannot be checked against a file that may lack rows. A cancel of any name is therefore in doubt.
It failed, except for an id that this copy had ordered as a payment. That was a guess at what the caller meant.

**Fix.** The guess is deleted, and the caller says which it means. The command has `--payment`. The API's 409 and the library's `MayBeOldPayout` already said that the payment is stopped and unpaid.
The page, which cancels only payments, now takes the 409 so.

| Not chosen | Why |
|---|---|
| Have the API and the library answer for payments alone | The manual of 0.4.0 says that both cover payouts. |
| Answer, and add a field for the doubt | Programs read `paid`, and the library returns one `bool`. They would be told the same. |

**Tests.** `nor_if_this_copy_has_ordered_a_payment_under_its_name`, in `crates/wallet/tests/wallet/payouts.rs`, and `a_cancel_tells_of_the_payment_alone_if_it_is_asked_to`, in `crates/thistle/tests/commands/interrupted_payouts.rs`.

**Cost.** While the doubt lasts, which may be for good, such a shop gets 409 for its own orders too. So does any wallet of an earlier release with a payment that has no recorded payee, or an old coin whose record is stalled.
