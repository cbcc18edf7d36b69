# An honest node's late copy of a stale draw burnt its replacement

**Found by** a developer (a model), by reading, and shown on the virtual network.

**How it showed.** A node that was cut off had the only copy of a draw. The joiner replaced that once it was stale, and was killed when one member had the new one. Then the node came back. The draw key burnt, and the ticket was lost.

**Cause.** Within a day the node passed the draw on, and a member that held another took it as a rival without asking whether it was fresh. After a day the node showed its signature, to the same effect.

**Fix.** A stale draw is refused as a rival too, until the member knows its own to be saved. A kept draw expires without being shown. Both are the same as a lost message, and a draw key holds no money.

**Tests.** `a_stale_draw_that_a_node_passes_on_late_does_not_burn_its_replacement` and `nor_does_one_that_it_has_kept_for_over_a_day`, in `crates/join/tests/join/churn.rs`.

**Cost.** None. [Liars](ticket-lost-to-liars.md) can still show the signature.
