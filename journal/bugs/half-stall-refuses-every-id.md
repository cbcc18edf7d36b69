# half-stall-refuses-every-id

**Found by** an independent tester (a model) of fixes. No release had it.

**How it showed.** Three nodes of a devnet of 12 stopped, which stalled the lower half of the space. All of 48 payouts with a new `--id` were refused, and told to take another.

**Cause.** [A name's seven slots](again-repays-hidden-rows.md) were always in eighths 0 to 6, so four were in that half.

**Fix.** They are in the first seven eighths that the name's keys reach, so each eighth is left out as often.

**Test.** `whichever_half_of_the_space_is_stalled_some_names_can_be_claimed` in `crates/wallet/tests/wallet/unread_pages.rs`.

**Cost.** Either stalled half refuses about every other `--id`, where the upper one refused none. No name can work beside both, since two sets of slots must meet.
