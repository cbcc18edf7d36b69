# Paying all of a full gateway's wallets at once takes minutes

**Found by** `thistle-lab gateway`, which ends by paying all 5,000 wallets within a few seconds, and gives them two minutes.

**How it showed.** At the default of 32 Mbit/s, 93 had their money by then. With replies going first, and late requests dropped, about 4,100 had.

**Cause.** The gateway dropped what it could not carry, and nothing told the wallets to wait. They repeated their requests, and searched for groups that had not moved.
Seven copies of each push and each wallet's early bid took most of what was left.

**Fix.** [Marks](../marks-at-a-gateway.md). All 5,000 are now paid in 18 s and 53 MB. The benchmark's wallets send marks as the product's do, but still keep their connection.

**Tests.** `a_full_gateway_at_its_default_rate_gets_a_payment_to_each_wallet_in_two_minutes`, which is run only on request, `requests_in_a_gateways_line_are_not_repeated_and_keep_their_place`,
`an_overloaded_gateway_keeps_what_patient_wallets_send_and_get_and_still_serves_the_others` and `a_full_gateway_passes_on_few_copies_of_a_push_and_one_with_room_all`.

**What stays.** Wallets of 0.7.0 send no marks, and fare as before.
