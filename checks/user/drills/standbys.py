"""A shop with two copies, of which one is always behind."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from user.books import INVOICE
from user.market import order, until_answered
from user.stage import Stage
from user.till import Till

ROUNDS = 6


def fresh_addresses(stage: Stage) -> None:
    """Two folders give out addresses at once. A third is served, and is asked just after one is paid."""
    first, second = stage.open("giver")
    till = stage.market.serve(stage.restored(first.owner, "giver-served"))
    for number in range(3 * ROUNDS):
        reference, amount = f"fresh-{number}", 1000 + number
        _bill(till, reference, amount)
        with ThreadPoolExecutor(2) as pool, till.paused():
            if number % 3 == 0:
                list(pool.map(lambda holder: holder.wallet("address", "--fresh"), [first, second]))
            if answer := first.wallet("address", "--fresh")["answer"]:
                stage.treasury.send(INVOICE + reference, first.owner.at(answer["address"]), amount)
            first.insist("sync")
            first.wallet("history")
            # One question waits for the server when it wakes. A second would make it look twice.
            kind, path = ("served_balance", "balance") if number % 2 else ("invoice", f"invoices/{reference}")
            asked = pool.submit(till.request, kind, path, reference=reference)
            time.sleep(0.1)
        asked.result()
        second.wallet("balance")


def failover(stage: Stage) -> None:
    """Invoices are paid in halves, and the copy that has posted the first half dies."""
    primary, standby = map(stage.market.serve, stage.open("failer"))
    owner, references = primary.holder.owner, [f"halves-{number}" for number in range(ROUNDS)]
    standby.kill()
    for reference in references:
        _bill(primary, reference, 2001)
    _bill(primary, "account", None)
    for half in (1000, 1001):
        for memo in (INVOICE + reference for reference in [*references, "account"]):
            stage.treasury.send(memo, owner, half)
        if half == 1000:
            primary.await_receipt(f"{INVOICE}account+{half}")
            primary.await_posts()
            primary.kill()
    standby.start()
    standby.await_receipt(f"{INVOICE}account+1001")
    standby.await_posts()
    primary.start()


def lost_books(stage: Stage) -> None:
    """Payments come before their invoices. Only one copy is asked, and it then loses its books."""
    asked, idle = map(stage.market.serve, stage.open("loser"))
    for number in range(ROUNDS):
        memo, amount = f"{INVOICE}early-{number}", 1000 + number
        stage.treasury.send(memo, asked.holder.owner, amount)
        for till in (asked, idle):
            till.await_receipt(f"{memo}+{amount}")
        _bill(asked, f"early-{number}", amount)
    asked.await_posts()
    asked.kill()
    shutil.rmtree(stage.program.folder / asked.holder.folder / "shop/books")
    asked.start()


def withdrawals(stage: Stage) -> None:
    """Both copies pay at once, and each tells whom the other paid."""
    tills, payee = list(map(stage.market.serve, stage.open("withdrawer"))), stage.open_empty("withdrawn")

    def pay(number: int) -> None:
        until_answered(partial(order, tills[number % 2], (f"withdrawal-{number}", payee.owner, 1 + number)))

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(pay, range(10 * ROUNDS)))


def _bill(till: Till, reference: str, amount: int | None) -> None:
    """With no amount, it is a customer's account at an exchange."""
    terms = {"reference": reference} | ({"amount": amount} if amount else {})
    kind = "invoice" if amount else "account"
    until_answered(partial(till.request, kind, "invoices", terms, reference=reference))


ALL = (fresh_addresses, failover, lost_books, withdrawals)
