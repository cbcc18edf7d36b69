"""Stamps and timer wake-ups a second, for schedules that give k jurors each write within k * 250 ms.

A node takes part in 2 exchanges a second that write, once or twice, and has some other turns.
"""

import random

GAP = 0.25
JURORS = 7
SECONDS = 20_000


def turns(others_per_s: float) -> list[tuple[float, bool]]:
    """When the node wakes anyway, and whether it writes then."""
    draw = random.Random(1)
    found = [(draw.uniform(0, SECONDS), False) for _ in range(int(others_per_s * SECONDS))]
    for _ in range(2 * SECONDS):
        start = draw.uniform(0, SECONDS)
        found.append((start, True))
        if draw.random() < 0.3:
            found.append((start + 0.12, True))
    return sorted(found)


def run(others_per_s: float, early: float, at_once: int) -> tuple[float, float]:
    """A turn sends a stamp that is due within `early`. A timer sends `at_once` of them."""
    owed: list[tuple[float, int]] = []  # For each write: when its next stamp is due, and how many are left.
    stamps = timers = 0

    def send() -> None:
        nonlocal owed, stamps
        stamps += bool(owed)
        owed = [(due + GAP, left - 1) for due, left in owed if left > 1]

    for now, writes in turns(others_per_s):
        while owed and min(owed)[0] < now:
            timers += 1
            for _ in range(at_once):
                send()
        if writes:
            owed.append((now + (GAP if owed else 0), JURORS))
        while owed and min(owed)[0] <= now + early:
            send()
    return stamps / SECONDS, timers / SECONDS


if __name__ == "__main__":
    print("other turns a second, early, at once: stamps, timers")
    for others in (4.0, 8.0):
        for early, at_once in ((0, 1), (0.125, 1), (0.2, 1), (0.249, 1), (0, 2), (0.125, 2), (0.249, 2), (0.499, 1)):
            stamps_per_s, timers_per_s = run(others, early, at_once)
            print(f"{others}, {early}, {at_once}: {stamps_per_s:.2f}, {timers_per_s:.2f}")
