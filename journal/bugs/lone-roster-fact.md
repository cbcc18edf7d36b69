# A fact can stay with its one holder (partly open)

**Found by** a developer (a model), by reasoning about how facts are adopted. It has not been shown on real processes.

**How it shows.** A node holds a fact that no other adopts, and seals nothing near that seat until the seat changes again or its own disk is wiped.

**Cause.** A near node accepts 3 signatures from any group that its own roster has had. If two changes reached it in another order than everyone
else, that group may have existed nowhere else, and the certificate convinces nobody.

**Fix, for the departure of an honest seat.** A holder that is doubted shows its certificate to the seat too. If 3 of the signers have each been its jurors, and a fourth is near, the seat asks for its next
incarnation without leaving. That fact supersedes the lone one, and needs nobody to believe anything. A seat that is dead is evicted anyway, and one that has asked for a fact goes on asking.

**Narrowed.** Since facts [wait for their surroundings](laggard-believes-in-three-liars.md), 3 signatures only make a fact pending, and it is dropped if nobody else can prove it. A lone holder now takes 5 signers of whom no 3 shared a group elsewhere.

**Fix, for a seat that sees no cause itself.** Members of its group that are shown such a certificate pass it to the seat and to each other at every tick, and all join in once 3 do.
An honest seat obeys 3. No message is new.

**Cost.** Four such liars can have a member take up to five incarnations an hour, one for each honest member of its group. Each costs its cells a hearing.

**What is left.** A seat that lies can ignore its lone departure, since evicting it [was undone](challenge-evicts-a-member-of-0.5.0.md).
Or only the holder has a seat's *return*, and that seat has died or lies. The jury would have to end an incarnation that it cannot know was asked for.
An honest seat that is merely away would take that fact for proof of another disk, and give up its own. It cannot do otherwise, since a true rollback shows it the same.
So liars could void disks. That needs the seat's own signature in each certificate of a return, which takes a new level, and was not built.

| Other attempts, on paper | Outcome |
|---|---|
| Accept groups that any order of the recent changes would give | Unsafe. Others cannot tell an honest holder from a liar, so 3 liars that never shared a real group could plant facts. |
| Have the seat step out, which makes the lone fact true | Unsafe. Two liars in its group and one next in line would become three in a group. |
| Take 3 signatures only as a reason to vouch | A fact then needs 5 working jurors wherever it is late, and certificates exist for where there are not. |

**Tests.** `rosters_agree_again_after_a_fact_from_a_group_that_only_its_holder_had` in `crates/membership/src/tests/returning.rs`, and `crates/node/tests/node/false_departures.rs`.
Three follow the first: a seat that lies, an honest one that sees no cause, and a lone return, which is expected to fail.
