"""The runs: a story on a devnet of its own, and then a count of everybody's money. They need root."""

import random
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from copies import races, stalls
from copies.firm import Town
from copies.rules import check
from user.fleet import Fleet
from user.market import Market
from user.people import Owner
from user.program import Entry, Program, StuckError
from user.stage import Stage
from user.wires import Wires
from verdict import Verdict, Violation

MOST_DEVNETS = 20


@dataclass(frozen=True)
class Story:
    name: str
    nodes: int
    tell: Callable[[Stage, Callable[[Callable[[str], Owner]], Town]], None]
    judge: Callable[[list[Entry]], Verdict] = check


LONG = [
    Story("copies-race", 12, partial(races.race, 120)),
    Story("copies-one-home", 32, stalls.one_home),
    Story("copies-two-homes", 32, stalls.two_homes),
]


def play(story: Story, path: Path, folder: Path, seed: int) -> Verdict:
    """A namespace belongs to a thread, so each story gets a new one."""
    for number in range(MOST_DEVNETS):
        place = folder / str(number)
        place.mkdir()
        with ThreadPoolExecutor(1) as thread, suppress(stalls.NoAimError):
            return thread.submit(_play, story, path, place, seed).result()
    return Verdict([Violation("coverage", f"none of {MOST_DEVNETS} devnets had a stall to aim at")], {})


def _play(story: Story, path: Path, folder: Path, seed: int) -> Verdict:
    program = Program(path, folder, Wires())
    fleet = Fleet(program, random.Random(seed))
    stage, towns = Stage(program, fleet, Market(program, seed, False), seed), list[Town]()

    def open_town(create: Callable[[str], Owner]) -> Town:
        towns.append(Town(stage, create))
        return towns[-1]

    try:
        fleet.found(story.nodes)
        story.tell(stage, open_town)
        fleet.settle()
        towns[0].count()
    except StuckError as error:
        program.note("failure", {"what": str(error)})
    finally:
        for town in towns:
            town.close()
        fleet.close()
    return story.judge(program.record)
