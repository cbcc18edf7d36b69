# Five of seven members believed their old seeds

**Found by** a model that read [the fix for a laggard](member-never-serves-again.md). A test then showed it. No release had it.

**How it showed.** In a fleet of 7, two members were down for 45 s. Three seeds that had retired then told a member that a running neighbour had left, and it adopted that.

**Cause.** A node took its seeds' word unless it heard 5 *other* members of one group. With two down it hears 4, as does a laggard whose two have retired.

**Fix.** A node that hears 3 members of one group hears an honest one. It turns to its seeds only if a member tells it of a fact that it cannot adopt, or it has a pending one.

**Test.** `nor_do_five_of_seven_believe_three_former_seeds`, in `crates/membership/src/tests/returning.rs`.

**Cost.** Such a node pings its group every 25 s. Laggards that hear only each other and liars wait until one restarts.
With two members down, a third that lies can still send a node to its seeds, which the [threat model](../../docs/threat-model.md#finding-the-network) puts under the premise.
