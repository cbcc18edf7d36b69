# A Mac's hidden files stopped a journal's restore

**Found by** an independent tester (a model).

**How it showed.** `._NAME.signed` sorted first and was no plan, so nothing was restored. A junk file among the notes stopped the later ones.

**Cause.** Every name with the extension was read, and the first failure ended the restore.

**Fix.** Hidden files are passed over. A bad file of notes is named once all the others are restored.

**Test.** A step of `genesis_pays_a_file_of_addresses_and_makes_no_seed`.

**Cost.** None.
