# lying-member-fills-a-wallets-memory

**Found by** an independent tester (a model) of the wires.

**How it showed.** One member took a served wallet from 31 MiB to 1,044, for good.

**Cause.** An acknowledgement's path could fill a message, and a client keeps 4,096 acknowledgements.

**Fix.** Decoding keeps only the 6 hashes that can count. Two more stores of the client had the same fault. An operation's unread replies were counted: they are now weighed, and for each call apart, so that a liar crowds out no honest member. The ids that a watch has seen were bounded only by time: they are now forgotten at 400,000.

**Test.** `a_padded_acknowledgement_arrives_short_and_still_convicts_its_signer` in `crates/protocol/tests/bounds.rs`, and `a_flood_of_replies_to_one_call_is_weighed_and_crowds_out_no_other` in `crates/client/src/mailbox.rs`. For the ids, `a_watch_does_not_remember_all_of_a_flood_of_pushes` in `crates/client/tests/scripted/inboxes.rs`.

**Cost.** After a flood, a watch may give a note twice.

**Left as it is.** A listing takes up to a million notes from one member, 16 for each round trip, until a majority has finished or its patience ends. A lower bound would cut off an honest member that alone holds many notes.
