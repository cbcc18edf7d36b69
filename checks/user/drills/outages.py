"""Outages beyond the premise, which may stop payments but must not falsify or swallow one."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from user.fleet import FAULTS
from user.people import STAKE, Holder, paying, tokens
from user.stage import Stage

TIMEOUT = "--timeout=10"
LISTING_S = 70
PAYING_S = 25
PAYERS = 12


def power_on_with_old_disks(stage: Stage) -> None:
    """Only nodes that never saw a payment come back: three on their first disks, then two that were down."""
    fleet, (payer, backup) = stage.fleet, stage.open("unplugged")
    payee, second = stage.open_empty("first-payee"), stage.open_empty("second-payee")
    nodes = fleet.shuffled()
    absent, old, late = nodes[:FAULTS], nodes[FAULTS:-FAULTS], nodes[-FAULTS:]
    payer.back_up()
    with fleet.down(absent):
        payer.send("before-the-cut", payee.owner, STAKE)
        payee.insist("sync")
        payee.wallet("history")
        with fleet.down([*old, *late]), fleet.on_first_disks(old):
            time.sleep(3)
            with fleet.up(absent):
                time.sleep(12)
                stage.restored(payee.owner, "first-payee-again", TIMEOUT)
                arguments = [second.owner.address, tokens(STAKE), "--id=again", "--memo=again", TIMEOUT]
                backup.wallet("send", *arguments, pays=paying([("again", second.owner, STAKE)]))
                second.wallet("sync", TIMEOUT)
                second.wallet("history")


def restart_beside_a_dead_cell(stage: Stage) -> None:
    """The cell has long been listed when the other nodes restart. It stays dead until payees have looked."""
    payers = [stage.open(f"neighbour{number}")[0] for number in range(PAYERS)]
    payees = [stage.open_empty(f"neighbours-payee{number}") for number in range(4)]

    def pay(payer: Holder) -> None:
        end_s = time.monotonic() + PAYING_S
        for number in itertools.takewhile(lambda _: time.monotonic() < end_s, itertools.count()):
            name, payee = f"{payer.folder}-{number}", payees[number % len(payees)].owner
            arguments = [payee.address, tokens(1000), f"--memo={name}", f"--id={name}", "--timeout=3"]
            payer.wallet("send", *arguments, pays=paying([(name, payee, 1000)]), is_beside_listed_cell=True)
            time.sleep(1)

    def collect(payee: Holder) -> None:
        payee.wallet("sync")
        payee.wallet("history")

    with stage.fleet.down(victims := stage.fleet.too_many()), ThreadPoolExecutor(PAYERS) as pool:
        time.sleep(LISTING_S)
        stage.fleet.restart([number for number in stage.fleet.shuffled() if number not in victims])
        list(pool.map(pay, payers))
        # A payer's sync posts the notes that a restart held back.
        list(pool.map(lambda payer: payer.wallet("sync", TIMEOUT), payers))
        list(pool.map(collect, payees))
