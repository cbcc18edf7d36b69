# Exit 1 said that no earlier run pays, and then one did

**Found by** an independent tester (a model).

**How it showed.** An order waited in one folder. Its repeat exited 1 with `insufficient_funds` at an empty copy, or with `not_found` while the folder was not mounted. The next `sync` paid it.

**Cause.** A command that pays let every code through that it did not know to be open, and these two came from no log. Nor did `forbidden`, at a watch-only copy or a desk.

**Fix.** `send all` with an id logs its refusal. The codes of a command that pays or cancels pass an exhaustive match, in which a folder that is missing or cannot pay gives `invalid`.

**Cost.** Those two cases have another code than in 0.7.0.

**Test.** `a_code_that_ends_earlier_runs_is_given_only_by_the_log` in `crates/thistle/tests/commands/failures.rs`.
