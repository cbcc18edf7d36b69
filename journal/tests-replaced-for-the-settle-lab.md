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

The tests of histories of version 1 are unchanged.

Two benchmarks measure something else. A spend of `saturate`, `repair` and `turnover` counts once its settle is saved too, and `saved_ms` still ends at the spend's certificate.
A cold check of `walk` fetches the certificates of a coin's settles, which is all that a recipient now does. It used to write a spend.

Of the model's mutants, `mixed-vouches` has no counterpart, since vouches travel under one group's id.
