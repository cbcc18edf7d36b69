# A seat whose file was renamed could not be joined

**Found by** an independent tester (a model).

**How it showed.** `node seats` called it idle, and `join` failed on it, unpaid.

**Cause.** The list read every file, but a single seat was looked for by name.

**Fix.** It is also found, and deleted, by its contents.

**Test.** `so_it_does_at_the_lost_nodes_own_path_and_from_a_renamed_file`.

**Cost.** Each look reads the whole keyring.
