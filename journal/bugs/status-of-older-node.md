# status-of-older-node

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** After the program was replaced, `status` said that a healthy older node did not answer.

**Cause.** An answer with other fields counted as none.

**Fix.** Valid JSON of another shape means another release, and the advice is a restart.

**Test.** `a_node_whose_status_has_other_fields_is_said_to_run_another_release` in `crates/thistle/tests/commands/advice.rs`.

**Cost.** None.
