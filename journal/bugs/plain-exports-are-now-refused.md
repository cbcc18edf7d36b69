# plain-exports-are-now-refused

**Found by** an independent tester (a model), in [the second fix for commas in names](comma-in-a-name-pays-another-column.md).

**How it showed.** Good files that 0.7.0 pays were refused, such as `address,id,payee,amount,hours` and `address,name,currency,amount,invoice`.

**Cause.** Any text under an unknown heading was in doubt, also the row's only one. And few headings were known.

**Fix.** A cut name leaves two texts, so only a row with two before its amount is in doubt, as the manual already said.
`Ada,THL,12.5,4711` has two, and is cell for cell `King,Ada,99.5,12`. Only the heading tells them apart, so `currency`, `email address`, `payee` and `recipient` are now known to hold words.
`month` no longer is: it often holds a number, which a cut name would have had paid.

**Tests.** `one_text_before_the_amount_is_in_no_doubt` and `a_second_text_is_in_place_only_under_a_heading_that_takes_no_numbers` in `crates/sheets/src/sheet.rs`. Both failed before.

**Cost.** A name like `1,Acme` passes unseen again, as in 0.7.0. A good file whose second text has another heading is still refused. The refusal names both amounts, and says to quote the amount or move its column.

**Options that lost.** To undo the second fix, or to doubt only headings known to hold numbers, would refuse fewer good files. Both would pay a wrong column for a name as common as `King,Ada`, and a payment cannot be taken back.
