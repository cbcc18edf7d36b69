# A review of the settle

An independent reviewer (a model), which had written none of Thistle, read the settle's rules, node, client and wallet code, and the tests that it changed.
The verdicts are from reading, except where a test is named. It did not read the wallet's claims beyond `inquiry.rs`, the audit, or rulings on settles.

## Safety

| Can 2 liars and a cheating payer get | Verdict |
|---|---|
| Two spends or two settles of one key saved | No. A settle's mark needs 5 distinct vouches of one group for its whole transaction id, or 3 words |
| A settle saved that was first sent after a burnt reading | No. Only a request that carries the settle gets a vouch. A remembered signature is reused only for a new pledge, and a plain acknowledgement cannot be given a vouch's path |
| A child marked on a vouch, or on a spend's acknowledgement | No. Both name the key's address, and a certificate names the lock's |
| A coin passed as a draw, whose parent has no settle | No. A draw's input is worth nothing, and a payment refuses such an input |
| A child marked on a past group's certificate | No. Vouches, unlike certificates, are taken without a check of the roster. But 5 keys that forge them could as well give 3 words |
| A final payment frozen by a colliding address | **Yes, for about 2^65 hashes. Now 2^96**: see below |
| A final payment denied | Not by a majority. A recipient adds a later burn to earlier denials, so a payer that burns its own key can have its note cleared while its settle is saved. `import` credits it |
| An honest member evicted | Only by that collision, if it marked one lock, dropped the cell and later marked the other |
| Disks filled for free | Not by a client: a settle is stored only with vouches, once for each saved spend. A lying member can have unmarked settles and words stored, as it could spends of made-up keys. It no longer has to sign them |

**The collision.** A lock's address was 16 bytes of its key's and 16 of a hash. Each half yields to its own birthday search: first two keys, and then a transaction of each.
The code assumed that only one of two such locks could be marked, which holds only for one key. With two, both get vouches, and a member that has marked one never marks the other.
Three honest marks and two liars then make a payment final that the honest members alone can never certify. A position takes only 8 bytes, so the hash now has 24. `locks_and_notes_of_version_3_have_not_changed` pins that.

## Replaced tests

| Old | New | Verdict |
|---|---|---|
| `halves_meet_within_a_minute_however_many_other_spends_are_kept` | The same | **It had lost its load.** It dropped checks of a key's address, which now go to a lock's, so no junk was kept. Restored, and it asserts the load |
| The checker's drill `finished_elsewhere` | The same | **It had lost its aim.** It counted paid rows as `uncollected`, and so found none. Restored |
| The control of `a_copy_that_a_narrower_link_carries…`, within 200 s | `a_copy_over_a_narrower_link_keeps_pace_behind_a_long_queue` | Stricter, now that it is no longer expected to fail: the same bound at 13 speeds |
| `a_settle_sent_before_its_parent_waits_for_it`, `a_check_that_every_member_holds_is_not_repeated_meanwhile` | `whoever_waits_for_a_settle_gets_its_certificate_and_brings_none_about`, `with_a_certificate_for_every_parent_no_member_asks_another` | Sound. No write waits for a parent any more |
| `a_parent_that_passed_once_is_read_again_for_the_next_write` | `a_settle_is_refused_if_its_parent_is_missing_another_spend_burnt_or_a_ticket`, and the next row | As strict |
| `vouches_from_before_a_burn_do_not_pass_a_write…` | `acknowledgements_from_before_a_burn_do_not_pass_a_settle…` | As strict for settles, with two ignorant members besides. **It was weaker for draws:** it no longer replays old answers to a restarted member, and draws still rest on fresh ones. Restored as `answers_from_before_a_burn_do_not_pass_a_draw…` |
| `a_kept_half_burns_its_key_although_its_parent_has_burnt_since`, and the two tests of a burnt parent in `answered_halves.rs` | The same scenes | They keep the promise for coins. But the parent is now a settle, so **they no longer reach `ParentBurnt`**, which only draws can. Restored with draws in `burnt_tickets.rs`, with the same times and bounds. One of the three [found a bug](bugs/kept-draw-of-a-burnt-ticket.md) |
| `so_do_those_of_many_addresses_on_long_paths`, expected to fail | `a_spend_with_its_certificates_needs_no_place…` | The same flood, with a new bound of 5 round trips. A spend whose certificates do not fit can still be delayed, and has no test |
| 12 items for each missed spend, in `copying.rs` | 24 | As strict: 12 for each record, and there are two |
| At least 4 spends and transactions, in `audit.rs` | 2, and 2 settles | As strict: the same payments, with no collections |
| `uncollected`, in `treasurer.rs` | `collected` | It is the new promise |
| Coins and a paid key outside the stall, in `stalled_payouts.rs` | `spares`: coins and their payers' keys | As strict. Those are now a coin's parents, and no assertion changed |
| Lone marks on children, in `lone_marks.rs` and `inherited_marks.rs` | On settles | As strict, with the same counts |
| `nor_is_a_child_refused_for_it` | `nor_is_its_settle_refused_for_it`, `nor_is_a_settle_denied_or_its_child_refused…` | Stricter |
| `a_client_greets_only_a_silent_peer_in_the_old_versions`, and two cases of `a_client_names_an_older_or_newer_network…` | None; a case for version 3 | The greetings are gone. Nothing shows any more that a client names a network of version 1 or 2 |
| Tests of money, rules, protocol, the client, the audit's crate and joins | Mostly the same names | No bound was loosened |

The accounts of [the wallet's](tests-replaced-for-the-settle-wallet.md) and [the lab's](tests-replaced-for-the-settle-lab.md) tests were read, but not compared with their code.
The wallet's raises two bounds on requests, of a `send` and of a `sync`. Those are loosened, and were not restored.

## Proofs of limits

| Bug | Verdict |
|---|---|
| [A directory out of sight](bugs/directory-left-out-of-sight.md) | It was no proof, and the bug has since been fixed |
| [Lone marks beside a lost member](bugs/evicted-marker-counts-as-a-denier.md) | The proof needs a third liar. It is a known issue again |
| [Concurrent facts](bugs/laggard-believes-in-three-liars.md) | It holds. It does not cover a first roster of mixed ages, which that account lists as not covered |
| [Leavers and rulings](bugs/leavers-take-the-ruling-along.md) | It was fixed, and needs no proof |
