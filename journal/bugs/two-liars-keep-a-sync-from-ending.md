# two-liars-keep-a-sync-from-ending

**Found by** an independent tester (a model) of lying members.

**How it showed.** Two members listed one true note over and over, and never gave it. Each `sync` failed after 15 s, and credited none of 150 payments.

**Cause.** While one member is asked for a note, the others wait. A note that did not come could be claimed again, so the liars passed it between them, and no honest member finished.

**Fix.** A note is claimed once. After that, each member that lists it is asked at once. Repeated ids then gain a liar nothing, so pages need no new check.

**Test.** `liars_that_list_a_true_note_again_and_again_and_never_give_it_hold_it_up_only_once` in `crates/client/tests/scripted/inboxes.rs`.

**Cost.** A note whose first fetch fails or is late may be fetched from every member. Liars can still cost about one timeout for each page.
