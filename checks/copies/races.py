"""The copies of one wallet race for the same ids, rows and invoices, while they and the nodes fail."""

import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from copies.firm import Copy, Sheet, Town
from user.fleet import FAULTS
from user.people import Owner
from user.stage import Stage

IDS_PER_S = 12
INVOICES_PER_S = 1
SHEET_S = 3
CLIENTS = 4
"""Of each server."""
LOSS_PERCENT = 3
PART = 1000


def race(seconds: int, stage: Stage, open_town: Callable[[Callable[[str], Owner]], Town]) -> None:
    """A third of the time has sound nodes, a third has liars and loss, and a third has outages as well."""
    town, fleet = open_town(stage.create), stage.fleet
    copies = town.found(stage.create("firm"), coins=1)
    watcher = town.watch(copies)
    # Every fifth has three batches.
    sheets = [town.sheet(f"sheet{n}", 1100 if n % 5 == 4 else 6) for n in range(seconds // SHEET_S)]
    work = _Race(town, sheets)
    jobs: list[Callable[[], None]] = [
        partial(work.collect, copies[0].holder.owner),
        partial(work.watch, watcher),
    ]
    for copy in copies:
        draws = (stage.draw(f"{copy.holder.folder} {number}") for number in range(CLIENTS + 1))
        jobs += [partial(work.live, copy, next(draws)), *(partial(work.ask, copy, it) for it in draws)]
    with ThreadPoolExecutor(len(jobs)) as pool:
        tasks = [pool.submit(job) for job in jobs]
        try:
            time.sleep(seconds / 3)
            fleet.corrupt()
            with fleet.lossy(LOSS_PERCENT):
                time.sleep(seconds / 3)
                folders, end_s = [copy.holder.folder for copy in copies], time.monotonic() + seconds / 3
                faults: list[Callable[[], None]] = [
                    lambda: fleet.kill(FAULTS, 1.5),
                    lambda: fleet.strand(folders, 3),
                    lambda: fleet.kill(None, 1),
                    lambda: fleet.split(FAULTS, folders, 3),
                    lambda: fleet.pause(None, 1.5),
                ]
                while time.monotonic() < end_s:
                    faults.append(fault := faults.pop(0))
                    fault()
                    time.sleep(3)
        finally:
            work.stop.set()
        for task in tasks:
            task.result()


class _Race:
    """The clock says which id is due, so that all copies want the same ones."""

    def __init__(self, town: Town, sheets: list[Sheet]) -> None:
        self.stop = threading.Event()
        self._town, self._sheets = town, sheets
        self._corrected = [sheet.corrected() for sheet in sheets]
        self._start_s = time.monotonic()
        self._regretted: set[str] = set()

    def live(self, copy: Copy, draw: random.Random) -> None:
        """A copy is served or takes commands for a while, and then is killed and may lose its folder."""
        while not self.stop.is_set():
            end_s = time.monotonic() + draw.uniform(3, 12)
            if copy.till:
                self.stop.wait(end_s - time.monotonic())
                if draw.random() < 0.2:
                    with copy.till.paused():
                        paused_s = time.monotonic()
                        time.sleep(2)
                    about = {"fault": "pause", "folder": copy.holder.folder}
                    copy.holder.program.note("fault", about, paused_s)
                copy.kill()
            else:
                while time.monotonic() < end_s and not self.stop.is_set():
                    self._command(copy, draw)
            moves: list[Callable[[], object]] = [int, copy.holder.back_up, copy.holder.go_back, copy.restore]
            draw.choice(moves)()
            if draw.random() < 0.6:
                copy.serve()

    def ask(self, copy: Copy, draw: random.Random) -> None:
        while not self.stop.wait(draw.uniform(0, 0.15)):
            if not (till := copy.till):
                continue
            # It keeps its server, so that it never runs a command on a folder that is being replaced.
            client = Copy(copy.holder, self._town.payee.owner)
            client.till = till
            match draw.choices(["order", "find", "bill", "regret", "look"], [24, 3, 4, 1, 2]):
                case ["look"]:
                    client.look()
                case ["order"]:
                    self._order(client, draw)
                case ["find"]:
                    client.find(f"id{self._due(IDS_PER_S, draw)}")
                case ["bill"]:
                    client.bill(f"order{self._due(INVOICES_PER_S, draw)}", draw.choice([2, 3]) * PART)
                case ["regret"]:
                    self._regret(client, draw)

    def watch(self, watcher: Copy) -> None:
        while not self.stop.wait(0.5):
            watcher.look()

    def collect(self, firm: Owner) -> None:
        """Some invoices are paid before they are made, some in part, and some too much."""
        number = 0
        while not self.stop.wait(max(0, self._start_s + number / INVOICES_PER_S - time.monotonic())):
            for part in range(1 + number % 4):
                self._town.pay_invoice(firm, f"order{number}", part, PART)
            number += 1

    def _command(self, copy: Copy, draw: random.Random) -> None:
        about = {"kill_after_s": draw.uniform(0.02, 1.2)} if draw.random() < 0.4 else {}
        match draw.choices(["order", "payout", "regret", "sync", "look"], [6, 6, 1, 1, 2]):
            case ["look"]:
                copy.look()
            case ["order"]:
                self._order(copy, draw, **about)
            case ["payout"]:
                number, sheet = self._sheet(draw)
                if number % 3 == 1:
                    self._bungle(copy, draw.choice([sheet, self._corrected[number]]), draw, **about)
                elif sheet.name not in self._regretted:
                    copy.pay_out(sheet, sheet.name, **about)
            case ["regret"]:
                self._regret(copy, draw)
            case ["sync"]:
                copy.run("sync", **about)

    def _order(self, copy: Copy, draw: random.Random, **about: object) -> None:
        number = self._due(IDS_PER_S, draw)
        if draw.random() < 0.3:
            copy.cancel(f"id{number}", **about)
        else:
            copy.pay(f"id{number}", 100 + (number % 4 == 0 and draw.random() < 0.5), **about)

    def _bungle(self, copy: Copy, edition: Sheet, draw: random.Random, **about: object) -> None:
        """Any copy pays either edition, under either of two ids, and amends the payout to either."""
        if draw.random() < 0.3:
            copy.amend(edition, **about)
        copy.pay_out(edition, draw.choices([edition.name, f"{edition.name}-anew"], [3, 1])[0], **about)

    def _regret(self, copy: Copy, draw: random.Random) -> None:
        """No run begins once a payout's cancel has, since that would rightly pay it."""
        number, sheet = self._sheet(draw)
        if number % 3 == 2 and any(e["about"].get("id") == sheet.name for e in copy.holder.program.record):
            self._regretted.add(sheet.name)
            copy.cancel(sheet.name, is_payout=True)

    def _sheet(self, draw: random.Random) -> tuple[int, Sheet]:
        number = min(self._due(1 / SHEET_S, draw), len(self._sheets) - 1)
        return number, self._sheets[number]

    def _due(self, per_s: float, draw: random.Random) -> int:
        """Mostly the newest, and sometimes one of long ago."""
        newest = int((time.monotonic() - self._start_s) * per_s)
        return draw.randint(0, newest) if draw.random() < 0.15 else newest
