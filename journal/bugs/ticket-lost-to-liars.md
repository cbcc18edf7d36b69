# Two liars could make a joiner lose its ticket (open for some resumed joins)

**Found by** the draw's designer, by [argument](../draw.md#what-is-left). [Bad shares](ticket-lost-to-bad-shares.md), their other way, is fixed. The liars gain nothing, and the loss is one price.

**How it showed.** The joiner dies as it sends its draw, which only the liars get. It stays away until the draw is stale, and signs another. The liars show both signatures to the first member that has the new one. The key burns before either is saved.

| Attempt | Outcome |
|---|---|
| Have members pass over the stale draw | Built, for [orphans](ticket-lost-when-its-only-holder-returns.md). It does not help here: a proof of a burn holds only two signatures, so a member cannot tell that one is of a stale draw. |
| Ignore a bare signature as the rival of an unsaved draw | Built, and taken out. The first test passed, but a lying member offers the rival inside a record, as the second does. |
| Also ignore rivals that come by copying, unless 3 members have marked them | Built, and taken out. Both tests passed, but the simulator's `burnt-draw` failed on 2 seeds of 6 with "a rival burns its key". A member's cursor also moves past what it ignores, so its next seal would no longer bring it every draw that may be saved. The rule against a second pick rests on that. |
| Let a marked draw count despite a rival | Unsafe, on paper. One honest member may have marked the first draw. With the liars that is 3 words, so a later group marks both, and the joiner picks. |
| Count a mark that was made before any rival was known | On paper, the liars need only be quicker than the third honest mark. |
| A new draw key, once 5 members have signed that the last has no mark and will get none | Not built. It seems sound, but the liars can withhold their signatures once a single honest member has a mark. So it too leaves a case. |

**Fix.** Each of those attempts tried to make a leaked signature harmless. [An escrow](../draw-escrow.md) keeps it from leaking: liars get it only when the honest members do, and those then save and open the draw.
Its tests are in `crates/join/tests/join/escrows.rs`, and the simulator's `late-escrow`.

**What is left.** A draw that an earlier release has already sent. Its signature may be out, and nothing takes that back. `liars_that_kept_a_stale_draw_of_an_earlier_release_cannot_block_its_replacement` and
`nor_by_offering_it_as_a_record_to_copy`, in `crates/join/tests/join/churn.rs`, show it by silencing the trustees, and are marked as expected to fail. The last attempt above would help most such draws, at the
cost of a new rule about second picks, for joins that can no longer begin. It is not proved that no fix exists.

So is a draw that is resumed after some of its holders have gone, which an independent reviewer (a model) found. It is sent as long as it is fresh. With 2 holders gone, one more departure between its approval
and its write makes it stale, and one liar then has the signature: `nor_does_one_that_is_the_third_to_go_since_it_was_dealt`, in `escrows.rs`, is expected to fail. With 1 gone, the two liars could step out themselves.

The likely fix is to replace a draw as soon as any holder has gone. That is safe only if it has never been sent without an escrow, so it needs a new kind of order. Those joins would wait 57 s more.

Two liars can also still cheat 2 slow members, if a third goes within the same minute. That is 5 faults in one group, and [publicly verifiable shares](../draw-escrow.md#what-no-design-can-save) would end it.
