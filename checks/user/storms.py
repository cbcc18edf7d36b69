"""Schedules of faults that each press on one promise. The pauses let payments get under way again."""

import time
from collections.abc import Callable

from user.fleet import FAULTS, Fleet

Storm = Callable[[Fleet, list[str]], None]
"""It takes the fleet and the wallets' folders."""

STALL_S = 75
"""Long enough for the cells to be listed, and for their members' eviction to be due."""


def liars(fleet: Fleet, wallets: list[str]) -> None:
    """Two nodes lie to the end, so no disk is lost."""
    fleet.corrupt()
    for _ in range(3):
        time.sleep(8)
        fleet.kill(FAULTS, 1.5)
        time.sleep(4)
        fleet.split(FAULTS, wallets, 3)
        time.sleep(4)
        fleet.kill(None, 1)
    time.sleep(8)


def lossy_liars(fleet: Fleet, wallets: list[str]) -> None:
    with fleet.lossy(2):
        liars(fleet, wallets)


def power_cuts(fleet: Fleet, _: list[str]) -> None:
    for _round in range(3):
        time.sleep(3)
        fleet.power_cycle(8)
    time.sleep(3)


def stalls(fleet: Fleet, _: list[str]) -> None:
    for _round in range(2):
        time.sleep(10)
        fleet.stall(STALL_S)
    time.sleep(10)


def stalls_with_liars(fleet: Fleet, wallets: list[str]) -> None:
    fleet.corrupt()
    stalls(fleet, wallets)


def disks(fleet: Fleet, _: list[str]) -> None:
    """Every disk is wiped, each as soon as the last is full. Then nodes are lost, and disks go back."""
    time.sleep(5)
    for number in fleet.shuffled():
        fleet.wipe(0.2, [number])
    fleet.return_kept_disks()
    for _round in range(3):
        fleet.join()
        fleet.lose(fleet.shuffled()[0])
        fleet.wipe(0.2)
        fleet.roll_back(4)
    time.sleep(1)


def turnover(fleet: Fleet, _: list[str]) -> None:
    """Every founder retires or is lost, and hands on its name. The first returns when it knows nobody."""
    faults: list[Callable[[], None]] = [
        lambda: fleet.kill(FAULTS, 1.5),
        lambda: fleet.wipe(0.2),
        lambda: fleet.pause(FAULTS, 1.5),
        lambda: fleet.kill(None, 1),
    ]
    founders = fleet.shuffled()
    for turn, founder in enumerate(founders):
        fleet.join()
        (fleet.lose if turn % 4 == 0 else fleet.retire)(founder)
        fleet.hand_on_name(founder)
        faults[turn % len(faults)]()
        fleet.write_network_file()
    fleet.wake(founders[0])
    # Some of these stop an audit halfway, which must then find its way again without a seed's address.
    for _pause in range(6):
        time.sleep(3)
        fleet.pause(None, 4)
    time.sleep(10)
    fleet.show_network_files()
