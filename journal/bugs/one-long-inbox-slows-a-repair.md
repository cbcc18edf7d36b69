# One long inbox slows a repair

**Open.** **Found by** an independent tester (a model) of the core.

**How it shows.** An offline wallet had 80,000 notes at one address, and a node lost its disk. At round trips of 200 ms it needed 683 s to serve again, where 10 minutes are promised.
With 60,000 notes it took 510 s, and 34 s if they lay at 200 addresses.

**Cause.** `Scan::parts` splits a cell by position, and all of an inbox has one position. A part has one chunk in flight, so a round trip brings about 28 notes.

**Left to try.** Split a dense part by the notes' ids, or keep several chunks of a part in flight. Neither has been built. By reading, comparisons and the refills of standbys are as slow.

**Test.** `a_repair_is_about_as_quick_if_all_notes_lie_in_one_inbox`, in `crates/node/tests/node/long_inboxes.rs`, is expected to fail.
