# A restore could not get a page through a short queue

**Found by** an independent tester (a model), before 0.5.0 was released.

**How it showed.** At 256 kbit/s with a queue of 11 KB, 3 of 4 restores of 60 payments found nothing to spend, and so did further syncs.

**Cause.** A node sends a page in one burst, and the queue passed under half of 23 KB. Fragments add up only within one call.
Resends backed off to 3 s, and the fetcher turned to ever more members, so it got a part from each and the whole from none.

**Options.** Smaller pages do not help, since a writer on a wide link cannot know its readers. More patience would delay the report of each
real outage. Quicker resends by a timer would fill a deep queue.

**Fix.** `Client::call_for_much` puts a short question to a member whose reply is late. If the answer overtakes the reply, that is in no queue,
and is drawn again at once, 24 times at most. In virtual time, restores behind that queue went from 1 of 4 to 10 of 10.

**Test.** `one_sync_restores_many_payments`.
