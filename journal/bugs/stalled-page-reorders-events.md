# A stalled cell can still make copies complete an invoice with different events

This is open. It is what is left of [invoice-completed-twice-or-never](invoice-completed-twice-or-never.md).

**Found by.** The developer (a model) who fixed that, by reading.

**How it shows.** A copy that cannot read a page goes on to later ones, and takes that page in when its cell reopens. Its chronicle then has another order than that of the copy which wrote the page.
If the page has a part payment, the two give `completes_invoice` to different events. If it has an invoice's terms, payments meanwhile have `"invoice":null`, and a `matched` event follows later.
The copy says `has_stalled_records` throughout.

**Why it is not fixed.** Nothing tells a copy what the page holds. It could keep the order only by making no invoice, and no event for one, until the cell reopens, which may be never.

**Test.** `copies_agree_on_the_order_although_a_hole_hid_a_page_from_one`, which is expected to fail.
