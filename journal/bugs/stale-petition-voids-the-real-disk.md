# A copy's late petition voided the disk that had just returned

**Found by** `copies_that_await_the_old_disks_give_way_when_those_return`, when an unrelated change shifted its schedule.

**How it showed.** An empty copy of a node waited at another address. The real disk returned, and moved the seat back. The copy had not heard of that, asked for a new incarnation, and got it just as it was told to stop. So the real disk counted as old too.

**Cause.** Jurors refused a petition that was more than one move ahead of the seat, but not one that was behind it.

**Fix.** They refuse one that is behind and names another address.

**Test.** `no_incarnation_goes_to_an_address_that_the_seat_has_just_left`, in `crates/membership/src/tests/returning.rs`.

**Cost.** None. Two petitions that reach the jury at once can still both pass.
