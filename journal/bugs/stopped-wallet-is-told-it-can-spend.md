# A wallet with two stalled homes was told that it can spend

**Found by** an independent tester (a model).

**How it showed.** With 4 of 12 nodes down, `balance` said that what is spendable can be spent. A `send` then waited out its time, and no message named the cause or `rescue`.

**Cause.** One sentence served for any stalled record, and nothing asked whether the homes were among them.

**Fix.** That sentence no longer promises anything. Each command that has its folder ends by saying `STOPPED` if two homes are listed. A command that asks a server does not.

**Test.** `a_wallet_with_two_frozen_homes_is_rescued_from_its_folder_its_words_and_a_program`, in `crates/thistle/tests/commands/rescues.rs`.
