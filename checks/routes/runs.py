"""The run: clerks tell their stories side by side, while copies, links and nodes fail. It needs root."""

import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from copies.firm import Town
from copies.runs import Story
from routes.office import Office, till_of
from routes.rules import check
from routes.stories import Bill, Proposal
from user.fleet import FAULTS
from user.people import Owner
from user.stage import Stage

SECONDS = 90
CLERKS = 20
LOSS_PERCENT = 2


def _tell(stage: Stage, open_town: Callable[[Callable[[str], Owner]], Town]) -> None:
    office = Office(open_town(stage.create), stage.create("firm"))
    fleet, stop, folders = stage.fleet, threading.Event(), [holder.folder for holder in office.holders()]

    def work(draw: random.Random) -> None:
        while not stop.is_set():
            (Proposal(office, draw) if draw.random() < 1 / 3 else Bill(office, draw)).tell()

    def move(draw: random.Random) -> None:
        while not stop.wait(draw.uniform(2, 10)):
            office.move(draw)

    jobs: list[Callable[[], None]] = [
        partial(move, stage.draw("moves")),
        *(partial(till_of(server).suffer, stop) for server in office.servers),
        *(partial(work, stage.draw(f"clerk {number}")) for number in range(CLERKS)),
    ]
    faults: list[Callable[[float], None]] = [
        *[partial(fleet.strand, folders)] * 3,
        partial(fleet.split, FAULTS + 1, folders),
        partial(fleet.kill, FAULTS),
        partial(fleet.pause, FAULTS + 1),
    ]
    draw, end_s = stage.draw("faults"), time.monotonic() + SECONDS
    with ThreadPoolExecutor(len(jobs)) as pool:
        tasks = [pool.submit(job) for job in jobs]
        try:
            with fleet.lossy(LOSS_PERCENT):
                while time.monotonic() < end_s:
                    time.sleep(draw.uniform(0, 4))
                    draw.choice(faults)(draw.choice([0.3, 1, 2, 5]))
        finally:
            stop.set()
        for task in tasks:
            task.result()


LONG = [Story("routes", 9, _tell, check)]
