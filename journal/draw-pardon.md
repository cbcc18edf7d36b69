# A pardon for a waived draw

## The problem

[The waiver](bugs/ticket-lost-to-liars.md#the-waiver) needs 5 members to deny the old draw. If an upgrade cut its write short, one honest member may have marked it, and the fifth denial is a liar's.
A reviewer (a model) had two liars deny it until the waiver had burnt it, and then fall silent. It could be neither finished nor replaced, although 4 honest holders could have opened it.
They could also burn it with an earlier draw, or take their denials back once the second key had signed.

No proof could make that a limit. Opening the first draw is always safe if no other ever is, so all that lacked was one decision between the two.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Finish a draw while 5 holders are left, where it took 7 | It passes the reviewer's test, and fails with 4 holders or two draws. |
| Heed a shown mark | Liars fake one for a draw that only they can open. |
| Signed denials, on which a marker withdraws its mark | That mark may have helped to save the draw since. They must also outlive their signers' group. |
| Holders share the draw anew | 21 more dealings to keep somewhere, and a burnt draw still cannot be saved. |
| The first key's group records that it is void | A lone mark of that would itself be in doubt after a change of view. |
| Move the old draw to the second key | That group cannot judge its dealers, and admissions would need another format. |
| **The second key signs a new draw or a pardon of the old one** | Chosen. It has one saved spend, so the decision costs no new rule of agreement. |

## The rules

1. An earlier release's draw gets no first-hand mark. Its joiner always waives it, unless it is saved.
2. Before the second key signs anything, the joiner *pleads*: 5 of its members check the first key, and remember that it passed. So liars cannot take a denial back.
3. A pardon is marked only if 5 members of the first key hold the waiver or a burn, and have no mark, doubt or admission of any other spend. Honest members suffice for that.
4. Once it is saved, the first key's members check the draw's dealers, record it as saved, and open it as usual.
5. The joiner orders a pardon only after 2 minutes in which it could have had one and the key was not void, and only if 3 holders approve the draw. Two of those may lie, so a new draw is better.

**No second pick.** The second key saves a draw or a pardon, never both. With a draw, nothing was saved at the first key, as before. With a pardon, the same argument shows that nothing but the pardoned draw was or will be.
Rules 2 and 5 bear only on whether a ticket is lost.

**Checked** by an independent reviewer (a model), by reading, who found no second pick. Members name the pardoned draw by 16 bytes of its id, so a joiner that finds two alike, in about 2^64 hashes, gets two picks for that ticket.

**Cost.** Three requests, and about 300 lines. An old draw that some member shows now waits while its second key's cell is stalled, even if it is fresh. A member remembers the pleas of at least 64 keys, in memory.

**On real processes.** Six joins of 0.4.0 were killed 0 to 30 ms into writing their tickets, on 12 nodes. After the upgrade each got its seat in 0.3 to 1.2 s, and the audit found 6 tickets.
Those had no liars. Pardons have run only on the virtual network.

**Tests.** In `crates/join/tests/join/old_draws.rs`, the three that begin `so_is_one_that_liars`, and the two on denials. The scripts `pardoned-draw`, `unfair-pardon`, `late-pardon` and `inherited-pardon` try for a second pick, each with a mutant.
`so_is_a_fresh_one_that_liars_deny`, whose liars never fell silent, became `so_is_one_that_liars_deny_until_its_waiver_has_burnt_it`.
