"""Cells stall where they hurt most: at the homes of wallets' logs."""

import itertools
import shutil
import threading
import time
import tomllib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, nullcontext
from functools import partial

from copies.firm import Copy, Sheet, Town
from copies.places import HOMES, is_in, places_of, share_of
from user.fleet import FAULTS, NETWORK
from user.people import Owner
from user.program import wait_for
from user.stage import Stage
from user.till import Till

LISTED_S = 75
"""By then the cells are listed, and an idle server has the list."""
LEAST_SHARE, MOST_SHARE = 0.05, 0.15
"""Of the address space, for each stall. A smaller one is too hard to aim at."""
ROWS = 5


class NoAimError(Exception):
    """The devnet's random positions allow no stall of the wanted size."""


class Stall:
    """The nodes to kill, and wallets whose places they take along."""

    def __init__(self, stage: Stage, count: int) -> None:
        self._stage = stage
        cells, self.victims = stage.fleet.cells(), list[int]()

        def stalled_by(victims: list[int]) -> list[str]:
            return [name for name, members in cells.items() if len(members & {*victims}) > FAULTS]

        for half in "01"[:count]:
            groups = [sorted(members) for name, members in cells.items() if name[0] == half]
            choices = sorted({it for group in groups for it in itertools.combinations(group, FAULTS + 1)})
            stage.draw("stall").shuffle(choices)
            fit = [
                choice
                for choice in choices
                if LEAST_SHARE <= share_of(stalled := stalled_by([*choice])) <= MOST_SHARE
                if all(name[0] == half for name in stalled)
            ]
            if not fit:
                raise NoAimError
            self.victims += fit[0]
        self.cells = stalled_by(self.victims)
        self._network = bytes.fromhex(tomllib.loads((stage.program.folder / NETWORK).read_text())["id"])

    def create(self, name: str, homes: tuple[int, ...] = ()) -> Owner:
        """Makes wallets until one has just these homes in the stalled cells, and neither inbox."""
        program = self._stage.program
        while True:
            owner = self._stage.create(name)
            key = program.run("view-key", {}, ["wallet", f"--dir={name}", "view-key"])["answer"]["view_key"]
            places = places_of(key, self._network)
            hit = [is_in(place, self.cells) for place in [*places.homes, places.inbox, places.spare]]
            if tuple(number for number, is_hit in enumerate(hit) if is_hit) == homes:
                return owner
            shutil.rmtree(program.folder / name)


def one_home(stage: Stage, open_town: Callable[[Callable[[str], Owner]], Town]) -> None:
    """For each home, and for none, one firm works from the stall's onset, and one once it is listed."""
    stall = Stall(stage, 1)
    town = open_town(stall.create)
    aims = {"none": (), **{f"home{number}": (number,) for number in range(HOMES)}}
    early, late = (
        [town.found(stall.create(f"{when}-{name}", homes)) for name, homes in aims.items()]
        for when in ("early", "late")
    )
    rounds = {
        when: [_Round(town, it, when) for it in [*early, *late]] for when in ("calm", "listed", "restored")
    }
    onset = [_Round(town, copies, "onset") for copies in early]
    with ThreadPoolExecutor(len(town.firms)) as pool:
        list(pool.map(_Round.work, rounds["calm"]))
        with stage.fleet.down(stall.victims):
            listed_s = time.monotonic() + LISTED_S
            list(pool.map(partial(_Round.work, may_stick=True), onset))
            time.sleep(max(0, listed_s - time.monotonic()))
            list(pool.map(_Round.work, rounds["listed"]))
            list(pool.map(_Round.collect, [*onset, *rounds["listed"]]))
            list(pool.map(partial(_restore, may_stick=True), early))
            list(pool.map(_restore, late))
            list(pool.map(_Round.work, rounds["restored"]))
            list(pool.map(_Round.collect, [*rounds["restored"], *rounds["listed"]]))


def two_homes(stage: Stage, open_town: Callable[[Callable[[str], Owner]], Town]) -> None:
    """No copy can learn or decide anything, and one that goes back to its backup pays nothing again."""
    stall = Stall(stage, 2)
    town = open_town(stall.create)
    pairs = itertools.combinations(range(HOMES), 2)
    firms = [town.found(stall.create(f"homes{a}{b}", (a, b))) for a, b in pairs]
    calm = [_Round(town, copies, "calm") for copies in firms]
    blind = {when: [_Round(town, copies, when) for copies in firms] for when in ("onset", "listed")}
    with ThreadPoolExecutor(len(firms)) as pool:
        list(pool.map(_Round.work, calm))
        with stage.fleet.down(stall.victims):
            listed_s = time.monotonic() + LISTED_S
            list(pool.map(_Round.grope, blind["onset"], calm))
            time.sleep(max(0, listed_s - time.monotonic()))
            list(pool.map(_Round.grope, blind["listed"], calm))
            for copies in firms:
                copies[-1].restore(is_blind=True)


class _Round:
    """Each copy of a firm does one of everything."""

    def __init__(self, town: Town, copies: list[Copy], when: str) -> None:
        self._town, self._copies = town, copies[:]
        self._name = f"{copies[0].holder.owner.name}-{when}"
        self._sheet: Sheet = town.sheet(f"{self._name}-wages", ROWS)

    def work(self, may_stick: bool = False) -> None:
        """Before a cell is listed a payment may meet it with a coin or a note. Nothing else has an excuse."""
        copies, sheet, folder = self._copies, self._sheet, threading.Lock()

        def turn_at(copy: Copy) -> AbstractContextManager[object]:
            """A command that sticks holds its folder, so the next must not start its clock meanwhile."""
            return folder if may_stick and not copy.till else nullcontext()

        def trade(number: int) -> None:
            name, copy, other = f"{self._name}-{number}", copies[number], copies[number - 1]
            with turn_at(copy):
                copy.cancel(f"{name}-regret", must_work=True)
            with turn_at(other):
                other.pay(f"{name}-regret", 5, must_answer=True)
            with turn_at(copy):
                if copy.till:
                    copy.bill(name, 30, must_work=True)
                else:
                    copy.pay_out(sheet, sheet.name, must_work=not may_stick)
                is_paid = copy.pay(name, 7, must_work=not may_stick)["code"] == 0
            if is_paid:
                with turn_at(other):
                    other.pay(name, 7, must_work=not may_stick)
                    other.cancel(name, must_answer=True)

        with ThreadPoolExecutor(len(copies)) as pool:
            list(pool.map(trade, range(len(copies))))

    def collect(self) -> None:
        """Each server must tell of both invoices, while the stall lasts."""
        tills = [copy.till for copy in self._copies if copy.till]
        references = {f"{self._name}-{number}" for number in range(len(tills))}
        for reference, (part, amount) in itertools.product(sorted(references), enumerate([10, 20])):
            self._town.pay_invoice(self._copies[0].holder.owner, reference, part, amount)
        for till in tills:
            what = f"{till.holder.folder} to complete {sorted(references)}"
            wait_for(what, partial(_has_completed, till, references))

    def grope(self, calm: "_Round") -> None:
        *served, clerk = self._copies
        name, asks = self._name, list[Callable[[], object]]()
        for number, copy in enumerate(served):
            asks += [
                partial(copy.pay, f"{name}-{number}", 7, is_blind=True),
                partial(copy.pay, f"{name}-shared", 7, is_blind=True),
                partial(copy.cancel, f"{name}-{1 - number}", is_blind=True),
                partial(copy.bill, f"{name}-{number}", 30, is_blind=True),
                partial(copy.find, f"{name}-unheard", is_blind=True),
                partial(copy.look, is_blind=True),
            ]

        def repeat() -> None:
            clerk.holder.go_back()
            clerk.look(is_blind=True)
            clerk.pay(f"{calm._name}-0", 7, is_blind=True)
            clerk.pay_out(calm._sheet, calm._sheet.name, is_blind=True)

        with ThreadPoolExecutor(len(asks) + 1) as pool:
            list(pool.map(lambda ask: ask(), [*asks, repeat]))


def _has_completed(till: Till, references: set[str]) -> bool:
    events = (event for event in till.events() or [] if event.get("completes_invoice"))
    return references <= {event["invoice"]["reference"] for event in events}


def _restore(copies: list[Copy], may_stick: bool = False) -> None:
    """All three at once, so that nothing is left but the log."""
    for copy in copies:
        copy.kill()
    for copy in copies:
        copy.restore(must_work=True, may_stick=may_stick)
    for copy in copies[:-1]:
        copy.serve()
