# The draw's escrow

## The problem

[The draw](draw.md) left three ways to lose a paid ticket. Two took only the 2 liars that a group is meant to bear, and time:

1. The joiner dies as it sends its draw, and only liars get it. Much later they [burn its replacement](bugs/ticket-lost-to-liars.md). Working on this showed a second use that the manual lacked:
   they offer it as a record to copy when 3 holders are left, 2 of them liars. It is then saved, and never opens.
2. Liars [cheat two slow members](bugs/ticket-lost-to-bad-shares.md), and a third member retires while the joiner is away.
3. The draw is saved, and its holders vanish before it is opened.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Numbered attempts: 5 signed votes certify one, members lock it, shares open on 5 locks, and the next attempt needs 5 promises of "no lock" | It moves the bug to the certificate. If only liars get that, they show it to one honest member when the holders have gone. A newcomer cannot refuse it, since at a seal it may be the one honest word of a real lock. Five promises can then not be had. It also needs a new replicated record, and a new argument against a second pick. |
| A new draw key for each attempt, after 5 members deny the last | One honest mark and 2 silent liars block both ways, and the liars can bring that mark about. |
| Replace any draw that can no longer be opened | One honest share shows a joiner with 2 colluders its position. |
| Share the signature 3-of-7, and release a share while the draw is fresh | Liars show it to one honest member in the last moment of freshness. It releases, the others refuse, and the liars alone have 3 shares. |
| The same, with one more departure allowed for each share | The first step must then start from no departure at all, and a liar that steps out and returns can kill and revive a draw at will. |
| **The same, with more time for each share, by each member's own clock** | Chosen. |

Every design with one threshold failed in the same way: liars wait for its edge, and let one honest member through. Deadlines that grow with the number of members that have acted, as in
Dolev and Strong's broadcast, have no such edge. The last honest member to act in time always leaves the others a whole step.

The escrow changes no rule about marks, burns, reveals or juries. So a second pick is as impossible as before, old admissions need no new code, and bad timing can cost only what it already could.

The second way needed only a second look: 5 *present* members approve each dealing just before the escrow is sent, and the same answers carry the clocks.

**Cost.** A join takes two more exchanges with the drawing group, since each trustee first checks that the ticket is saved. While the joiner lives, trustees send each other nothing.
A join that must draw again waits 57 s, where it waited 15.

**A slip.** The simulator's `parents` check failed on seed 1086: a trustee sent its write under the request id of its relays, so the oracle took it for a repeat, and never saw the draw's parent. The write now has an id of its own.

## What no design can save

The third way stays, and takes more than 2 faults in one group within about a minute. Claim: if 5 of a draw's 7 holders can vanish at any moment, no design both keeps every ticket and denies every second pick.

Two members must not be able to compute the position, or 2 liars could tell the joiner before it commits. So once 5 holders have vanished, the rest cannot. Now take the first message that lets a joiner with 2 colluders
learn its position. Let its sender and the other 4 honest holders vanish just after it, and the colluders say nothing. Everyone else sees exactly what they would see if the 5 had vanished just before
it, beside an honest joiner. Giving that joiner another draw gives the other one a second pick.

With 2 liars, 3 vanished holders are enough for the same argument. It does not cover liars that cheat 2 slow members while a third goes in that minute: publicly verifiable shares would save that ticket.
That group has had 5 faults. `a_saved_draw_whose_holders_vanish_before_it_is_opened_gets_no_second` pins the proved case.

## Checked

An independent reviewer (a model) tried to find a fix, and read the escrow's code.

**The proof holds** for any design in which only these 7 members ever hold shares, and safety assumes nothing about time. Both ways around it give one of those up. With time-locked dealings anyone could open a saved draw,
but a joiner with faster hardware could then look first. Sharing the secrets in more groups makes the loss take more faults, and the same argument then applies to all the holders together.

**No second draw was found.** An escrow's shares are dealt under a subject that no draw can have, it releases no share of a draw, and what it opens is written like any other spend.

**A way to lose a ticket was left, which the proof does not cover.** A resumed draw was sent while it had 5 holders, with none to spare. If one more went just then, honest members refused it as stale, and a liar had its signature.
That took one liar, whose own departure would do. It is [fixed](bugs/ticket-lost-to-liars.md).
