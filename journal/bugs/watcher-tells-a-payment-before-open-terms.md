# A watch-only server told of a payment without its invoice

**Found by** CI, once in four runs of `every_copy_completes_an_invoice_that_another_has_just_made_and_its_payments_name_it`. The two lists of events differed in one field.

**How it showed.** An invoice was made, and then paid. One copy's `received` event had `"invoice":null`, and the other's named the invoice. Both completed it with the same `matched` event, so nothing was lost or delivered twice.

**Cause.** A payment whose terms are lacking waits for one reading of the log. The terms were decided, but a reader hears only 5 members of a home, and those need not be the 5 that voted.
The entry is then *open* until its writer counts it, half a second later. A copy with the seed closes it itself. A watch-only one read three times in a row, got `Undecided`, and took that for all that waiting could bring.
The failed run does not say which copy it was. This is the only way that reading the code showed, and the test below brings it about.

**Fix.** Such a payment waits until a reading is whole, or until the readings have failed for 10 s.

| Option | Why not |
|---|---|
| Use the open terms | They may lose to another copy's. |
| Wait without a limit | A writer that dies there would [hold the payment](watcher-holds-payment-for-good.md) until some copy with the seed runs. |
| Pause between a watcher's three readings | Every unknown answer of a watcher whose seed is offline would come later. |

**Cost.** When the log becomes unreadable, a payment that names an unknown invoice is told up to 10 s later. That happens once for each outage.

**Tests.** `a_payment_waits_for_terms_that_a_watcher_cannot_yet_tell_to_be_decided` and `a_payment_does_not_wait_for_a_writer_that_is_gone`, in `crates/serve/src/copying.rs`.
