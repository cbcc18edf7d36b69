# The repeat of a `cancel` failed if the id was an address

**Found by** an independent tester (a model) of fixes. It came with [the first fix for addresses that were taken for ids](cancel-takes-an-address-for-an-id.md), and is in no release.

**How it showed.** A script paid with `--id ADDRESS`. Its second `cancel`, or one at another copy, exited 1 although the id was stopped.

**Cause.** Any address without a waiting order of that name was taken for a slip.

**Fix.** It is a slip only if an order to that address waits under another id.

**Test.** `the_cancel_of_an_id_that_is_an_address_can_be_repeated`, in `crates/thistle/tests/commands/untold.rs`.

**Cost.** None.
