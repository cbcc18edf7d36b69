# A join that a stall had stopped paid later

**Found by** a developer (a model), by reading, and shown on the virtual network.

**How it showed.** A cell of the node key stalled while the price was being paid. The join ended with "pays nothing more", and advised another key. The next `sync` paid the price to the abandoned one.

**Cause.** The join dropped its call of `send`, but an order with an id goes on without its caller.

**Fix.** A join that stops for a stall cancels its payment, and waits up to 10 s for the verdict. The cancel is on disk either way. The id is refused and not closed, so the same join can be run again.

**Test.** `a_join_that_a_stall_has_stopped_leaves_no_order_for_a_sync_to_pay`, in `crates/join/tests/join/stalls.rs`.

**Cost.** Such a join ends up to 10 s later.
