# rest-of-an-invoice-is-called-paid

**Found by** an independent tester (a model) of the fixes to wallets.

**How it showed.** A customer pays exactly half of an invoice by hand, with its memo. The invoice's `uri` for the rest is then refused as paid. With an id of the customer's own, it pays.

**Cause.** Since [an earlier fix](request-paid-with-an-id-is-paid-again-without.md), any payment with the address, amount and memo of a request has paid it. The request for the rest has those of the first half.

**Test.** `the_rest_of_an_invoice_is_paid_after_an_equal_first_part` in `lab/thistle-lab/tests/shop/fates.rs`. It was expected to fail, and now gives the `uri` as `to`. It also has the other invoice below, which must still be refused.

**Considered.** Undoing that fix, even for invoices alone, pays requests twice, which is worse than a refusal.

**Why no rule of the payer's alone can mend it.** Take two invoices for 10, each with 5 received and the same `uri` for the rest. Of one, this wallet paid the first half. Of the other a friend did, and this wallet has since paid the `uri` under an id of its own.
The wallet has the same log and the same text in both, and must pay in the first alone. The sum that the shop has had is the same too. The shop cannot vary the memo, which 0.5.0 matches exactly.
So the request must name the payments that the shop has counted, without changing its id. The stored order and the API would have to carry those names, which is a new format.

**Tried.** A field that named the equal parts, and did change the id. [It was undone](../request-tags.md).

**Fix.** The invoice's `uri` ends in `x-counted`, with the first 8 bytes of the key of each counted payment that equals the rest. The payer's check skips those.
The field is outside the id and the checksum, and earlier releases ignore it. No record changes: the names wait beside the stored order, and only its proposer needs them.

**Cost.** A row at the shop for each invoice with two payments or more. A payer that meets such a request reads its whole history once.

**What is left.** A program that takes the request apart, and sends only its address, amount and memo, is still refused, since its bytes are a repeat's. So is a payer of 0.6.0. `so_it_is_for_a_program_that_takes_the_request_apart` is expected to fail.
The shop names equal parts among an invoice's last 16 payments. The page asks before it pays, as for any equal payment.

**After 0.7.0.** A payout's row was refused too. A file's rows now carry `x-counted` to the guard, which skips those single payments. No record changes.
The test is `the_rest_of_an_invoice_is_paid_after_an_equal_part_that_it_names` in `crates/payout-rules/tests/rules/requests.rs`. A first half that was itself a payout's row still needs `--again`, as any like row does.
