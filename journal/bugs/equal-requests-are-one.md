# A second request for the same amount and memo is taken for the first

**Found by** an independent tester (a model) of the page and the browser wallet.

**Open.**

**How it shows.** The page holds the second request back as paid before. "Pay it a second time" pays it.

**Cause.** The two requests are the same text, and a request's id is a hash of its address, amount and memo.

**Options, none built.** A random field could tell them apart. But 0.5.0 refuses an unknown field, or ignores it if it begins with `x-`. A copy on 0.5.0 would then derive another id
than an upgraded one, and the two could pay one request twice. A random ending on the memo would change what the recipient wrote.

**Meanwhile** the page says only what it knows: "This request, or one just like it, was paid before".

**Test.** `page_repeats::a_second_request_for_the_same_amount_and_memo_is_paid_at_once`, expected to fail.
