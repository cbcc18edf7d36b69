# Copying: a log and a cursor, not a Merkle tree

**Problem.** Four jobs move records: reconciliation inside a group, catching up after a restart, copying
ahead, and handover. A seal needs "I hold everything that you held when you answered" from 5 nodes, while
the cell is paused. Its cost must follow the difference between two stores of tens of millions of records,
with flat memory. These options were weighed on paper; only the last was built.

| Option | Why not |
|---|---|
| A digest tree over address ranges | A cell is a mask and a value, and can be thousands of ranges, so two neighbours never hold the same range. A tree on disk costs extra writes for every record. Under load the digests are never equal, and descending takes 3 or 4 round trips while the cell is paused. |
| Everyone under a zone's prefix stores all of it | Ranges become simple, and standbys come free. But a zone has about 11 nodes, so it is about 55% more disk, signatures and repair. |
| A log in memory only | After any restart, every neighbour would scan its whole store. |
| **A log on disk, a cursor for each neighbour, and range digests only the first time** | Chosen. |

The log costs one row for each fsync, not one for each record. A link says: all that this neighbour held
in these cells at this cursor is held here. A handover report carries a cursor, and counts once the link has
reached it. The request for the log goes out in the same datagram as the request for the report.

**The limit.** Comparing ranges sends only the difference, but reads the whole cell at both ends. That
happens for a new neighbour, a rolled-back disk, or one that is over 524,288 entries behind. A node that lacks most of
a cell takes it in [chunks](long-cells.md) instead.

## Traps found while designing it

- **A report and its records are one thing in the model, and two here.** A node could report, be released,
  drop its records, and then be "copied" with nothing left. That is the model's `CountReleased` flaw by
  another door. So every answer carries a count of drops, and a report counts only while it is unchanged.
  We missed a third door, which seed 270562 found: the reporter was wiped between listing an item and being
  asked for it, and its new disk's "I have none" completed the copy. Every answer now names its log.
- **Short fingerprints.** A spender chooses both transactions, so it can find a collision of 128-bit
  fingerprints in 2^64 steps and hide a conflict from a handover. Entries carry the whole transaction id.
- **Fingerprinting the signature** would be cheaper than storing the id. But under ZIP-215 a small-order key
  has one signature that is valid for every message.
- **A stripped spend still verifies.** A liar can pass a lead spend without its output list, and the audit
  could then never walk past it. A version therefore says how much of the spend is held, and a word for a
  fuller copy does not mark a stripped one.
- **Saved marks prove nothing.** They pass on 3 words from one known group. Words that fall short go to disk,
  since the speaker may be gone before the others are heard. That was not enough in seed 209308: three honest
  members held a mark in a group that the next members skipped, by hearing two departures in the other order.
  A node with enough words now asks its neighbours whether the speakers ever shared a group.

## Standbys

Keeping the eighth-closest node warm all the time would add a seventh to the cost of every spend. So at first a
node started copying a cell when one of its members had been silent for a few seconds, which was long before
the eviction. That fails once history is long, and the cost turned out avoidable: see [standbys](standbys.md).
