# Tests that were loosened

An independent reviewer (a model), who wrote none of these changes, judged each test that had been changed after a failure. "Read" marks a verdict that rests on reading alone.

## Changed for 0.4.0

| Test | Verdict |
|---|---|
| The oracle's `balance`, which accepts an undecidable settle | Looser, since [no reader can decide it](bugs/lone-mark-keeps-a-wallet-incomplete.md). Narrowed: it also excused notes that were never posted, and "liars" that only had an old disk or a copy, and answer truly. |
| `recent-rollback`, whose victim now varies | As strict in what it asks, but two seeds no longer reach each victim. The tests now play 20. |
| A lost vouch or acknowledgement, in `congestion.rs` | Restored. The limit is again on what the loss adds: under 3.5 one-way delays. |
| A lost write, there | Looser: it adds 5 to 5.5. A member may [ask about parents only once it has the write](bugs/child-saved-after-parent-read-burnt.md), so that round trip is lost too. The manual now says so. |
| The scripts' reading of an unsaved parent | It allowed several answers. Exact again: undecided, and unavailable for the short read. |
| `round_trips.rs` and `freshness.rs` | The higher counts are the cost of deleting tips and guards. Four were upper bounds. They are now exact for each payment or for the slowest, but for a command with few routes. Its lookups go by where random keys fall, so it keeps its bound. |
| `no_two_silent_members…`, which now rests between pairs | Looser. Without the rest a payment takes 4.5 round trips for 3.5: two members lack its parent's mark while two others are silent. That is a recorded cost of deleting tips. |
| `a_sent_event_names…`, which now pays once before it restores | As strict. The first form was wrong: the lab's genesis coins have no note, so the seed leads to one only once it is archived. Put back, it fails for lack of funds. |
| `other_spenders.rs` | As strict (read). It kills at the same messages and asks the same. The two deleted tests were about when guards are trusted, and every coin is now asked after. |
| `forgotten-dealers`, which waited before it asked for the admission | Restored as far as a release promises: a majority of the group must hold it when the holders exit, and every honest member a scene later. |
| `a_dead_cell_is_listed_half_a_minute…`, which asked one client | Restored. After 50 s every node must list the cell, and so must the client. |
| `no_client_is_served_without_a_dead_cell…`, which had stopped watching the nodes' lists | Restored for the 75 s after the clients are served. It excuses only a node that is still starting: one that has lost its jury has no list, and serves no client. |

## Changed in earlier releases

| Test | Verdict |
|---|---|
| `unread_pages.rs`, whose payer was put online | Restored by [the fix](bugs/offline-wallet-pays-into-hole.md). |
| The oracle replaced a client that listed a stalled cell | Restored. The same client must now read every key within 60 s, and may repeat a read only while it lists that cell. |
| CI ran no `--aged` seeds | It runs 20. |
| `two_seeds_alone_are_not_believed` | Restored. It runs with and without quick eviction. |
| `forced_out`, by cuts in place of crashes | Restored by [the fix](bugs/restart-renews-a-jurors-trials.md). Both forms are played: the crashes as `crashed-out`. |
| `a_copy_meets_a_guard…`, 8 or 9 round trips | Guards are gone. Its successor is exact. |
| `stuck_merges_that_wrote_no_spend…` | As strict about what it tests. It checks the balance after each sync, and asks for 128 merges. The old form fails (64, 64), but nothing promises which sync begins them. |
| `half_a_minute_of_downtime…` | Looser by design (read): [quick eviction](quick-eviction.md) withdrew that promise. The test still covers the grace period. |
| The list of stalled cells, with no jitter | As strict (read). The list and the answer share a datagram, which only the virtual network reorders. |
| Copies' words count, a change of disk is told, a node's own word goes to its present group, the machine is chosen after settling | As strict (read). Each corrects what the oracle sees, and excuses nothing. |
| A vanished member stays lost; a stand-in disk or a copy need not keep half of a conflict | As strict as the promises (read). A group with a lost member and a liar has two faults, and a disk that is gone keeps nothing. |
| Four safety checks excuse a misled node | Looser (read). It hides [an open bug](bugs/laggard-believes-in-three-liars.md). |
| `stuck` and `crowded` excuse a node that over `f` mute liars hem in; `stale_hole` allows 22 s | Looser (read), and just as wide as limits that the manual states. Mutants keep them narrow. |
| A mark that under `f+1` hold need not spread | Looser (read), and it must be: their word cannot be told from the liars'. |
| About 15% of seeds are dropped, or held to safety only | Unchanged: 44 of the first 300. They leave the premise, so a failure would show no bug. |
| The lab's audit need not find contested keys | Looser (read), and not restored. The audit still omits a burnt key's saved spend that has no child. Its sums are checked. |
| `checks/user` excuses an incomplete audit in an outage | Looser (read), and it must be while a group cannot answer. The audit must say so, and its sums must agree. A cell may stay listed for 20 s after the healing. |
| `checks/user` raises payout amounts until they are new, and an id is minted inside a stalled cell | As strict (read). The first avoids the guard against repeats, and the second changed the product, with a test. |
| The lab strikes no view that is owed a hearing, and its long outages have 2 liars | Looser (read). More would put over `f` faults in a group, where nothing is promised. |
| The lab's `copy` check and `idle`, real nodes given 4 marks, the full-size run, the long runs that CI leaves out | Not reviewed. |

## Seeds

Any change of code reshuffles a seed, so a pass counts only if the storm is the same.

| Seed | Verdict |
|---|---|
| 7087694 | [An error of the oracle](bugs/oracle-counts-a-forgiven-loss.md), corrected by its cause. |
| 7058484 | Settled by [its cause](bugs/sleeper-never-asks-the-seeds.md). The whole fix changes the storm. Switched on in 0.3.0 at the storm's end, its pings lead the seed out of the premise. Without them the seed passes in full. |
| 7048606 | Settled by [its cause](bugs/cell-stays-shut-with-five-disks-back.md) (read). Two tests and a script play that cause with no seed. |

## Fixes that had no test

| Fault | Test |
|---|---|
| A new invoice asked for what another copy had shown as paid | `a_new_invoice_never_asks_for_what_another_copy_has_just_shown_as_paid`. It plays the race ten times, and cannot force it. |
| A short read left nothing in the history | `a_short_read_that_finds_a_spend_saved_is_reported` |
| A copy that was restored in an outage said 404 for an invoice | `in_an_outage_what_cannot_be_known_is_unknown…` now asks such a copy. |
| A pong overtook a word of absence | `a_pong_cancels_no_word_of_absence_that_it_was_sent_with` |
| A leaver passed as a seed | `a_leaver_that_still_answers_does_not_offer_itself_as_a_seed` |
| Seeds 4011102 and 4049758 never sealed | None. The guess that was blamed is [deleted](bugs/cell-stays-shut-with-five-disks-back.md). |
| Copying hundreds of parts at once all but hung | None. It cost only CPU time, which virtual time does not charge. |
