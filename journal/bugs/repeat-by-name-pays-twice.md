# A repeat by name paid twice, if the contact had changed

**Found by** an independent tester (a model).

**How it showed.** `send bob 5` exited 3. Another copy gave Bob a new address. The same command then paid that too.

**Cause.** An untold send was known by its address alone.

**Fix.** Its file keeps the contact's name, and a send to that name with that amount is its repeat. It finishes the first payment, as a `sync` would, and prints that address.

**Cost.** Release 0.7.0 cannot read such a file, and says so. A send that 0.7.0 left untold has no name.

**Test.** `a_repeat_by_name_pays_nothing_although_the_name_has_another_address` in `crates/thistle/tests/commands/untold.rs`.
