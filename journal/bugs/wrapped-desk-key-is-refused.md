# A desk key that was broken into lines was refused

**Found by** an independent tester (a model).

**How it showed.** Mail had wrapped it, and it was called not whole.

**Cause.** Only its ends were trimmed.

**Fix.** Desk keys, view keys and a note that is given as an argument lose all white space and quotation marks first.

**Test.** A step of `genesis_pays_a_file_of_addresses_and_makes_no_seed`.

**Cost.** None.
