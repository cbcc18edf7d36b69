"""What the town's clients do. No two lines of any orders have the same amount, so that names a line."""

import itertools
import random
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from typing import Any

from town.facts import INVOICE, Line, has_verdict
from user.fleet import NETWORK
from user.payouts import NEEDS_UPGRADE
from user.people import Holder, Owner, tokens
from user.program import PATIENCE_S, Entry, wait_for
from user.till import Till

TIMEOUT = "--timeout=8"
REPEATS = "would be paid a second time"
STEP = 10**6
"""An amount is a multiple of this, plus its line's serial number."""
STAKE_COINS, COIN_STEPS = 24, 4000
WAGE_ROWS = 12


@dataclass(frozen=True)
class Order:
    name: str
    lines: tuple[Line, ...]


class Directory:
    """Everybody who can be paid."""

    def __init__(self) -> None:
        self.owners: dict[str, Owner] = {}
        self._serials = itertools.count(1)

    def line(self, payee: str, steps: int, memo: str = "") -> Line:
        serial = next(self._serials)
        return Line(payee, steps * STEP + serial, memo or f"line-{serial}")

    def order(self, *lines: Line) -> Order:
        return Order(f"order{next(self._serials)}", lines)

    def address(self, line: Line) -> str:
        return self.owners[line.payee].address


class Firm:
    """One wallet: a folder that takes commands, and some that are served."""

    def __init__(self, desk: Holder, directory: Directory, draw: random.Random) -> None:
        self.desk = desk
        self.tills: list[Till] = []
        self.orders: list[Order] = []
        self.payouts: list[Order] = []
        """Only the last can be unfinished, since it would keep others from paying its addresses."""
        self._open: set[Order] = set()
        self._directory = directory
        self._draw = draw
        self._at_desk = threading.RLock()

    def new_order(self, lines: int = 1, most_steps: int = 20) -> Order:
        others = [name for name in self._directory.owners if name != self.desk.owner.name]
        # Only firms pay back, so only they get large sums.
        payees = [name for name in others if name.startswith("firm") or most_steps < COIN_STEPS]
        steps = (self._draw.randrange(most_steps) for _ in range(lines))
        return self._directory.order(*(self._directory.line(self._draw.choice(payees), n) for n in steps))

    def command(self, verb: str, *arguments: str, may_die: bool = False, **about: object) -> Entry:
        after_s = 0.02 * 25 ** self._draw.random() if may_die else PATIENCE_S
        with self._at_desk:
            return self.desk.wallet(verb, *arguments, kill_after_s=after_s, text="", **about)

    def pay(self, order: Order, till: Till | None = None, may_die: bool = False) -> Entry:
        rows = [
            {"to": self._directory.address(it), "amount": it.amount, "memo": it.memo} for it in order.lines
        ]
        if till:
            path, terms = ("batch-payments", {"recipients": rows}) if rows[1:] else ("payments", rows[0])
            return till.request("send", path, {"id": order.name, **terms}, id=order.name, lines=order.lines)
        (line,) = order.lines
        words = [
            self._directory.address(line),
            tokens(line.amount),
            f"--id={order.name}",
            f"--memo={line.memo}",
        ]
        return self.command("send", *words, TIMEOUT, may_die=may_die, id=order.name, lines=order.lines)

    def cancel(self, order: Order, till: Till | None = None) -> Entry:
        if till:
            path = f"payment/cancel?id={order.name}"
            return till.request("cancel", path, {}, id=order.name, lines=order.lines)
        return self.command("cancel", order.name, TIMEOUT, id=order.name, lines=order.lines)

    def pay_out(
        self, order: Order, till: Till | None = None, mode: str = "pay", may_die: bool = False
    ) -> Entry:
        """A cancel puts later rows to the same payees in doubt. Only a refusal for that is overruled."""
        about = {"kind": "payout" if mode == "pay" else "rows", "id": order.name, "lines": order.lines}
        run = self._run(order, till, mode, may_die, about)
        if mode == "pay" and REPEATS in run["error"] and not self.desk.program.is_released:
            return self._run(order, till, "again", may_die, about)
        return run

    def slip(self, order: Order, till: Till | None) -> None:
        """Gives a paid payout's rows under another id. No rule expects those, so they must not be paid."""
        self._run(Order(f"slip-of-{order.name}", order.lines), till, "pay", False, {"kind": "slip"})

    def _run(self, order: Order, till: Till | None, mode: str, may_die: bool, about: dict[str, Any]) -> Entry:
        owners = self._directory.owners
        if till:
            rows = [{"to": owners[to].address, "amount": n, "memo": memo} for to, n, memo in order.lines]
            how = {"mode": "pay", "again": True} if mode == "again" else {"mode": mode}
            return till.request(path="payouts", body={"id": order.name, "rows": rows, **how}, **about)
        words = [f"{order.name}.csv", f"--id={order.name}", TIMEOUT, *[f"--{mode}"] * (mode != "pay")]
        with self._at_desk:
            self.desk.save(order.name, [(memo, owners[to], n) for to, n, memo in order.lines], ",")
            return self.command("payout", *words, may_die=may_die, **about)

    def clerk(self, stop: threading.Event) -> None:
        """Asks the two servers at once for things that exclude each other."""
        while not stop.wait(self._draw.uniform(0, 0.6)):
            here, there = self._draw.sample(self.tills, 2)
            size = self._draw.choices([(1, 20), (4, 20), (1, STAKE_COINS * COIN_STEPS)], [12, 2, 1])[0]
            order, rival = self.new_order(*size), self.new_order()
            with ThreadPoolExecutor(1) as thread:
                placed = thread.submit(self.pay, order, here)
                stop.wait(self._draw.choice([0, 0, 0.01, 0.05]))
                match self._draw.choice(["repeat", "cancel", "rival", "earlier", "nothing"]):
                    case "repeat":
                        self.pay(order, there)
                    case "cancel":
                        self.cancel(order, there)
                    case "rival":
                        self.pay(Order(order.name, rival.lines), there)
                    case "earlier" if self.orders:
                        self.pay(self._draw.choice(self.orders), there)
                self.remember(order, placed.result())
            found = there.request("find", f"payment?id={order.name}", id=order.name, lines=order.lines)
            if found["answer"] and self._draw.random() < 0.2:
                self._prove(there, found["answer"]["keys"][0])

    def treasurer(self, stop: threading.Event) -> None:
        is_done = not self.payouts
        while not stop.wait(self._draw.uniform(0, 4)):
            if is_done:
                self.payouts.append(self.new_order(WAGE_ROWS))
            order, (here, there) = self.payouts[-1], self._draw.sample([*self.tills, None], 2)
            with ThreadPoolExecutor(1) as thread:
                run = thread.submit(self.pay_out, order, here, may_die=self._draw.random() < 0.4)
                self._draw.choice([self.pay_out, self.pay_out, self.cancel])(order, there)
                is_done = run.result()["code"] == 0
            if is_done and not self.desk.program.is_released:
                self.slip(order, there)
            if NEEDS_UPGRADE in run.result()["error"]:
                self.command("upgrade", "--yes", TIMEOUT, may_die=self._draw.random() < 0.4)
            self.pay_out(self._draw.choice([order, *self.payouts[-3:]]), there, "status")

    def holder(self, stop: threading.Event) -> None:
        while not stop.wait(self._draw.uniform(0, 0.5)):
            match self._draw.choices(
                ["new", "earlier", "cancel", "look", "verify", "move"], [6, 4, 2, 6, 1, 1]
            ):
                case ["new"]:
                    order = self.new_order()
                    self.remember(order, self.pay(order, may_die=self._draw.random() < 0.5))
                case ["earlier"] if self.orders:
                    order = self._draw.choice(self.orders)
                    self.pay(order, self.tills[0] if order.lines[1:] else None)
                case ["cancel"] if self.orders:
                    self.cancel(self._draw.choice([*self._open, self.orders[-1]]))
                case ["look"]:
                    with self._at_desk:
                        look(self.desk, TIMEOUT)
                case ["verify"]:
                    with self._at_desk:
                        self.desk.wallet("verify", "--to-genesis", kill_after_s=10)
                case ["move"]:
                    moves: list[Callable[[], None]] = [
                        self.desk.back_up,
                        self.desk.go_back,
                        partial(self.desk.restore, TIMEOUT),
                    ]
                    with self._at_desk:
                        self._draw.choice(moves)()

    def customer(self, shop: list[Till], stop: threading.Event) -> None:
        """Pays a watch-only shop's invoice in two parts, or only in one, and asks at once after each."""
        while not stop.wait(self._draw.uniform(0, 1)):
            reference, counter = self._directory.order().name, self._draw.choice(shop)
            parts = [self._directory.line("shop", 1, INVOICE + reference) for _ in range(2)]
            terms = {"reference": reference, "amount": sum(part.amount for part in parts)}
            for till in self._draw.choice([[counter], shop]):
                till.request("invoice", "invoices", terms, **terms)
            for part in parts[: self._draw.choice([1, 2, 2, 2])]:
                order = self._directory.order(part)
                self.remember(order, self.pay(order, self._draw.choice(self.tills)))
                counter.request("invoice", f"invoice?reference={reference}", **terms)
                counter.request("balance", "balance")
            self._draw.choice(self.tills).request("balance", "balance")

    def refunder(self, limited: Till, stop: threading.Event) -> None:
        """Its orders go to no other copy, which would pay them outside the limit."""
        while not stop.wait(self._draw.uniform(0, 1)):
            order = self.new_order()
            if self.pay(order, limited)["code"]:
                self.pay(order, limited)

    def remember(self, order: Order, answer: Entry) -> None:
        self.orders.append(order)
        if not has_verdict(answer):
            self._open.add(order)

    def finish(self) -> None:
        """On a whole network every order gets its verdict."""
        for order in self._open:
            self._insist(order)

    def _insist(self, order: Order) -> None:
        wait_for(
            f"a verdict on {order.name}", lambda: has_verdict(self.pay(order, self._draw.choice(self.tills)))
        )

    def _prove(self, till: Till, key: str) -> None:
        if proof := till.request("prove", f"proofs/{key}")["answer"]:
            owner = self._draw.choice(list(self._directory.owners.values()))
            command = [
                "wallet",
                "check-proof",
                proof["proof"],
                f"--network={NETWORK}",
                f"--to={owner.address}",
            ]
            self.desk.program.run("proof", {"key": key, "to": owner.name}, command, 10)
            self._draw.choice(self.tills).request("proof", "proofs", proof, key=key)


def look(holder: Holder, *options: str, last: bool = False) -> None:
    """After a sync that succeeds, the history must have all that was paid before the sync began."""
    sync = holder.wallet("sync", *options, last=last)
    holder.wallet("history", last=last, synced_s=0 if sync["code"] else sync["start_s"])
