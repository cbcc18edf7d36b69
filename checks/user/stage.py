"""What a drill has to work with: the fleet, new owners, their servers, and their links."""

import random
import shutil
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

from user.fleet import NETWORK, TREASURY, Fleet
from user.market import Market
from user.people import STAKE, Holder, Owner
from user.program import Program
from user.wires import between


class Stage:
    def __init__(self, program: Program, fleet: Fleet, market: Market, seed: int) -> None:
        self.program = program
        self.fleet = fleet
        self.market = market
        self.treasury = Holder(program, Owner("treasury", "", ""), TREASURY, str(seed))
        self.holders: list[Holder] = []
        """All whose money is counted in the end."""
        self._seed = seed

    def create(self, name: str) -> Owner:
        made = self.program.run("create", {}, ["wallet", f"--dir={name}", "create", f"--network={NETWORK}"])
        return Owner(name, made["answer"]["address"], made["answer"]["seed_words"])

    def open(self, name: str, kind: type[Holder] = Holder) -> list[Holder]:
        """A new owner with a stake, in two folders."""
        owner = self.create(name)
        self.treasury.send(f"stake-{name}", owner, STAKE)
        first = kind(self.program, owner, name, f"{self._seed} {name}")
        first.insist("sync")
        shutil.copytree(self.program.folder / name, self.program.folder / f"{name}-copy")
        copies = [first, kind(self.program, owner, f"{name}-copy", f"{self._seed} {name} copy")]
        self.holders += copies
        return copies

    def open_empty(self, name: str) -> Holder:
        self.holders.append(holder := Holder(self.program, self.create(name), name, f"{self._seed} {name}"))
        return holder

    def restored(self, owner: Owner, folder: str, *options: str) -> Holder:
        holder = Holder(self.program, owner, folder, f"{self._seed} {folder}")
        holder.restore(*options)
        self.holders.append(holder)
        return holder

    def draw(self, name: str) -> random.Random:
        return random.Random(f"{self._seed} {name}")

    @contextmanager
    def cut_off(self, holder: Holder) -> Iterator[None]:
        assert self.program.wires
        with self.program.wires.cut(between(self.fleet.hosts(), [holder.folder])):
            start_s = time.monotonic()
            yield
            self.program.note("fault", {"fault": "cut-off", "no_quorum": False}, start_s)


Drill = Callable[[Stage], None]
"""A short story with owners of its own. It only acts: the rules judge its record."""
