# A payment that the library had answered lost its payee with the disk

**Found by** an independent tester (a model) of the clients.

**How it showed.** A program died 10 s after `pay` replied, and its folder was lost. A restore had the amount, and no address, id, memo or proof.

**Cause.** Only the server's handlers waited for the archive. An embedded wallet left the record for the next batch, up to a minute later.

**Fix.** The wait has moved into the handle, through which the server pays and cancels. A command still prints first, and archives before it ends.

**Test.** `a_restore_knows_whom_an_answered_payment_paid`.

**Cost.** A reply waits for a page of the archive, for at most 2 s. Payments that do not overlap take a page each, as a server's do.
