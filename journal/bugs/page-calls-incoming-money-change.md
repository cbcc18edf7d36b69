# The page called incoming money "change on its way back"

**Found by** an independent tester (a model) of the clients, as a lead that a test then confirmed.

**How it showed.** That was said of all `pending` money, which includes payments that a stalled cell keeps from being final.

**Cause.** The page knew only one of the field's two meanings.

**Fix.** It names both.

**Test.** `pending_money_is_not_called_change_alone`, which gives the page such a balance.

**Cost.** None.
