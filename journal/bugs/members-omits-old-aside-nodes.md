# `node members` left out nodes that had long stood aside

**Found by** a developer (a model), by reading, and shown on the virtual network with a date for each incarnation.

**How it showed.** A node stood aside while the dates moved on. It was then in no listing, so its operator would have been in no payout file, and not named as left out.

**Cause.** A seat that stands aside has a left fact. In a large network those grow old within a day: far nodes forget them, and near ones move them to disk. `members` read only one node's memory.

**Fix.** It also asks one group in each zone, whose members read their disks too. A seat counts on the word of 3 of the first 5 to answer. Zones that do not answer are counted in a notice.

**Test.** `a_node_that_has_long_stood_aside_is_found_although_no_listing_has_it`, in `crates/node/tests/node/machines.rs`, with two liars. It has not been shown on real processes, which need thousands of incarnations to make a date.

**Cost.** A new request on the wire, `StandingAside`, 7 times for each zone. A zone whose group is down adds 5 s to the command.
