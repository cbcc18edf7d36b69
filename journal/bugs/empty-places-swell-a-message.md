# empty-places-swell-a-message

**Found by** a developer (a model), by reading, in the search for lists with no bound.

**How it showed.** A write with 200,000 empty places for certificates decoded whole. Each is one byte on the wire and dozens in memory, and the backlog weighs a request by the wire. It was not tried on a running node.

**Cause.** Lists of options had no bound. Three answers of replication had the same, and a node stored every position that an ask at a hearing named.

**Fix.** Decoding keeps only as many as can be meant: `crates/protocol/src/bounded.rs`.

**Test.** `an_answer_of_empty_places_is_cut_to_what_can_be_asked` in `crates/protocol/tests/bounds.rs`, and `a_write_brings_no_more_places_for_certificates_than_a_spend_can_have_parents` in `crates/node/tests/node/shares.rs`.

**Cost.** None.
