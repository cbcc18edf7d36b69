# One count of all

**The problem.** `send all`, `POST /v1/sweeps` and the sweeps of `--sweep-to` and `move-to` each counted "all" in their own way. Testers found 13 bugs in the differences:
one count had not read the list of stalls, one ignored waiting payments, two ignored payouts, and a sweep that had to wait kept an amount that was no longer true.

**The choice.** `free_funds` in `crates/wallet/src/sweeps` is the only count: what is spendable by the present list of stalls, less the orders that hold no coins yet, less the unpaid rows
of open payouts. Only `move-to` takes the payouts' money, since its wallet is being left.

A sweep has an id that no user holds, so nobody loses by its refusal. It therefore never waits for money, and never outlives its run. The next sweep has it refused in the log before it counts,
since until then it may be decided. That deleted the repeat of a waiting amount, and the request to cancel a sweep to an old address.

A payment of all under a user's id stays a payment in all else. Its caller may have been told that it goes on.

| Option | Why it lost (on paper) |
|---|---|
| Fix the amount only when the intent is drafted | An order's terms are its identity. A repeat, a limit and a twin all need the amount before then |
| Refuse a sweep whenever less than `--sweep-above` would stay | At a shop that pays all the time, some payment always comes between the count and the turn, so no sweep would pass. That money is there to be spent |
| Count change that is on its way back | The sweep would then wait for coins, and starve beside a busy payer. A later sweep takes it |

**What is left.** Between a stall and its listing, a silent coin still counts. Income in that half minute can let a sweep pass that leaves less than the threshold spendable.
