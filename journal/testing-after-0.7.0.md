# Testing after 0.7.0

Independent testers (models) had the programs, the promises and the known bugs. Each find has a file in [`bugs/`](bugs).

| Part | Programs | Finds | What held |
|---|---|---|---|
| The core | 0.7.0 | 2, with one cause: a request to return could not be withdrawn | Three storms and four stalls with churn |
| The clients, with a record | 0.7.0 | 8, none of which lost or repeated a payment by itself | About 15,000 recorded payments. The library, burns and liars were not run |
| The operator's tools | 0.7.0 | 5, the worst a following audit that said `sound` over unread spends | 93 audits under faults, and fleets at `f` of 1 and 6 |
| The gate, sweeps and repeats | `8f09099d` | 5, of which 3 were new and on the safe side | About 1,600 raced bills, some beside a copy of 0.7.0 |
| Tokens, limits, files and stores | `8f09099d` | 2, both in new guards | 1,357 restarts with no false alarm. Under liars a following audit took 478 MiB |
| The rescue and statements | `08da1199` | 1, which 0.7.0 has too: a rescue left its payment to its own wallet | About 165 other rescues, and 2,400 complete statements. Level 1 and `--stolen-desk` were not run |
| Cells and crowds | `08da1199` | 3 around the board, one of them new | An upgrade from 0.7.0 under load, and nine bindings beside a sleeper |
| The page, contacts and later mends | `367e9a84` | 5. The worst was a payout row that paid another column | 172 stops of a server with 580 orders, beside a copy of 0.7.0 |
| Burns and monitors | `367e9a84` | 2 in monitors, and [unburnt keys](bugs/second-kill-leaves-a-key-unburnt.md) of unproven cause | 117 swaps of a node with 0.7.0 under load, and 480 double spends across a restart and a cut |
| The last mends | `3801d524` | 3, all from one mend. Two are mended, and one refuses some good files | 48 rescues, 66 wallets that paid all in a stall, and evicted nodes at new addresses |

The clients' tester's own load is kept as [`checks/routes`](../checks/README.md), without its delayed links. The mends of the last row's finds have had no new tester.

## Leads that nobody has followed

- A `sync` took over 20 s beside a stall while 1,000 rows arrived. A slow copy needed 19 s to recover from loss.
- Churn beside a frozen cell cuts patches ever finer: 114 in a model, and reports stop at 256.
- A following audit's rounds may grow without bound beside a frozen cell. A node's own look-up of named seeds may stick to a gateway.
- A payout that is still uploading its rows has no claim against a sweep. A payment of all under a caller's id still waits for frozen coins.
- A limited token can void a desk's plan by its id, and its tiny payment to a held payout's payee gets the approval refused.
- `ADDRESS,Studio,54,7.5,1003` under `address,name,amount,invoice,memo` pays 54.
- A later id of a request (`request-…-2`) that is posted to a server of 0.7.0 pays twice, if a third id has paid the request since.
- Four signers' folders with large payouts rescued nothing during a stall, exited 1, and rescued all after it. A stalled page of the log is the likely cause.
- By reading, a rescue ignores the stalled inboxes of addresses that it does not know, and its amounts omit lost coins.
- A restarted node once kept a stale roster for 32 s, in a draft of `the_last_in_line…`.
- A claimant that was killed while the board was deleted once left 3 in a group. By reading, a banned node may hold its claim for 6 hours.
- A sweep beside a running payout says that there is nothing to send, with money free. Nobody has tried a desk's signed `all` beside a new payout.
