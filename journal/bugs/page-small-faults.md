# Five small faults of the page

**Found by** an independent tester (a model) of the page and the browser wallet.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A search for "1,500" found 1.5, and not 1500 | Every comma was a point | It finds each amount that the text can mean | `page_forms::a_search_finds_each_amount_that_its_digits_can_mean` |
| A request with no amount wiped the typed one | A request owned both fields | It owns only those that it fills | `page_forms::a_request_leaves_what_was_typed_in_the_fields_that_it_lacks` |
| A payment stayed held back after the equal one was cancelled | The hold ignored how the other had ended | It ends once all equal ones are refused | `page_repeats::a_payment_is_not_held_back_for_one_that_was_cancelled` |
| A restore with no gateway said "The last count was 0" | Any balance passed for a count | A 0 counts only once a balance was complete | `phone_wallet::a_restore_with_no_gateway_gives_no_count` |

The fifth is open: [a second request for the same amount and memo is taken for the first](equal-requests-are-one.md).

**Cost.** None.

## Five more, in 0.6.0

| How it showed | Fix | Test |
|---|---|---|
| Old "Not sent" rows buried the history | All but the newest two are folded away | `page_forms::old_unsent_payments_are_folded_away_above_the_history` |
| "cafe" missed "café", and two words had to be neighbours | Accents do not count, and each word may be in any field | Those of `crates/teller/src/search.rs` |
| A token in curly quotes was called an outage, since no header can carry it | The form refuses it | `page_forms::the_page_names_a_quoted_token_and_both_readings_of_an_amount` |
| "Write 1500 or 1,5000" | "Write 1500 or 1.5" | The same |
| A cancelled row still offered Cancel | It has no button | `page_forms::an_outage_brings_no_unlock_form_and_a_cancel_no_talk_of_ids` |
