# Journal

One file for each key design decision: the problem, the options with their numbers, the wrong guesses, and the choice.
The [manual](../README.md#manual) describes today's product, and figures here are those of their day. Prototypes that lost
are under [`experiments/`](../experiments). Testers and reviewers are models.

| Subject | Files |
|---|---|
| The goal | [The main job, its target and its baseline](main-job.md), [prior art](prior-art.md), [earlier figures and their targets](earlier-figures.md), [the cost of the fixes](cost-of-the-fixes.md), [of the log](cost-of-the-log.md) and [of the settle](cost-of-the-settle.md), [the settle, tuned](the-settle-tuned.md), [the figures of 0.5.0](figures-of-0.5.0.md) |
| A payment | [What "final" means](finality.md), [four and a half round trips](finality-path.md), [three](no-votes.md), [ids and lookups](ids-and-lookups.md), [note version 2](note-version-2.md), [naming an input's source](naming-the-source.md), [making conflicts meet](conflicts.md), [what it sends](fewer-datagrams.md) |
| Wallets | [The payer settles](settled-by-the-payer.md), [one log](one-log.md), [new seeds](new-seeds.md), [importing old wallets](importing-old-wallets.md), [coins beside a stall](coins-beside-a-stall.md), [intents](intents.md), [ready coins](ready-coins.md), [an order's fate](orders.md), [receiving](receiving.md), [payouts](payouts.md), [payouts in the log](payouts-in-the-log.md), [what treasurers lacked](treasurers.md), [stalled cells](stalled-cells.md), [unread pages](unread-pages.md), [guards](guards.md), [what they leave behind](leftovers.md), [the client](client.md), [the handle](the-handle.md), [the shop's API](shop-api.md), [events without an order](events-without-an-order.md), [invoices](invoices.md), [a busy wallet](a-busy-wallet.md) |
| Membership | [Roster facts](facts.md) and [their order](bugs/laggard-believes-in-three-liars.md), [eviction and old disks](eviction.md), [quick eviction](quick-eviction.md), [rolling upgrades](rolling-upgrades.md), [the draw](draw.md), [its escrow](draw-escrow.md) and [its pardon](draw-pardon.md), [reachability](reachability.md), [machines](machines.md), [providers](providers.md), [many nodes under one command](many-nodes.md), [the ticket price](ticket-price.md), [seats that outlive machines](keyring.md), [old networks](old-networks.md), [finding the network](finding.md) |
| Handover | [The rule](handover.md), [many cells](handover-cells.md), [copying](copying.md), [long cells](long-cells.md), [standbys](standbys.md), [the tail](the-tail.md), [another disk](another-disk.md), [copied stores](copied-stores.md) |
| Foundations | [The log's protocol](one-log-protocol.md), [waits for a turn](waits-for-a-turn.md), [two heads](two-heads.md), [the tail at peak](peak-tail.md), [the transport](transport.md), [gateways](gateways.md), [a wallet in a browser](wallet-in-a-browser.md), [the store](store.md), [overload and floods](overload.md), [folders](folders.md), [a spend's CPU](cpu.md), [a turn](a-turn.md), [waking less](waking-less.md), [a node's cost](node-cost.md), [a shared disk](a-shared-disk.md), [upkeep](upkeep.md), [full links](congestion.md), [one way to call](one-way-to-call.md), [streams and one window](streams-and-one-window.md) |
| After 0.5.0 | [Hostile streams](hostile-streams.md), [binding late](binding-late.md), [counting rows](counting-rows.md), [evidence and answers](evidence-and-answers.md), [lone items](lone-items.md), [waiting notes](waiting-notes.md), [request tags](request-tags.md), [the manual's contradictions](contradictions-of-0.5.0.md), [the tests that changed](tests-changed-after-0.5.0.md), [the cost](cost-of-the-fixes-after-0.5.0.md), [the figures of 0.6.0](figures-of-0.6.0.md) |
| After 0.6.0 | [Payouts as objects](payouts-as-objects.md), [their commands](payout-commands.md), [those of earlier releases](old-payouts-as-items.md), [old disks](old-disks.md), [what a stalled cell repeats](stalled-cells-repeat-settles.md), [rescue](rescue.md), [the page's one rule](one-rule-for-twins.md), [events in the log's order](events-in-the-logs-order.md), [a quick build](quick-builds.md), [an honest lab](an-honest-lab.md), [the cost](cost-of-the-fixes-after-0.6.0.md) |
| The tail and the cost | [Where the time goes](where-the-time-goes.md), [the bridge](the-bridge.md), [income afterwards](income-afterwards.md), [a short visit](a-short-visit.md), [a cheaper log](a-cheaper-log.md), [cheap copying](cheap-copying.md), [bans](bans.md), [far facts](far-facts.md), [settles first](settles-first.md), [the folder's sync](the-folders-sync.md), [disk for good](disk-for-good.md), [a wallet with walls](a-wallet-with-walls.md), [the figures of 0.7.0](figures-of-0.7.0.md) |
| Scale and the busy shop | [A disk with too many writes](a-full-disk.md), [a shop on many threads](a-shop-on-many-threads.md), [many coins](many-coins.md), [batches](batches.md), [losses at the target](losses-at-the-target.md), [a known list of stalls](known-stalls-cost-little.md), [a head start](a-head-start.md), [the first switch](the-first-switch.md), [the rehearsal](rehearsal.md), [a long rush](a-long-rush.md), [the full size](full-size-of-0.7.0.md) |
| Treasurers and operators | [A signer with no network](a-signer-with-no-network.md), [a desk that cannot spend](a-desk-that-cannot-spend.md), [an audit that follows](following.md), [statements and exit codes](statements-and-exit-codes.md), [contacts and sweeps](contacts-and-sweeps.md) |
| Testing after 0.6.0 | [The bridge](testing-the-bridge-after-0.6.0.md), [the log](testing-the-log-after-0.6.0.md), [income](testing-income-after-0.6.0.md), [copying](testing-copying-after-0.6.0.md), [bans](testing-bans-and-far-facts-after-0.6.0.md), [payouts](testing-payouts-after-0.6.0.md), [old payouts](testing-old-payouts-after-0.6.0.md), [the wallet](testing-wallet-after-0.6.0.md), [the page](testing-the-page-after-0.6.0.md), [stores](testing-stores-after-0.6.0.md), [cells](testing-cells-after-0.6.0.md), [levels](testing-levels-after-0.6.0.md), [nodes that stand aside](testing-aside-after-0.6.0.md), [offline signing](testing-offline-signing-after-0.6.0.md), [sweeps, statements and the rescue](testing-money-after-0.6.0.md), [busy leaders and the lab's excuses](testing-the-log-and-the-lab-after-0.6.0.md), [the head start](testing-the-advance-after-0.6.0.md), [bookmarks and merges](testing-busy-shops-after-0.6.0.md), [the testers' fixes](testing-the-fixes-after-0.6.0.md), [the earlier scripts](earlier-scripts-after-0.6.0.md), [the rescue of plans](testing-the-rescue-of-plans.md), [bound cells](testing-bound-cells.md) |
| The check of 0.7.0 | [The outside check](outside-check-of-0.7.0.md), [the long checks](long-checks-of-0.7.0.md), [seeds and fuzzing](seeds-for-0.7.0.md), [the testers' scripts](scripts-on-0.7.0.md), [the tests that were removed](tests-removed-in-0.7.0.md) |
| After 0.7.0 | [One gate](one-gate.md), [one count of all](one-count-of-all.md), [one outcome](one-outcome.md), [the third home](the-third-home.md), [closed days](closed-days.md), [the board](the-board.md), [rights of tokens](rights-of-tokens.md), [the clock of daily limits](the-clock-of-daily-limits.md), [taps](one-rule-for-taps.md), [orders that end with their run](orders-that-end-with-their-run.md), [the easier checks](easier-checks-undone.md), [the tests that changed](tests-changed-after-0.7.0.md), [the testers](testing-after-0.7.0.md), [the cost](what-the-fixes-of-0.8.0-cost.md) |
| At the limits | [Where the time goes](where-the-time-goes-in-0.7.0.md), [whoever waits goes first](whoever-waits-goes-first.md), [the backlog](the-backlog.md), [far turns](far-turns.md), [a slow home](a-slow-home.md), [what held a shop](what-held-a-shop.md), [marks at a gateway](marks-at-a-gateway.md), [long inboxes](long-inboxes.md), [their memory](memory-of-a-busy-inbox.md), [a cheaper catch-up](cheaper-catch-up.md), [a jammed disk](a-jammed-disk.md), [a lab for the full size](a-lab-for-the-full-size.md), [an audit at the full rate](an-audit-at-the-full-rate.md), [the testers](testing-the-work-at-the-limits.md), [the figures](figures-at-the-limits.md) |
| Checking | [The outside check](outside-check.md), [fuzzing and a stranger](main-job-after-0.5.0.md), [the simulator](simulator.md), [testing the log](testing-the-log.md), [testing the upgrade](testing-the-upgrade.md), [old scripts after it](scripts-after-the-log.md), [testing seats](testing-seats.md), [attacking marks](attacking-marks.md), [the last test](the-last-test.md), [an exact oracle](exact-oracle.md), [loosened tests](loosened-tests.md), [the wallet's replaced tests](replaced-wallet-tests.md), [their review](tests-replaced-for-the-log.md), [the wallet's tests on settles](tests-replaced-for-the-settle-wallet.md), [the lab's](tests-replaced-for-the-settle-lab.md), [the settle's review](review-of-the-settle.md), [checking wallets](user-checks.md), [their blind spots](blind-spots.md), [testers' programs](adapted-scripts.md), [40,000 nodes in one process](scale.md), [the lab](lab.md), [real wallets](real-wallets.md), [the full size](full-size.md), [walking the graph](walking-the-graph.md), [the layout, the size and the quick tests](layout.md) |

## Bugs

[`bugs/`](bugs) has one file for each bug: who found it, how it showed, its cause, its fix, its test and what the fix cost. Those that are
open are the [known issues](../README.md#known-issues). Most belong to a family with one cause, so start from these:

| Family | Start from |
|---|---|
| Old, empty and foreign disks | [A wrong owner](bugs/wrong-owner-blamed-on-disk.md), [a founder's first store](bugs/founder-first-disk.md), [a late juror](bugs/late-juror-never-asked.md), [a late first stamp](bugs/first-stamp-saved-late.md), [another node's store](bugs/store-of-another-node-serves.md), [retiring on a stand-in](bugs/retire-on-empty-store.md) |
| Handover | [A cell that stayed shut](bugs/cell-stays-shut-with-five-disks-back.md), [a farewell](bugs/farewell-excused-wrongly.md), [empty joiners](bugs/joiners-enter-empty-after-a-cut.md) |
| Reads, burns and proofs | [A weakened mark](bugs/liar-weakens-a-mark.md), [too few denials](bugs/final-proof-denied-beside-liars.md), [a child after a burn](bugs/child-saved-after-parent-read-burnt.md), [a returning member's resend](bugs/returning-member-waits-for-a-resend.md), [an overtaken answer](bugs/overtaken-answer-waits-for-a-timer.md), [a farewell that hid a group](bugs/farewell-hides-a-missed-group.md), [leavers that took a ruling along](bugs/leavers-take-the-ruling-along.md), [a missed view](bugs/missed-view-leaves-a-spend-undecided.md), [a lossy retirement](bugs/lossy-retirement-leaves-spends-undecided.md), [newcomers that abstained](bugs/newcomers-abstain-for-good.md), [two hasty losses](bugs/oracle-forgives-before-a-ruling.md), [a loss before a mark](bugs/oracle-misses-an-earlier-loss.md), [a dropped half](bugs/double-spend-answered-but-never-burns.md), [false origins](bugs/liar-blocks-a-settle.md), [a voided proof](bugs/recipient-voids-a-final-proof.md), [a false proof](bugs/proof-of-a-payment-nobody-made.md) |
| Stalled cells | [A restart](bugs/restart-unlists-dead-cell.md), [a leaver](bugs/retire-hides-the-stall.md), [five down](bugs/five-down-never-listed.md), [a swallowed send](bugs/listed-cell-swallowed-a-send.md), [listed late](bugs/stall-listed-late.md), [a skipped check](bugs/strained-node-skips-a-check.md), [a woken server](bugs/woken-server-reports-an-old-stall.md), [an upgraded node](bugs/upgraded-node-says-it-serves.md), [late answers](bugs/late-answers-keep-a-cell-listed.md), [private movers](bugs/five-private-movers-stall.md), [a hidden address](bugs/new-payments-never-reach-hidden-address.md) |
| Tickets and joins | [An early leave](bugs/early-leave-retires-the-seat.md), [two copies](bugs/unseated-copies-both-run.md), [a dead name](bugs/dead-name-holds-up-other-seeds.md), [a second wallet for a join of 0.1.0](bugs/first-release-join-pays-twice.md), [a listed cell](bugs/join-pays-into-listed-cell.md), [a draw that liars kept](bugs/ticket-lost-to-liars.md), [an orphaned draw](bugs/ticket-lost-when-its-only-holder-returns.md), [members refused as strangers](bugs/members-refused-their-shares.md) |
| Cancels and repeats | [Paid after a cancel](bugs/paid-after-cancel.md), [paid by a cancel](bugs/cancel-pays-the-other-order.md), [a repeat that paid again](bugs/send-all-repeat-pays-again.md), [a dropped correction](bugs/corrected-send-is-dropped.md) |
| Notes and balances | [A copied note](bugs/note-copied-to-other-inbox-destroys-payment.md), [the view key](bugs/view-key-deletes-payments.md), [a parked note](bugs/balance-complete-with-parked-note.md), [the end of guards](bugs/stuck-beside-a-hole.md) |
| Payouts | [Takeovers](bugs/takeover-of-paused-run-pays-twice.md), [a refused run](bugs/refused-run-pays-the-wrong-row.md), [months](bugs/late-row-disarms-repeat-guard.md), [a stray quote](bugs/stray-quote-swallows-a-row.md), [a synced copy](bugs/synced-copy-disarms-takeover.md), [a stalled half](bugs/half-stall-refuses-every-id.md), [a claim with no booking](bugs/claim-without-booking-skips-rows.md) |
| Shops | [Which event completes](bugs/invoice-completed-twice-or-never.md), [an uncollected payment](bugs/watcher-leaves-a-final-payment-pending.md), [a hidden page](bugs/overpaid-beside-a-stall.md), [an empty place](bugs/empty-place-stops-events.md), [a place closed too soon](bugs/closed-page-was-read-elsewhere.md), [a closed page](bugs/writer-closes-a-hidden-page.md), [a silent flag](bugs/cut-link-closes-a-hidden-page.md), [a sale after a restart](bugs/clean-restart-then-early-sale.md), [terms made again](bugs/remade-terms-jump-an-early-payment.md), [undecided pages](bugs/watch-only-keeps-losing-terms.md), [a busy copy](bugs/busy-copy-starves-the-other.md), [the page](bugs/page-refusal-vanishes.md) |
| Floods and narrow links | [Repair](bugs/repair-floods-own-link.md), [a short queue](bugs/repair-floods-a-short-queue.md), [a narrower one](bugs/narrow-repair-takes-four-times-its-link.md), [jitter](bugs/jitter-counts-as-a-clog.md), [repeats after a choke](bugs/choked-fleet-stays-choked.md), [a long outage](bugs/fleet-never-clears-after-long-outage.md), [words about stalls](bugs/stall-words-fill-the-links.md), [a restore](bugs/restore-stalls-behind-a-home-link.md), [a slow sync](bugs/sync-fails-on-a-slow-link.md), [a sync through a gateway](bugs/gateway-sync-leaves-merges.md), [peeks](bugs/peeks-stop-payments.md), [junk notes](bugs/junk-notes-hold-up-a-payment-for-minutes.md) |
