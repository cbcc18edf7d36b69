# cancel-takes-an-address-for-an-id

**Found by** an independent tester (a model) of wallets, as a lead.

**How it showed.** `cancel` of an address reported success, and the payment to it still waited. The lead named a request, but that is too long for an id, and was refused.

**Cause.** Any text of up to 128 bytes is an id, and an unused id can be cancelled.

**Fix.** `cancel` still stops that id. But if the text is an address, and the copy has no order or payout of that name, it exits 1 and says which id is needed.

**Test.** `a_cancel_of_an_address_in_place_of_its_id_does_not_report_success` in `crates/thistle/tests/commands/untold.rs`.

**Cost.** Whoever uses addresses as ids gets that error at a copy that lacks the order.
