# A paid id stayed 504 after its payer lost its disk

**Found by** an independent tester (a model), in two runs.

**How it showed.** A copy paid, and lost its disk before it had archived the payment. `GET /v1/payments/ID` at another copy stayed 504 until someone repeated the payment.

**Cause.** The server took receipts from the archive alone. But the answer names no payee, and the network has all the rest: the id's slot names the transaction and its outputs.

**Fix.** `Wallet::find_receipt` reads the slot and the transaction, and gives the receipt if every input's spend is saved. It writes nothing, and needs no spending key.

**Tests.** `an_id_whose_payer_lost_its_disk_is_told_as_paid` in `lab/thistle-lab/tests/shop/lost_payers.rs`, and `a_receipt_is_found_without_the_archive_once_every_spend_is_saved`.
`a_payment_that_ends_in_the_background_is_archived_before_it_is_told` took another copy's 200 as proof that the payee was archived. It now asks for the payee in that copy's event.

**Cost.** Up to four more round trips for a question about another copy's payment.

**What stays.** A payment that is only proposed is 504 until a repeat or a cancel ends it.
