"""Everyone who can be asked about a payment is asked, just after its recipient has called it final."""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from user.books import trace
from user.fleet import AUDIT, FAULTS, NETWORK
from user.market import order, until_answered
from user.people import Holder, Row, paying
from user.program import Entry
from user.stage import Stage
from user.till import Till

LOSS_PERCENT = 3
CUSTOMERS = 3


def beside_liars(for_s: float, stage: Stage) -> None:
    """The fleet is one group, so that every payment has both liars and needs all the others."""
    payer, clerk = stage.open("prover")
    payee = stage.open_empty("proved")
    watcher = payee.watcher()
    till, shop, judge = map(stage.market.serve, [payer, payee, stage.open_empty("judge")])
    names = (f"proved-{number}" for number in itertools.count())
    stage.fleet.corrupt()
    end_s = time.monotonic() + for_s

    def buy(customer: int) -> None:
        for number in itertools.takewhile(lambda _: time.monotonic() < end_s, itertools.count()):
            row = (f"proved-{customer}-{number}", shop.holder.owner, 1000 + number)
            if proof := _pay(till, row):
                shop.await_receipt(row[0])
                judge.request("proof", "proofs", proof, order=row[0])

    def pay_out() -> None:
        while time.monotonic() < end_s:
            name = next(names)
            rows = [(f"{name}-row{row}", shop.holder.owner, clerk.new_amount()) for row in range(8)]
            clerk.save(name, rows, ",")
            clerk.insist("payout", f"{name}.csv", f"--id={name}", pays=paying(rows))
            for memo, _, _ in rows:
                shop.await_receipt(memo)
            _ask_status(clerk, name, rows)
            watcher.wallet("sync")
            _audit(stage, name)

    with stage.fleet.lossy(LOSS_PERCENT), ThreadPoolExecutor(CUSTOMERS + 1) as pool:
        for task in [pool.submit(pay_out), *(pool.submit(buy, number) for number in range(CUSTOMERS))]:
            task.result()


def beside_a_lone_member(stage: Stage) -> None:
    """One member hears clients but no node, so it cannot mark a spend. Then two of those who did crash."""
    payer, payee = stage.open("witness")[0], stage.open_empty("witnessed")
    lone, *others = stage.fleet.shuffled()
    watcher, row = payee.watcher(), ("witnessed", payee.owner, 1000)
    payer.save("witnessed", [row], ",")
    with stage.fleet.isolated(lone):
        payer.insist("payout", "witnessed.csv", "--id=witnessed", pays=paying([row]))
        payee.insist("sync")
        proof = payer.wallet("prove", payee.wallet("history")["answer"][0]["key"])["answer"]["proof"]
        _audit(stage, "before")
        with stage.fleet.down(others[:FAULTS]), ThreadPoolExecutor(4) as pool:
            check = ["wallet", "check-proof", proof, f"--network={NETWORK}"]
            tasks = [
                pool.submit(stage.program.run, "proof", {"order": row[0]}, check),
                pool.submit(_audit, stage, "during"),
                pool.submit(watcher.wallet, "sync"),
                pool.submit(_ask_status, payer, "witnessed", [row]),
            ]
            for task in tasks:
                task.result()


def _audit(stage: Stage, name: str) -> Entry:
    return stage.program.run("audit", {}, [*AUDIT, f"--cache=audit-{name}"])


def _pay(till: Till, row: Row) -> object:
    """Gives the proof."""
    if receipt := until_answered(partial(order, till, row))["answer"]:
        return till.request("prove", f"proofs/{receipt['keys'][0]}")["answer"]
    return None


def _ask_status(holder: Holder, name: str, rows: list[Row]) -> Entry:
    orders = [trace(row) for row in paying(rows)]
    return holder.wallet(
        "payout", f"{name}.csv", f"--id={name}", "--status", kind="collection", orders=orders
    )
