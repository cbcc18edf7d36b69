# The history gave a payment to Bob the name Ann

**Found by** an independent tester (a model) of the public interfaces.

**How it showed.** Ann and Bob had one address, as customers of an exchange do. `send Bob 5` was listed under Ann, and a search for Bob found nothing. Bob's old payments also lost his name when he got a new address.

**Cause.** Each address kept its first present name in the alphabet.

**Fix.** A payment records no name, so its row has all that the address has or had, as `Ann / Bob / formerly Eve`. It shows 8, and a search finds all. Refusing a second name would not have mended the lists that have one.

**Test.** `contacts::a_payment_has_every_name_that_its_address_has_or_had` in `crates/thistle/tests/commands`.

**Cost.** The column `contact` of an old statement still follows the contacts. It stays once the last contact is removed.
