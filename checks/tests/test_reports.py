"""A payment is final from the moment that its payer reports it, with its recipient offline."""

from collections.abc import Callable

import pytest

from tests.test_user import Story
from user.program import KILLED

ORDER = "invoice:17+10"
ASK = {"owner": "treasury", "pays": [{"memo": "invoice:17", "to": "bob", "amount": 10}]}
UNPAID = {"amount": 10, "received": 0, "status": "open"}
Step = Callable[[Story], object]

REPORTS: list[Step] = [
    lambda s: s.add("send", ASK, {"key": "k2"}),
    lambda s: s.add("send", ASK, None, 1).update({"error": "it has already been paid"}),
    lambda s: s.add("payout", ASK, {"results": [{"status": "paid"}]}, 1),
    lambda s: s.add("find", {"order": ORDER}, {"keys": ["k2"]}),
]
DENIALS: list[tuple[str, Step]] = [
    ("denial", lambda s: s.add("proof", {"order": ORDER}, {"amount": 10, "final": False})),
    ("denial", lambda s: s.add("collection", {"orders": [ORDER]}, {"results": [{"status": "uncollected"}]})),
    ("balance_below", lambda s: s.add("balance", {"owner": "bob"}, s.balance | {"spendable": 0})),
    ("invoice", lambda s: s.add("invoice", {"reference": "17"}, UNPAID)),
]


@pytest.mark.parametrize("is_released", [False, True])
@pytest.mark.parametrize("report", REPORTS)
@pytest.mark.parametrize(("rule", "deny"), DENIALS)
def test_a_reported_payment_may_be_denied_only_if_an_earlier_release_began_it(
    rule: str, deny: Step, report: Step, is_released: bool
) -> None:
    story = Story()
    story.add("send", ASK | {"released": is_released}, None, KILLED)
    report(story)
    deny(story)
    assert (rule in story.rules()) != is_released


@pytest.mark.parametrize(("rule", "deny"), DENIALS)
def test_a_payment_may_be_denied_until_it_is_reported(rule: str, deny: Step) -> None:
    story = Story()
    story.add("payout", ASK, {"results": [{"status": "unknown"}]}, 1)
    deny(story)
    REPORTS[0](story)
    assert rule not in story.rules()
