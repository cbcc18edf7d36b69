# `node members` wrote a third of the payroll, with exit 0

**Found by** an independent tester (a model).

**How it showed.** The command's own link reached 5 of 16 working members, and it wrote a valid file of 5 rows.

**Cause.** Five answers passed for a whole link, whatever the fleet's size.

**Fix.** It writes nothing and exits 1 if a member that it would pay, or a zone, is silent. `--skip-silent` leaves them out.

**Cost.** A large fleet nearly always has a silent member, so its job needs that option, and a look at standard error.

**Test.** The end of `a_retired_nodes_backup_is_told_why_it_stays_out_and_lists_no_members`, in `crates/thistle/tests/commands/stores.rs`.
