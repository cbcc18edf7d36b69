# Testing seats and restored stores

An independent tester (a model) followed [the first](scripts-after-the-log.md), on real processes.

## What held

One lasting stall with 108 wallets, 978 read faults, and 29 killed joins.

## Found and fixed

| Find | Cause | Fix | Test |
|---|---|---|---|
| Five of 7 founders were restored from backups made before their first run. They served, and a final payment was made again. | Only a run marked a store, but a founder's holds an incarnation before that. | `found` marks it. | `founders_that_were_copied_before_their_first_run_wait_for_their_operators_word` |
| Five of 7 moved their stores to volumes mounted over the old ones, and later started without them, with the same loss. | `moved` made a second original. | The directory counts its moves, and a mark from before the last is a copy's. `moved` also voids the old mark where it can reach it. [Otherwise it refuses, unless `moving` has](bugs/directory-left-out-of-sight.md). | `what_a_move_leaves_behind_is_a_copy` |
| `moved` with no store reported success. | | It refuses. | The same |
| After a wallet was restored from its words, `leave` promised a seat that no keyring had. | A missing keyring was taken for another machine's. | `leave` must read the seat, or be told `--kept-elsewhere`. | `a_lost_keyring_and_a_join_that_fails_cost_no_seat` |
| A join that could not make its directory left a seat `unstarted`. | It took the seat first. | It makes the directory first. | The same |
| So did a node that only ever stood aside, if it died or its `leave` was repeated. | Only membership showed a start, and a repeated `leave` told nobody. | A node that runs and is no member records its start in a slot. Every `leave` releases. | `the_seat_of_a_node_that_only_ever_stood_aside_is_idle_once_it_has_died_or_left` |
| A join waited for an eviction, lost that seat, and bought one although another had been idle for 45 s. | It looked again only at silent seats. | Each round looks at all. | `a_join_that_waits_for_one_seat_takes_another_that_falls_idle_meanwhile` |
| `sudo thistle node keep` locked the wallet's user out of its keyring. | Root made the folder. | What root makes there goes to the wallet's owner. | `a_keyring_that_root_makes_belongs_to_the_wallets_user`, which needs root |
| Beside a lasting stall, 12 of 12 nodes on seats that had been left never joined. Bought seats took 10 s. | The roster shows a leave as it does an eviction, so each waited for the disk before it. | The leaver's last stage passes through the tenancy to its successor, which waits for no disk while the seat is at that stage. | `the_heir_of_a_node_that_has_handed_over_joins_beside_a_stall` |
| Their `status` said that they were copying, and `give-up-store` refused. | It named the wait only beside a stall in the node's own groups, and a non-member has none. | It also names a wait of 8 s, once the node has copied what it can. | `one_that_is_told_of_no_handover_or_of_another_says_why_it_waits_and_can_give_up` |

## Rejected on paper

| Option | Why not |
|---|---|
| Delete `unstarted`, or let it expire | An operator who joins on ten machines and then starts them would have one seat on all ten. So a node that is lost between its join and its first run still needs `join --seat`: nothing tells it from one that has yet to start. |
| Record a start as the next tenancy | The node's directory holds the tenancy's number, and a crash between the two writes would leave it unable to retire. |
| `moved --from OLD` | The old store may lie under the new one's mount. |
| Name the newest store in the directory at every start | One start on an unmounted volume would turn the real store into a copy. |
| Every successor gives up the old disk | A node that passed for dead may have the disk that reopens a cell. |
