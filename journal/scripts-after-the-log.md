# Testers' scripts after the log

[One log](one-log.md) deleted mechanisms at which earlier testers had aimed their faults. An independent tester (a model) ran their scripts on debug builds of about `aeeeb0ef`, and then attacked
[copied stores](copied-stores.md), [the keyring](keyring.md) and [the escrow](draw-escrow.md). All ran as real processes on one 32-core machine, under a load of 20 to 96.

## The scripts

| Scripts | Right | Show their fault | Fail in their set-up |
|---|---|---|---|
| 70 of fixed bugs, leaving out those for operators and upgrades | 66 | 0 | 4 |
| 33 cases that 0.4.0 passed | 33 | 0 | 0 |
| 13 cases that 0.4.0 failed | 6 | 6 | 1 |

None is a regression. The six that still fail are `late-row-blocks-next-month`, `offline-recipient-is-final`, `dead-name-holds-up-other-seeds`, `webhook-refuses-named-certificate`, `webhook-too-large-for-ever`
and `wrong-owner-blamed-on-disk`.

| Script | Its set-up needs | Run again as | The test that holds its promise |
|---|---|---|---|
| `invoice-completed-twice-or-never` | [One event for each payment](events-without-an-order.md) | The same, counting completions too: right | `a_copy_that_takes_over_between_two_halves_changes_no_event` |
| `complete-misses-new-address` | The same | The same, counting only `received` events: right | `a_look_lists_an_address_that_it_learns_of_on_its_way` |
| `woken-server-misdates-payments` | The same | The same, with three events: right | `a_wallet_that_stays_open_dates_each_payment_by_the_clock_of_that_moment` |
| `cancel-pays-its-own-order` | A kill at an fsync that leaves coins pending in the folder, for a proposal that no node has. None does now | A kill at each of the send's 4 fsyncs, and a cancel from the folder or from a backup. Both win after the first 2, and both are truly too late after the others | `a_cancel_ends_a_stored_proposal_that_no_member_has`, `a_cancel_stops_a_proposal_that_is_being_repeated` |
| `send-all-id-after-lost-disk` | A payment that is made before its archive page. The log has the payee first | A kill at each fsync, a restore and a repeat, with and without new income. Each paid once, with its address, memo and proof | `send_all_with_an_id_is_a_repeat_at_a_copy_that_finds_no_record_of_it` |
| `balance-complete-with-parked-note` and `wrong-clock-hides-a-payment`, since [the payer's settle](settled-by-the-payer.md) | A note that is posted before its spend. None is now | Not run again | `old_wallets/unpaid_notes.rs` |

`takeover-taken-back-pays-twice`, whose set-up [had failed before](payouts-in-the-log.md#checks), was right.

## Stores and seats

Except in the rows on killed joins, a served wallet paid throughout. At the end both sides were restored from their words and compared with the confirmed payments, and the audit ran. No money was lost, and no group stayed frozen.

| Trial | Runs | Result |
|---|---|---|
| 12 nodes of 0.4.0 are upgraded. All are then killed or stopped at once, killed as they start, and given to `chown` and `touch`. All move to tmpfs, to overlayfs and to its lower layer, with `moved`, and are remounted | 1 | None was taken for a copy |
| 3 to 12 of 12 to 20 folders are copied, and started with no `moved`, together or seconds apart | 6 | They waited. `moved` on one after another reopened every cell |
| 2 or 3 neighbours are cut off while 3 or 4 joins run at once, from copies of one keyring | 2 | No seat was given twice |
| Three of a group are cut off, and joins take two seats. Two disks are then lost, and the third returns | 3 | Its successor exited, and the cells reopened |
| A node is killed as it begins to leave or retire, and returns after its seat was taken | 4 | It exited if its successor ran. Otherwise it finished: see below |
| Four neighbours leave at once, and four joins at once reuse their seats, until no founder is left | 2 | No ticket was bought |
| 91 joins are killed, each one send later, of which about 60 had not ended. Then all nodes restart and two die, or three retire. Half resume without `ticket/` | 2 | Each paid once and got its seat. Four waited 58 s to draw again |
| An earlier tester's random kills, pauses, partitions, a wipe and a retirement, for 200 s | 1 | 380 payments, all kept |

## Found

| Find | Cause |
|---|---|
| A join that is killed after it has taken a seat, and before it makes its directory, may take another idle seat when it is repeated. The first stays `unstarted`, so a later join buys a ticket, unless it is given `--seat`. Both runs bought one, and a run with no kills did not. | `take_any` takes the first seat that it finds idle, and does not prefer one that was given to this very directory and address. It now does. |
| A seat whose node a stalled cell needs can show as `idle`, and `join` takes it (4 runs). Its successor waits, and nothing froze: the real disk displaced it in 3 runs, and in the fourth the cells reopened and the old node exited. | `stalled` looks only at the cells of the seat's position and its tenancy, and a node serves many others. The manual now says so. |
| A retirement that was cut off before anybody heard of it takes effect when that node returns, if its successor is down just then. The successor loses the seat (2 runs, and not in one with no `retire`). | The order is kept on the old disk, which has the same key. It is [fixed](bugs/unheard-retirement-takes-a-reused-seat.md). |

## Not tried

[A later test](testing-seats.md) took up some of these.

- A folder that a move has left behind still counts as the original, so only stamps expose it.
- File systems with no birth times, and a real reboot.
- A retired seat in an old keyring, once its whole group has been replaced.
- A `leave` that is interrupted and repeated after the node has ended does not release its tenancy. That should matter only to a node that was never a member.
- Liars in an escrow.
- One round of four leaves and joins took 74 s, where five took 6 to 20 s. It was not traced.
