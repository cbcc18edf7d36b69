# A following audit stayed blind in a cell that had reopened

**Found by** [an independent tester (a model)](../outside-check-of-0.7.0.md), before any release could follow.

**How it showed.** After a stall had ended, 11 of 15 followers still called its zone unread 100 s later. Their rounds took 3 ms.

**Cause.** A round queued its failed reads again, and then gave up on their zones. A read in a zone that is given up fails without asking anybody, so none was ever tried again.
Our first guess was an old list of stalled cells. Refreshing that changed nothing.

**Fix.** They are queued as the round begins, when it has given up on nothing.

**What that left.** Its count of `settles` could be short afterwards: 27 of 40 in one seed. A failed read of a settle was dropped, since no verdict rests on it.

**Second fix.** Up to 16,384 settles whose groups were out of reach are read again in each round. One that its group only disagrees on is not. A read that succeeds also ends its retries, which could fail anew and make a sound audit incomplete.

**Test.** `it_catches_up_too_if_the_stall_was_listed_and_its_members_evicted` compares the whole report, and fails without the second fix.
