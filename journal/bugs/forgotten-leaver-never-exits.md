# A leaver that far members had forgotten never exited

**Found by** the simulator: seed 51465734 with `--aged`, traced on `594f8944`.

**How it showed.** Node 13 had left the roster and handed its own cells over. After 600 s it still asked the four members of a far zone for a release, and none answered.

**Cause.** A leaver waits for every zone within 4 bits, which is wider than a district. Its incarnation had an old date, so those members forgot its left fact, and took it for a stranger.
Real nodes keep the newest few thousand left facts, so there it takes a leaver that is stopped or held up while that many others go.

**Fix.** A member that an unknown leaver asks, with a date that it may have forgotten, widens its district to all who may ask about that zone. It fetches their old facts as for any widening, and then answers.

**Test.** `a_leaver_that_far_members_have_forgotten_still_goes`, in `crates/node/tests/node/held_leavers.rs`.

**Cost.** That member's district grows to 5 bits beyond the zone, for good. A stranger can bring that about too, once.

| Considered | Why not |
|---|---|
| Answer such a leaver without its fact | Strangers would get reports, and its farewell could not be kept. |
| Give every node the wider district | All would pay for what few need. |
