# The rights of tokens

**Problem.** Each handler named an extractor for its tokens, and payouts looked at their mode after parsing. All tokens shared the places for large bodies. So the read token could [kill a server](bugs/one-wide-row-kills-a-server.md) or [block its payouts](bugs/read-token-blocks-every-payout.md).

**Decision.** `crates/serve/src/routes.rs` lists every route with its right, whether it takes a query, and its longest body. The router is built from that list, and one function checks all three from the request's head.
A unit test holds the list equal to the OpenAPI description, and a test on a real server tries every described operation with every token, with a body and with one that never comes.

Each token has its own room for payouts, batches and exports (`share.rs`), so it can keep only itself waiting.

| Option | Verdict |
|---|---|
| End a body that stands still | A slow one does the same harm, and a good client on a bad link fails. |
| One pool for all lesser tokens | The read token could still stop proposals. |
| Room for each token | Chosen. The bound on memory grows with the number of limited tokens, which the operator sets. |
| Let a limited token's cancel spare payouts | Its "not paid" would be false if a late request then paid a payout of that name. It is refused instead. |

Each token also parses its long bodies on one thread of its own. On the pool's threads, bad bodies that came one after another still killed a server that was capped at 1 GiB, since the allocator kept each thread's peak.

A body that is refused unread is drained for up to 5 s, or its client would see a reset in place of the answer.

**What is left.** A JSON payout has its mode in its body, so that is checked once the body is parsed. All clients share the connections, with or without a token, and the wallet's thread.
