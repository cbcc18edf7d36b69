# The lab's tests that the settle replaced

| Old | New | Why it is as strict |
|---|---|---|
| Script `late-child`, mutant `remembered-vouches` | `late-settle`, `parked-settle`; `acknowledgements-as-vouches`, `vouch-unasked`, `vouch-for-burnt`, `settle-on-own-mark`, `few-vouches`, `settle-beside-rival` | A spend's parent is now a settle, which cannot burn, so its certificate may be remembered. The promise has moved to the settle, and the oracle checks it in every seed |
| Event `strand_child` | `strand_settle` | The same race, at the record that a burn can still stop |
| `strangers-vouch`, `repeated-vouch`, `split-vouches`, `half-vouched` | The same names | The same few members mark the settle. The child also comes with every certificate that can be forged |
| The excuse for a wallet that is not `complete`, with `only_a_lone_mark_that_an_unheard_member_could_second_is_undecidable`, `a_lost_disk_excuses_only_a_mark_that_came_before_and_has_left_a_trace`, `an_earlier_loss_excuses_a_mark_only_while_the_group_names_the_lost_incarnation` and `a_forgiven_loss_excuses_nothing_once_the_network_is_whole_two_seconds_later` | None | They bounded the excuse. Now nothing excuses a wallet |
| `a_missing_parent`, `a_half_saved_parent_transaction` | The same names | The child is also refused while a saved parent has no settle |
| `an_unsaved_parent` | The same name | Two members mark the settle, where they marked the spend |
| `a_burnt_parent`, `a_thousand_conflicts_leave_a_bounded_record_and_settled_money_good` | The same names | The settle is refused as burnt, and the child as missing its parent. The recipient now first acts after the burn |
| `an_unrelated_parent` | The same name | The settle is unpaid and the child is refused, but as "missing": each transaction's lock has its own address |
| The hunts of `part-unseen`, `forget-on-restart` and `unrelated-vouch` | `unfounded-half`, `second-pick` | Their rules now apply only to kept spends with false or unread parents, and to draws. `coin-used-twice` now fails `not_final` first |
| Counts of spends and keys in `the_books_of_real_wallets_balance_whatever_two_liars_do`, `no_one_time_key_repeats_…` and `payers_spend_coins_with_parents_…` | 72 is 36, over 70 is over 60, over 300 is over 150 | The same payments sign half as many spends |
| `sync` sends writes, in `real_wallets_are_delayed_…` | It sends settles | A recipient signs nothing |
| `truncated_and_oversized_messages` | The same name | Since levels, a request that does not decode is refused as unsupported. It used to get no answer |

The tests of histories of version 1 are unchanged.

Two benchmarks measure something else. A spend of `saturate`, `repair` and `turnover` counts once its settle is saved too, and `saved_ms` still ends at the spend's certificate.
A cold check of `walk` fetches the certificates of a coin's settles, which is all that a recipient now does. It used to write a spend.

Of the model's mutants, `mixed-vouches` has no counterpart, since vouches travel under one group's id.
