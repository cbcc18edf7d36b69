# import-pays-waiting-order

**Found by** an independent tester (a model) of orders.

**How it showed.** A `send` timed out. `import` then paid it without a word, and `cancel` was too late.

**Cause.** `import` runs a sync, which wakes every order. So does a repeated `restore`. Only `verify` had a guard.

**Fix.** All three share `Session::ensure_nothing_waits`. `import` first stores its note, so the next `sync` collects it.

**Test.** `neither_import_nor_restore_goes_on_with_a_waiting_payment` in `crates/thistle/tests/commands/untold.rs`.

**Cost.** While a payment waits, `import` and a repeated `restore` exit 1.
