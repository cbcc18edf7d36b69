# The page lists a payment to Bob as "to Eve" (open)

**Found by** an independent tester (a model) of the fixes.

**How it showed.** Bob was paid and removed, and Eve was added with the same address, which was an exchange's. The page's row then said `to Eve`. The command says `Eve / formerly Bob`.

**Cause.** The page names its rows from `GET /v1/contacts`, which has only the present names. [The fix](history-names-the-wrong-contact.md) reached only the command and the CSV file.

**Fix.** None yet. That answer needs the former names, and its schema is closed, so a strict client would have to be generated anew.

**Test.** `a_row_keeps_the_name_that_its_address_had` is expected to fail.
