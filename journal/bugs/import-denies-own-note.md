# import-denies-own-note

**Found by** an independent tester (a model) of the wallet.

**How it showed.** `import` said that a note for a fresh address of another copy was for another wallet.

**Cause.** It opened the note before it had read the archive.

**Fix.** A note that no known address opens is tried again after a sync. If that fails, the error says so.

**Test.** `a_copy_imports_a_note_for_an_address_that_it_has_yet_to_hear_of` in `crates/thistle/tests/commands/untold.rs`.

**Cost.** A stranger's note takes a sync to refuse.
