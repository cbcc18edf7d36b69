"""A network of the release before upgrades node by node and switches its level, while wallets of both pay."""

import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from user.fleet import FAULTS, Fleet
from user.people import Holder, Owner, paying, tokens
from user.program import wait_for
from user.stage import Stage

PAYERS = 4
DOWN_S = 1.5


def under_load(path: Path, stage: Stage) -> None:
    """Half of the owners never upgrade. The rest do so in one folder, and go on paying from both."""
    program, stop = stage.program, threading.Event()
    copies = [stage.open(f"steady{number}") for number in range(PAYERS)]
    for number, (first, second) in enumerate(copies):
        for holder in [first, second] if number % 2 else [second]:
            program.kept_releases[holder.folder] = program.path
    payers = [holder for number, pair in enumerate(copies) for holder in pair[: 2 - number % 2]]

    def pay(payer: Holder) -> None:
        """Each command has one try."""
        draw = stage.draw(payer.folder)
        others: list[Owner] = [first.owner for first, _ in copies if first.owner != payer.owner]
        for number in itertools.takewhile(lambda _: not stop.wait(0.1), itertools.count()):
            name, payee = f"{payer.folder}-{number}", draw.choice(others)
            arguments = [payee.address, tokens(1000 + number), f"--memo={name}", f"--id={name}"]
            payer.wallet("send", *arguments, pays=paying([(name, payee, 1000 + number)]), must_succeed=True)
            if number % 5 == 4:
                payer.wallet("sync")

    with ThreadPoolExecutor(len(payers)) as pool:
        tasks = [pool.submit(pay, payer) for payer in payers]
        try:
            time.sleep(3)
            _roll(stage.fleet, path)
        finally:
            stop.set()
        for task in tasks:
            task.result()
    for payer in payers:
        payer.insist("sync")


def _roll(fleet: Fleet, path: Path) -> None:
    """No more nodes are out at once than a group can spare."""
    (before,) = set(fleet.levels())
    for turn, number in enumerate(fleet.shuffled()):
        with fleet.upgrading(number, path):
            (fleet.pause if turn % 2 else fleet.kill)(FAULTS - 1, DOWN_S, sparing=number)
        fleet.settle_in_a_roll()

    def has_begun() -> bool:
        fleet.kill(FAULTS, 0)
        fleet.settle()
        end_s = time.monotonic() + 10
        while time.monotonic() < end_s and max(fleet.levels()) == before:
            time.sleep(0.05)
        return max(fleet.levels()) > before

    wait_for("the first node to switch", has_begun)
    fleet.kill(FAULTS, DOWN_S)
    wait_for("every node to switch", lambda: set(fleet.levels()) == {before + 1})
    fleet.wipe(DOWN_S)
    fleet.pause(FAULTS, DOWN_S)
    time.sleep(5)
