# A look for twins read the whole history

**Found by** an independent reviewer (a model), by reading. No release had it.

**How it would show.** A token that may only read calls `GET /v1/twins` again and again, without `since` or with a key that the copy does not have. On a wallet with a long history, payments wait behind those calls.

**Cause.** `Orders::twins` read every entry after `since` on the wallet's thread. A payment with `unless_twin` did that once for each recipient.

**Fix.** An index of the sent payments by payee, amount and memo. A look first brings it up to date, so it reads the twins, and the entries that no earlier look has read.

| Option | Why not |
|---|---|
| A limit | A look that is cut short must refuse. A page that stays open while a shop takes thousands of payments would be refused in ordinary use. |
| Let other work run between its reads | A token could still keep the thread busy, and the check of an order would no longer be one step with placing it. |
| Index each payment as it is made | Every payer would write a row more, and few look for twins. |

**Cost.** A row for each sent payment, in a wallet that has looked. Its first look still reads the whole history, once. An answer has every twin, so very many equal payments make it long.

**Test.** `a_second_look_reads_only_the_twins_and_what_is_new` in `crates/wallet/tests/wallet/twins.rs` counts the rows that are read.
