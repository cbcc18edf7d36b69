"""One session: people pay each other while nodes fail, and then everyone counts their money."""

import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from user import storms
from user.check import check
from user.drills import cancels, outages, payroll, proofs, standbys, switch, unnamed
from user.fleet import AUDIT, FAULTS, SUPPLY_TOKENS, Fleet
from user.market import Market
from user.people import Bungler, Holder
from user.program import Program, StuckError, wait_for
from user.savers import Savers
from user.stage import Drill, Stage
from user.wires import Wires
from verdict import Verdict


@dataclass(frozen=True)
class Session:
    name: str
    nodes: int
    owners: int
    rounds: int
    outage_s: float
    """How long the nodes of each round's last fault stay down. Over 45 s, they are evicted."""
    partition_s: float = 0
    """How long each partition lasts. With any, the holders are bunglers, and the run needs root."""
    shops: int = 0
    """Further owners, who each serve two copies of their wallet. All but the last trade."""
    has_early_ids: bool = False
    """The shops mint or prepare their ids, and nodes also come back with old disks, which forget them."""
    savers: int = 0
    """Pairs of further owners, who pay each other most of what they have."""
    storm: storms.Storm | None = None
    """In place of one of each fault."""
    released: Path | None = None
    """This earlier release makes the network, the wallets, and the savers' first payments and backups."""
    bridge: Path | None = None
    """The release through which a network of that one upgrades, if it cannot go node by node."""
    drills: tuple[Drill, ...] = ()
    """They run side by side, and need root. With `released`, one of them upgrades the network."""
    is_founded_by_hand: bool = False


def _drilled(name: str, nodes: int, *drills: Drill, is_founded_by_hand: bool = False) -> Session:
    return Session(name, nodes, 0, 0, 0, drills=drills, is_founded_by_hand=is_founded_by_hand)


SHORT = [
    Session("users", nodes=10, owners=3, rounds=1, outage_s=1),
    Session("partitions", nodes=10, owners=3, rounds=1, outage_s=1, partition_s=3),
    Session("shops", nodes=10, owners=1, rounds=1, outage_s=1, partition_s=3, shops=3),
    Session(
        "early-ids", nodes=10, owners=1, rounds=1, outage_s=1, partition_s=3, shops=3, has_early_ids=True
    ),
    _drilled("drills", 10, *cancels.ALL, *unnamed.ALL, *standbys.ALL, payroll.finished_elsewhere),
    _drilled("proofs", 7, partial(proofs.beside_liars, 20)),
]
LONG = [
    Session("users-many-faults", nodes=16, owners=4, rounds=5, outage_s=2),
    Session("users-evictions", nodes=12, owners=3, rounds=1, outage_s=60),
    Session("shops-many-faults", nodes=16, owners=2, rounds=3, outage_s=2, partition_s=5, shops=4),
    Session("shops-evictions", nodes=12, owners=1, rounds=1, outage_s=60, partition_s=55, shops=3),
    Session(
        "early-ids-evictions",
        12,
        owners=1,
        rounds=1,
        outage_s=60,
        partition_s=55,
        shops=3,
        has_early_ids=True,
    ),
    Session("savers", nodes=12, owners=0, rounds=2, outage_s=2, partition_s=3, savers=3),
    Session("savers-liars", 10, 0, 1, 0, partition_s=3, savers=3, storm=storms.liars),
    Session("savers-stalls", 24, 0, 1, 0, savers=4, storm=storms.stalls),
    Session("savers-stalls-liars", 24, 0, 1, 0, savers=4, storm=storms.stalls_with_liars),
    Session("shops-disks", 12, 1, 1, 0, partition_s=3, shops=3, savers=1, storm=storms.disks),
    Session("shops-turnover", 10, 1, 1, 0, partition_s=3, shops=3, savers=1, storm=storms.turnover),
    Session("shops-lossy-liars", 10, 1, 1, 0, partition_s=3, shops=3, storm=storms.lossy_liars),
    Session("shops-power-cuts", 10, 1, 1, 0, partition_s=3, shops=3, savers=1, storm=storms.power_cuts),
    _drilled("proofs-many", 7, partial(proofs.beside_liars, 120)),
    _drilled("proofs-lone-member", 7, proofs.beside_a_lone_member),
    _drilled("equal-rows", 7, payroll.killed),
    _drilled("paused-payout", 7, payroll.paused),
    _drilled("first-disks", 7, outages.power_on_with_old_disks, is_founded_by_hand=True),
    _drilled("dead-cell", 24, outages.restart_beside_a_dead_cell),
]
UPGRADE = Session("upgrade", 12, 2, 1, 0, savers=3, storm=storms.disks)


def switch_under_load(released: Path, version: str, path: Path) -> Session:
    return Session(
        f"switch-{version}", 16, 0, 0, 0, released=released, drills=(partial(switch.under_load, path),)
    )


def play(session: Session, path: Path, folder: Path, seed: int) -> Verdict:
    """A namespace belongs to a thread, so each session gets a new one."""
    with ThreadPoolExecutor(1) as thread:
        return thread.submit(_play, session, path, folder, seed).result()


def _play(session: Session, path: Path, folder: Path, seed: int) -> Verdict:
    program = Program(path, folder, Wires() if session.partition_s or session.drills else None)
    if session.released:
        program.path, program.is_released = session.released, True
    fleet = Fleet(program, random.Random(seed))
    market = Market(program, seed, session.has_early_ids)
    try:
        (fleet.found_by_hand if session.is_founded_by_hand else fleet.found)(session.nodes)
        if session.storm is storms.turnover:
            fleet.publish_names()
        program.note("genesis", {"owner": "treasury", "amount": SUPPLY_TOKENS * 10**6})
        stage = Stage(program, fleet, market, seed)
        holders = _open_wallets(stage, "owner", session.owners, Bungler if session.partition_s else Holder)
        market.open(_open_wallets(stage, "shop", session.shops))
        thrifty = _open_wallets(stage, "saver", 2 * session.savers)
        savers = [Savers(thrifty[at : at + 4], f"{seed} {at}") for at in range(0, len(thrifty), 4)]
        for pair in savers:
            pair.begin()
        if session.released:
            # The stores then hold left facts and past views too.
            fleet.join()
            fleet.retire()
            if not session.drills:
                fleet.upgrade(path, session.bridge)
        _live(stage, session, holders, savers)
        fleet.settle()
        market.finish()
        _count(program, stage.treasury, stage.holders)
        for holder in stage.holders:
            fleet.show_network_file(f"{holder.folder}/network.toml", has_names=True)
    except StuckError as error:
        program.note("failure", {"what": str(error)})
    finally:
        market.close()
        fleet.close()
    return check(program.record)


def _open_wallets(stage: Stage, prefix: str, count: int, kind: type[Holder] = Holder) -> list[Holder]:
    return [holder for number in range(count) for holder in stage.open(f"{prefix}{number}", kind)]


def _live(stage: Stage, session: Session, holders: list[Holder], savers: list[Savers]) -> None:
    program, fleet, market, stop = stage.program, stage.fleet, stage.market, threading.Event()
    everyone = [*holders, *(till.holder for till in market.tills)]
    owners = list(dict.fromkeys(holder.owner for holder in everyone))

    def audit() -> None:
        while not stop.wait(2):
            program.run("audit", {}, AUDIT)

    jobs: list[Callable[[], None]] = [audit] if session.rounds else []
    jobs += market.jobs(stop, stage.treasury, fleet.hosts())
    jobs += [partial(h.live, [owner for owner in owners if owner != h.owner], stop) for h in holders]
    jobs += [partial(pair.live, stop) for pair in savers]
    wallets = [holder.folder for holder in [*everyone, *(h for pair in savers for h in pair.holders)]]
    with ThreadPoolExecutor(len(jobs) + len(session.drills)) as pool:
        tasks = [pool.submit(job) for job in jobs]
        try:
            for drill in [pool.submit(drill, stage) for drill in session.drills]:
                drill.result()
            for _ in range(session.rounds):
                if session.storm:
                    session.storm(fleet, wallets)
                else:
                    _strike(fleet, session, wallets)
        finally:
            stop.set()
        for task in tasks:
            task.result()


def _strike(fleet: Fleet, session: Session, wallets: list[str]) -> None:
    """One of each fault. The pauses are the workload: they let payments get under way again."""
    faults: list[Callable[[], None]] = [
        lambda: fleet.kill(FAULTS, 1.5),
        lambda: fleet.pause(FAULTS, 1.5),
        lambda: fleet.wipe(0.5),
        fleet.join,
        lambda: fleet.kill(None, 2),
        fleet.retire,
        lambda: fleet.kill(round(0.4 * session.nodes), 2),
        lambda: fleet.pause(None, 1.5),
        lambda: fleet.kill(FAULTS, session.outage_s),
    ]
    if for_s := session.partition_s:
        faults.insert(1, lambda: fleet.strand(wallets, for_s))
        faults.insert(6, lambda: fleet.split(FAULTS, wallets, for_s))
        faults.append(lambda: fleet.split(session.nodes // 2, wallets, for_s))
    if session.has_early_ids:
        faults.insert(4, lambda: fleet.roll_back(4))
    for fault in faults:
        time.sleep(1)
        fault()
    time.sleep(1)


def _count(program: Program, treasury: Holder, holders: list[Holder]) -> None:
    """With nothing failing or paying, every folder and a fresh restore must show the exact money."""
    owners = dict.fromkeys(holder.owner for holder in holders)
    restored = [Holder(program, owner, f"{owner.name}-restored", "") for owner in owners]

    def sync(holder: Holder) -> None:
        def is_done() -> bool:
            entry = holder.wallet("sync")
            return entry["code"] == 0 and not entry["answer"]["unfinished"]

        wait_for(f"{holder.folder} to finish its payments", is_done)

    # The first pass posts the notes that an outage held back.
    for holder in [treasury, *holders]:
        sync(holder)
    for holder in restored:
        holder.restore()
    for holder in [treasury, *holders, *restored]:
        sync(holder)
        holder.wallet("balance", last=True)
        holder.wallet("history", last=True)
    for holder in restored:
        holder.wallet("verify", "--to-genesis", last=True)
    program.run("audit", {"last": True}, [*AUDIT, "--cache=fresh-audit-cache"])
