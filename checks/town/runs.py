"""The runs: firms, a shop with no seed and a sleeper trade while nodes fail. They need root."""

import random
import shutil
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from town.facts import DAILY_TOKENS, LIMITED, WALLED
from town.rules import check
from town.trade import COIN_STEPS, STAKE_COINS, WAGE_ROWS, Directory, Firm, look
from user import storms
from user.fleet import AUDIT, FAULTS, NETWORK, Fleet
from user.market import Market
from user.people import Holder
from user.program import Program, StuckError, wait_for
from user.stage import Stage
from user.till import Till
from user.wires import Wires
from verdict import Verdict

FIRMS, CLERKS = 3, 3
OLD_ROUNDS = 4
LAST_SEED = 3 * FAULTS
"""Nodes up to this number are the network file's seeds and gateways, and are never lost for good."""
UNLISTED_S = 25
"""By then a cell that has reopened is off the list."""


class Town:
    def __init__(self, stage: Stage) -> None:
        self.stage = stage
        self.firms: list[Firm] = []
        self._directory = Directory()
        # The networks of earlier releases have no gateways.
        self._walled = "" if stage.program.is_released else WALLED
        self._copies: list[Holder] = []
        self.offline: list[Holder] = []
        self._shop: list[Till] = []
        self._limited: list[Till] = []

    def found(self) -> None:
        stage, directory = self.stage, self._directory
        treasury = Firm(stage.treasury, directory, stage.draw("treasury"))
        for name in ["shop", "sleeper", *(f"firm{number}" for number in range(FIRMS))]:
            directory.owners[name] = stage.create(name)
            holder = Holder(stage.program, directory.owners[name], name, "")
            if not name.startswith("firm"):
                self.offline.append(holder)
                continue
            treasury.pay_out(directory.order(*(directory.line(name, COIN_STEPS) for _ in range(STAKE_COINS))))
            holder.insist("sync")
            desk = holder if self.firms else _copy(holder, f"desk{self._walled}")
            self.firms.append(Firm(desk, directory, stage.draw(name)))

    def copy(self, suffix: str) -> None:
        """Of each firm's folder as it is now, to be served later."""
        for firm in self.firms:
            self._copies.append(_copy(firm.desk, suffix))
            self._copies[-1].back_up()
            firm.desk.back_up()

    def folders(self) -> list[str]:
        holders = [*(firm.desk for firm in self.firms), *self._copies]
        return [*(holder.folder for holder in holders), "shop-eye", f"shop-other-eye{self._walled}"]

    @contextmanager
    def trading(self) -> Iterator[None]:
        self._serve()
        stop, program = threading.Event(), self.stage.program

        def audit() -> None:
            while not stop.wait(5):
                program.run("audit", {}, AUDIT)

        def crash(till: Till) -> None:
            """These keep their folders, which alone have their invoices or their count."""
            draw = self.stage.draw(till.holder.folder)
            while not stop.wait(draw.uniform(3, 15)):
                till.events()
                till.kill()
                till.start()

        jobs: list[Callable[[], None]] = [audit, partial(self.firms[0].refunder, self._limited[0], stop)]
        jobs += [partial(crash, till) for till in [*self._shop, *self._limited]]
        for firm in self.firms:
            jobs += [partial(job, stop) for job in [firm.treasurer, firm.holder, *[firm.clerk] * CLERKS]]
            jobs += [
                partial(firm.customer, self._shop, stop),
                *(partial(it.suffer, stop) for it in firm.tills),
            ]
        with ThreadPoolExecutor(len(jobs)) as pool:
            tasks = [pool.submit(job) for job in jobs]
            try:
                yield
            finally:
                stop.set()
            for task in tasks:
                task.result()

    def count(self) -> None:
        """The shop's servers are counted while its seed is still offline. Each folder gets one sync."""
        program = self.stage.program
        for firm in self.firms:
            firm.finish()
            firm.desk.insist("sync")
            firm.desk.insist("upgrade", "--yes")
            # The first run after a cancel at another copy may only tell of that.
            for order in [firm.payouts[-1], firm.payouts[-1], *firm.payouts[:OLD_ROUNDS]]:
                firm.pay_out(order)
        for till in self._tills():
            wait_for(f"{till.holder.folder} to rest", partial(_is_at_rest, till))
        for till in self._shop:
            till.request("balance", "balance", last=True)
            till.await_posts(last=True)
        for holder in self.offline:
            look(holder, last=True)
        served = [till.holder for till in self._tills()]
        self.close()
        for holder in [*(firm.desk for firm in self.firms), *served]:
            look(holder, last=True)
        for owner in self._directory.owners.values():
            holder = self.stage.restored(owner, f"{owner.name}-restored")
            look(holder, last=True)
            holder.wallet("history", kind="truth", last=True)
            holder.wallet("verify", "--to-genesis", last=True)
        program.run("audit", {"last": True}, [*AUDIT, "--cache=fresh-audit-cache"])

    def close(self) -> None:
        for till in self._tills():
            till.close()

    def _serve(self) -> None:
        for firm in self.firms:
            firm.tills = [self._till(it) for it in self._copies if it.owner == firm.desk.owner]
        self._limited.append(self._till(_copy(self.firms[0].desk, LIMITED), DAILY_TOKENS))
        shop = self.offline[0]
        key = shop.wallet("view-key")["answer"]["view_key"]
        for folder in self.folders()[-2:]:
            eye = Holder(shop.program, shop.owner, folder, "")
            eye.wallet("watch", f"--network={NETWORK}", text=key)
            self._shop.append(self._till(eye))
        for till in self._tills():
            till.await_start()

    def _till(self, holder: Holder, daily_tokens: int = 0) -> Till:
        return Till(holder, str(self.stage.draw(holder.folder).random()), {}, {}, daily_tokens)

    def _tills(self) -> list[Till]:
        return [*(till for firm in self.firms for till in firm.tills), *self._limited, *self._shop]


def _copy(holder: Holder, suffix: str) -> Holder:
    program, folder = holder.program, f"{holder.owner.name}-{suffix}"
    shutil.copytree(program.folder / holder.folder, program.folder / folder)
    return Holder(program, holder.owner, folder, "")


def _is_at_rest(till: Till) -> bool:
    orders, balance = (till.request(path, path)["answer"] for path in ("payments", "balance"))
    return bool(orders and not orders["count"] and balance and balance["complete"] and not balance["pending"])


def _weather(storm: storms.Storm, town: Town, _: Path) -> None:
    wires = town.stage.program.wires
    assert wires
    town.copy("till")
    town.copy(f"till{WALLED}")
    with wires.forbid_udp(it for it in town.folders() if it.endswith(WALLED)):
        with town.trading():
            storm(town.stage.fleet, town.folders())
            town.stage.fleet.settle()
            time.sleep(UNLISTED_S)
        town.count()


def _everything(fleet: Fleet, wallets: list[str]) -> None:
    faults: list[Callable[[], None]] = [
        lambda: fleet.kill(FAULTS, 6),
        lambda: fleet.pause(FAULTS, 6),
        fleet.join,
        lambda: fleet.split(FAULTS, wallets, 6),
        lambda: fleet.roll_back(4),
        lambda: fleet.kill(None, 2),
        fleet.retire,
        lambda: fleet.strand(wallets, 4),
        lambda: fleet.wipe(0.5),
        fleet.join,
        lambda: fleet.split(len(fleet.shuffled()) // 2, wallets, 5),
        lambda: fleet.lose(next(number for number in fleet.shuffled() if number > LAST_SEED)),
        lambda: fleet.pause(None, 3),
        lambda: fleet.power_cycle(4),
    ]
    for fault in faults:
        time.sleep(3)
        fault()


def _stall(fleet: Fleet, _: list[str]) -> None:
    time.sleep(15)
    fleet.stall(storms.STALL_S)


def _upgrade(can_cancel: bool, town: Town, path: Path) -> None:
    """The earlier release leaves copies of several ages, uncollected notes, and commands that it died in."""
    for number in range(OLD_ROUNDS):
        is_last = number == OLD_ROUNDS - 1
        for firm in town.firms:
            firm.desk.wallet("sync")
            for turn in range(9):
                firm.orders.append(order := firm.new_order())
                if can_cancel and turn == 0:
                    firm.cancel(order)
                firm.pay(order, may_die=turn % 3 == 2)
            firm.payouts.append(firm.new_order(WAGE_ROWS))
            firm.pay_out(firm.payouts[-1], may_die=is_last)
        if number % 2:
            town.copy(f"till{number}")
    old = [(firm, order) for firm in town.firms for order in firm.orders]
    fleet, draw = town.stage.fleet, town.stage.draw("repeats")

    def repeat_all() -> None:
        with ThreadPoolExecutor(len(old)) as pool:
            list(pool.map(lambda it: it[0].pay(it[1], draw.choice(it[0].tills)), old))

    with ExitStack() as stall:
        stall.enter_context(fleet.upgraded_without(fleet.too_many(), path))
        with town.trading():
            repeat_all()
            time.sleep(storms.STALL_S)
            stall.close()
            fleet.settle()
            # A view key alone shows as `pending` what a release before 0.3.0 left uncollected.
            town.offline[0].insist("sync")
            time.sleep(UNLISTED_S)
    repeat_all()
    town.count()


@dataclass(frozen=True)
class Day:
    name: str
    nodes: int
    live: Callable[[Town, Path], None]
    must_see: tuple[str, ...]
    """Counts that may not be 0, or the run has proved little."""
    released: Path | None = None


_TRADE = ("paid_by_gateway", "paid_invoices", "served_rows", "stopped")
LONG = [
    Day("town", 16, partial(_weather, _everything), _TRADE),
    Day("town-liars", 10, partial(_weather, storms.lossy_liars), _TRADE),
    Day("town-stall", 32, partial(_weather, _stall), (*_TRADE, "paid_in_stall")),
]


def upgrade(released: Path, version: str) -> Day:
    """Only since 0.4.0 does a cancel close its id for good."""
    live = partial(_upgrade, tuple(map(int, version.split("."))) >= (0, 4))
    return Day(f"upgrade-stall-{version}", 32, live, ("old_ids_repeated", "paid_in_stall"), released)


def play(day: Day, path: Path, folder: Path, seed: int) -> Verdict:
    """A namespace belongs to a thread, so each day gets a new one."""
    with ThreadPoolExecutor(1) as thread:
        return thread.submit(_play, day, path, folder, seed).result()


def _play(day: Day, path: Path, folder: Path, seed: int) -> Verdict:
    program = Program(day.released or path, folder, Wires())
    program.is_released = bool(day.released)
    fleet = Fleet(program, random.Random(seed))
    town = Town(Stage(program, fleet, Market(program, seed, False), seed))
    try:
        fleet.found(day.nodes, *([] if day.released else ["--gateway"]))
        town.found()
        day.live(town, path)
    except StuckError as error:
        program.note("failure", {"what": str(error)})
    finally:
        town.close()
        fleet.close()
    return check(program.record, day.must_see)
