# Tests that were loosened

An independent reviewer (a model), who wrote none of these changes, judged each test that had been changed after a failure. "Read" marks a verdict that rests on reading alone.
A second reviewer (a model) then checked the doubtful ones by experiment, mostly by taking the fix out again.

## Changed for 0.5.0

| Test | Verdict |
|---|---|
| `a_payment_is_made_once_wherever_its_gateway…`, whose cuts are fifths of the smallest of three sends | As strict (read). It had measured one send, which may also store a page, so a cut could fall after the payment. It still requires that the payer runs at each cut, and exact balances. |
| The lab's floor on `final_ms`, 60 ms for 80 | As strict (read). It shows that the delay is injected, and is again the payment's round trips, now three, of 20 ms. |
| `round_trips.rs`, since [two heads](two-heads.md) | Stricter (read): each count and wait fell, and none became a bound. Its command does not really exit, so it cannot show what a lost last head does. [Real processes](the-last-test.md) did. |
| `copies-one-home`, which queues one folder's commands at a stall's onset | Looser in one way (read): a command need no longer end in time behind another that rightly waits in its folder. Copies still race, and the bounds and later rounds are unchanged. |
| The chunk window's two tests, which were deleted | Restored in `pipelines.rs`: a long path fills, a narrow one stays busy, and each slow page halves the window. The old bound of 8 chunks is now 3 s of work, since chunks wait at their sender and not in the link. |
| `a_member_repeats_a_long_message…_and_holds_up_no_other`, which was deleted | Restored as `a_slow_long_message_holds_up_no_short_one` and `a_gap_in_one_message_holds_up_no_later_one`. A message of 4 KiB or more may now wait behind a longer one. |
| `a_cell_stays_shut_if_evictions_once_drew_in_silent_liars…`, whose liars now answer once | As strict (read). Its assertions are the same, and the limit that it pins has narrowed. |
| The bulletins' storms, which need no longer have an honest bulletin | As strict (read). They have their first seeds again, and a script requires honest and forged bulletins in each of its own. |
| `checks/user` excuses an audit in a short stall that follows a listed one | Looser (read), but only if it begins within the 20 s for which a cell may stay listed. |

## Changed for 0.4.0

| Test | Verdict |
|---|---|
| The oracle's `balance`, which accepts an undecidable settle | Looser, since [no reader can decide it](bugs/lone-mark-keeps-a-wallet-incomplete.md). Narrowed: it also excused notes that were never posted, and "liars" that only had an old disk or a copy, and answer truly. |
| `recent-rollback`, whose victim varied by seed | Restored. It is the script of 0.3.0 again, and two more play it with the other victims, each on 20 seeds. The mutant `few-stamps` passes the first in 40 seeds of 40, and fails both others in all 40. `slow-stamps` fails all three. |
| A lost vouch or acknowledgement, in `congestion.rs` | Restored. The limit is again on what the loss adds: under 3.5 one-way delays. |
| A lost write, there | Looser: it adds 5 to 5.5. A member may [ask about parents only once it has the write](bugs/child-saved-after-parent-read-burnt.md), so that round trip is lost too. The manual now says so. |
| The scripts' reading of an unsaved parent | It allowed several answers. Exact again: undecided, and unavailable for the short read. |
| `round_trips.rs` and `freshness.rs` | The higher counts are the cost of deleting tips and guards. Four were upper bounds. They are now exact for each payment or for the slowest, but for a command with few routes. Its lookups go by where random keys fall, so it keeps its bound. |
| `no_two_silent_members…`, which now rests between pairs | Looser, and by more than the first review saw. Without the rest, 12 of its 21 payments take 4.5 to 13 round trips, so they do wait for a timer. Two members lack the parent's mark until their next resend, while two others are silent. That is a [cost of deleting tips](bugs/child-saved-after-parent-read-burnt.md), and is not undone. The old schedule is back as `two_that_fall_silent_as_two_others_return…`, which allows one resend. |
| `a_sent_event_names…`, which now pays once before it restores | As strict. The first form was wrong: the lab's genesis coins have no note, so the seed leads to one only once it is archived. Put back, it fails for lack of funds. |
| `other_spenders.rs` | As strict (read). It kills at the same messages and asks the same. The two deleted tests were about when guards are trusted, and every coin is now asked after. |
| `forgotten-dealers`, which waited 15 s before it asked for the admission | Restored by [the fix](bugs/members-refused-their-shares.md). It is the script of 0.3.0 again, with no wait. |
| `a_dead_cell_is_listed_half_a_minute…`, which asked one client | Restored. After 38 s every node must list the cell, and so must the client. Its form with 30 s is [expected to fail](bugs/stall-listed-late.md). |
| `a_paid_row_of_a_hidden_payout_that_was_cut_short…`, whose last run now pays another address | It no longer requires that `--again` pays the same one, since [that paid rows twice](bugs/again-pays-twice-under-one-id.md). |
| `no_client_is_served_without_a_dead_cell…`, which had stopped watching the nodes' lists | Restored for the 75 s after the clients are served. It excused any node that was starting, and now only one with fewer than 4 running jurors, which cannot start. That is 4 nodes in its 5 fleets. |
| The farewell tests of `inherited_marks.rs`, which also took `Absent` | They require `Unsaved`. The one that is expected to fail does so only on `Undecided`. |
| `a_caller_who_keeps_asking…`, with 1,500 dormant parents for 3,000 | With 1,500 it gets 12 complete answers, and 1 without its fix. It now also plays 3,000 for a caller who waits 3 s. With 2 s those give no complete answer, and that form is back as a test of [the open bug](bugs/waiting-notes-make-invoices-unknown.md). |
| The drill `first-disks`, which waited 8 s before the cut | Restored by [the fix](bugs/first-stamp-saved-late.md). With no wait it had lost a payment in 4 runs of 4. Seed 3 crashed the drill, which went back to a backup that it had not made. It now makes one. |
| The page's test of lost orders, which expects "Unknown" for "Not sent" | Stricter. It fails on the page from before that change, and on one that shows no lost order. It still ends at "Not sent", after a cancel. |
| The checker's `finality`, of which a part became `denial` | Stricter. Of 88 forms of a proof's answer the old rule flags 10, and the new ones flag all of those. |
| `a_flagged_page_that_does_not_answer…`, which lost its guard | As strict. It fails if a reading passes over a silent page. |
| `terms_that_a_rebuilt_store_offers_again…`, `a_deposit_follows_its_terms…` and `a_store_that_is_rebuilt_beside_hidden_terms…`, whose events came only after the stall | Restored by [the fix](bugs/empty-place-stops-events.md). They come during it. |
| `a_copy_that_lacks_a_page_chronicles_an_invoice_as_soon_as_its_parts_cover_it` and `a_part_that_came_before_the_hidden_page_counts_toward_the_cover`, which now wait for a summary | Looser, and [they must be](bugs/empty-place-stops-events.md#what-040-left-open): the copy sees the same if the hidden page has completed the invoice. Their fixer (a model) gave this verdict. |
| The other tests that lost lines | As strict (read). They went with tips, guards or the guess `may_have_narrowed`, follow a renamed type or version, or moved. `late_children.rs` and the script `late-child` ask what the tests of parked and borrowed vouches did. |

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
| The lab's audit need not find contested keys | Looser, and it must be: only a child shows which spend of a burnt key was saved. The audit must instead find such a key burnt, in `the_audit_finds_every_key_that_was_burnt_after_its_spend_was_saved`. In 20 runs with double spends it left out at most 11 of about 3,000 spends. |
| `checks/user` excuses an incomplete audit in an outage | Looser (read), and it must be while a group cannot answer. The audit must say so, and its sums must agree. A cell may stay listed for 20 s after the healing. |
| `checks/user` raises payout amounts until they are new, and an id is minted inside a stalled cell | As strict (read). The first avoids the guard against repeats, and the second changed the product, with a test. |
| The lab strikes no view that is owed a hearing, and its long outages have 2 liars | Looser (read). More would put over `f` faults in a group, where nothing is promised. |
| `an_unsaved_parent`, with 2 marks for 4 | Four marks now spread by themselves, so real nodes cannot be held there. Restored on the virtual network: `four_marks_pass_no_child_until_a_fifth_is_made` fails if four vouches pass. |
| The lab's `copy` check, which excuses a retirement | As strict (read). It excuses only an exit that was asked for and completed. |
| `idle` waits 15 s, and gives each node an address; the second full-size run was easier | Measurements, which assert nothing (read). They say nothing of a node's first 15 s, of crowded nodes, or of the first run's load. |
| `checks/user` wipes only in calm, and has no cheating payer | Unchanged (read). It now has liars beside served wallets, and a cell that stays dead while payees look. Cheating payers are in the wallet's tests and the simulator. |
| CI plays 8 of the 50 fault runs, and no long search or fuzzer | Unchanged. Run once for this review, the ignored searches of membership and of long storms pass, and so does the ignored test of joins. That of handovers was stopped unfinished after 11 minutes. The fuzzers were not run. |

## Promises that the manual narrowed

| It said | Verdict |
|---|---|
| A partition sets off no evictions | Not kept, and it cannot be beside quick eviction. To its jurors, a node that is cut off is one that has died. The script `forced-out` evicts nodes by cuts alone. |
| Beside a hidden page, an invoice that is made and then paid in full waits for no time, and deposits wait only for the invoice | Kept if the page has a summary without a payment to it. Otherwise [it cannot be](bugs/empty-place-stops-events.md#what-040-left-open), beside events that are the same on all copies. |
| A backup cannot bring a retired seat back | Restored for every backup from before `retire`, and for an empty disk: `a_backup_from_before_a_retirement_stays_out_of_a_fleet_below_one_group`. Only a disk that was retiring fills a short fleet. |
| Once the network is whole, no answer is 503 | Not kept. In 5 virtual fleets of 30, a client's reads in a listed cell failed until 3.1 s after its members returned, which was up to 1.3 s after they had sealed. The checker's 20 s are those of 0.3.0. |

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
| A new invoice asked for what another copy had shown as paid | `a_new_invoice_counts_an_early_payment_of_which_its_server_was_not_told`, which failed 4 runs of 4 without the fix. `a_new_invoice_never_asks_for…` passed 5 of 5 without it: an event now comes only from a page, which the other copy reads when it writes its own. |
| A short read left nothing in the history | `a_short_read_that_finds_a_spend_saved_is_reported` |
| A copy that was restored in an outage said 404 for an invoice | `in_an_outage_what_cannot_be_known_is_unknown…` asks such a copy. Without the fix it gets the 404. |
| A pong overtook a word of absence | `a_pong_cancels_no_word_of_absence_that_it_was_sent_with` |
| A leaver passed as a seed | `a_leaver_that_still_answers_does_not_offer_itself_as_a_seed` |
| Seeds 4011102 and 4049758 never sealed | None. The guess that was blamed is [deleted](bugs/cell-stays-shut-with-five-disks-back.md). |
| Copying hundreds of parts at once all but hung | `a_waiting_scan_finds_its_running_part_without_a_search_of_all_parts`: 0.15 µs, and 229 µs without the fix. The fix's other half, which looks through the waiting scans once a turn, has no test. |
