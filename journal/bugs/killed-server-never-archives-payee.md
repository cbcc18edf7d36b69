# A payee that a repeat had recalled never reached the archive

**Found by.** An independent tester (a model) of clients' records.

**How it showed.** After a crash, a server answered 200 to the repeats. A restore had those payments with no address, memo, id or proof.

**Cause.** The crash lost the plan, and the repeat worked the payee out from the id's slot, but kept it only in the local store. A repeat after an old backup, or at another copy, did the same.

**Fix.** What a repeat recalls is archived, as `Record::Recalled`, with the receipt if the order had one payee. The upgrade archives what older stores have recalled. Besides, a payment now waits for the disk before it is proposed, so a crash loses no plan.

**Test.** `a_repeat_that_recalls_a_payment_archives_its_payee`.

**Cost.** A new kind of record in the archive, and one page before such a repeat is answered.
