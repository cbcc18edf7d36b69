"""What makes a payment final: settles, and the spends that rest on them."""

import math

from history.events import History
from verdict import Violation, Violations

DENIALS = ("unsaved", "unpaid", "burnt")


def _shown_saved(history: History) -> dict[tuple[str, str], int]:
    """When each settle was first seen saved, by a client or through an accepted child."""
    shown = dict(history.settled_us)
    for key, tx, at_us in history.accepted() if history.has_settles else []:
        if (write := history.first_write.get((key, tx))) and (source := write["coin"].get("source")):
            for parent in write["coin"]["parents"]:
                shown[parent, source] = min(at_us, shown.get((parent, source), at_us))
    return shown


def grounds(history: History) -> Violations:
    """A saved settle and its parent were sent, the settle before any burnt reading. It is never denied."""
    refused_us: dict[str, int] = {}
    for settle in sorted(history.settles, key=lambda settle: settle["end_us"]):
        if settle["result"] == "burnt":
            refused_us.setdefault(settle["key"], settle["end_us"])
    for address in history.unsent:
        yield Violation("parents", f"nobody sent the settle at {address}")
    for (key, tx), at_us in _shown_saved(history).items():
        sent_us, parent = history.sent_us.get((key, tx), math.inf), history.first_write.get((key, tx))
        if parent is None or max(sent_us, parent["start_us"]) > at_us:
            yield Violation("parents", f"the settle of {key} was saved before it and its parent were sent")
        elif min(history.read_burnt_us(key) or math.inf, refused_us.get(key, math.inf)) < sent_us:
            yield Violation("parents", f"the settle of {key} was first sent after that read burnt")
        if any(
            each["result"] in DENIALS and each["start_us"] > at_us for each in history.settles_of[key, tx]
        ):
            yield Violation("durability", f"the settle of {key}, saved at {at_us}, was denied afterwards")


def refusals(history: History) -> Violations:
    """A settle is unpaid only while its parent is unsaved, and burnt only if its key has signed twice."""
    for settle in history.settles:
        key, result = settle["key"], settle["result"]
        if result == "unpaid" and history.accepted_us[key].get(settle["tx"], math.inf) < settle["start_us"]:
            yield Violation("durability", f"{key} was saved, and its settle was then called unpaid")
        offers = (write for write in history.writes_of[key] if write["start_us"] <= settle["end_us"])
        if result == "burnt" and len({write["tx"] for write in offers}) < 2:
            yield Violation("burn", f"the settle of {key} was called burnt, and it had not signed twice")
