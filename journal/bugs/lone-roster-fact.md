# A fact can stay with its one holder (open if the seat does not help)

**Found by** a developer (a model), by reasoning about how facts are adopted. It has not been shown on real processes.

**How it shows.** A node holds a fact that no other adopts, and seals nothing near that seat until the seat changes again or its own disk is wiped.

**Cause.** A near node accepts 3 signatures from any group that its own roster has had. If two changes reached it in another order than everyone
else, that group may have existed nowhere else, and the certificate convinces nobody.

**Fix, for the departure of an honest seat.** A holder that is doubted shows its certificate to the seat too. If 3 of the signers have each been its jurors, and a fourth is near, the seat asks for its next
incarnation without leaving. That fact supersedes the lone one, and needs nobody to believe anything. A seat that is dead is evicted anyway, and one that has asked for a fact goes on asking.

**Narrowed.** Since facts [wait for their surroundings](laggard-believes-in-three-liars.md), 3 signatures only make a fact pending, and it is dropped if nobody else can prove it. A lone holder now takes 5 signers of whom no 3 shared a group elsewhere.

**Cost.** Four such liars can have a member take one incarnation an hour, which costs its cells a hearing.

**What is left.** The seat lies, or dies while only the holder has its return. And a holder that is itself one of just 3 signers has no fourth signature.

| Other attempts, on paper | Outcome |
|---|---|
| Accept groups that any order of the recent changes would give | Unsafe. Others cannot tell an honest holder from a liar, so 3 liars that never shared a real group could plant facts. |
| Have the seat step out, which makes the lone fact true | Unsafe. Two liars in its group and one next in line would become three in a group. |
| Take 3 signatures only as a reason to vouch | A fact then needs 5 working jurors wherever it is late, and certificates exist for where there are not. |
| Have the jury evict a seat that is shown such a certificate and takes no new incarnation in a grace period | Not built. It seems sound, since a lying seat could step out anyway. But an honest seat must then always comply, though it may judge the certificate otherwise than its jurors, and complies only once an hour. So it needs a challenge of its own, or 4 liars could have honest members evicted. |

**Tests.** `rosters_agree_again_after_a_fact_from_a_group_that_only_its_holder_had` in `crates/membership/src/tests/returning.rs`, and `crates/node/tests/node/false_departures.rs`.
`so_they_do_if_the_seat_is_a_liar_that_does_not_help`, beside the first, is marked as expected to fail.
