# A network file in its directory stopped a paid join from resuming

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** After `thistle network --out node/network.toml`, `join` presented no ticket, failed, and `status` advised buying one.

**Cause.** That file alone was taken to show that the join was over.

**Fix.** A directory with `ticket/` and no `admission` resumes, whatever else it holds, and uses the file's seeds. `status` advises `node join`, and a join that finds no seat names the file.

**Test.** `a_paid_join_resumes_although_a_network_file_was_put_in_its_directory`, in `crates/thistle/tests/commands/joining.rs`.

**Cost.** None.
