# The units pinned the file behind a linked program

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** After the link was pointed at a new release, `nodes upgrade` refused.

**Cause.** The path came from `current_exe`, which follows links.

**Fix.** Both units name the path that the program was called by.

**Test.** `units_name_a_linked_program_by_its_link`.

**Cost.** None.
