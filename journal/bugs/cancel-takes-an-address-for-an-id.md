# `cancel` took an address for an id

**Found by** an independent tester (a model) of wallets, as a lead.

**How it showed.** `cancel` of an address reported success, and the payment to it still waited. The lead named a request, but that is too long for an id, and was refused.

**Cause.** Any text of up to 128 bytes is an id, and an unused id can be cancelled.

**Fix.** `cancel` still stops that id. But if the text is an address that a waiting order of this copy pays, and no order or payout has it for a name, it exits 1 and names that order.

**An attempt that failed** refused every such address, and so [broke ids that are addresses](cancel-fails-for-an-id-that-is-an-address.md).

**Test.** `a_cancel_of_an_address_in_place_of_its_id_does_not_report_success` in `crates/thistle/tests/commands/untold.rs`.

**Cost.** A copy with no such order answers only for the id, as it does for any mistyped one.
