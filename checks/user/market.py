"""Shops that pay and bill each other through their APIs, asking either copy, as their docs allow."""

import itertools
import json
import math
import random
import signal
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from urllib.parse import quote

from user.answers import CALM_S
from user.books import INVOICE, REFUSED, Books, trace
from user.deliveries import completed, paid_invoices
from user.people import STAKE, Holder, Owner, Row, paying
from user.program import Entry, Program, wait_for
from user.till import Till
from user.wires import between

CLERKS_PER_SHOP = 6
STRANDED_ORDERS = 80


def order(till: Till, row: Row, hang_up_s: float = 0, **about: object) -> Entry:
    memo, payee, amount = row
    body = {"id": _id(till, row), "to": payee.address, "amount": amount, "memo": memo}
    if refusal := till.refusals.get(_id(till, row)):
        body["after_refusal"] = refusal
    about = (about or {"pays": paying([row])}) | {"hang_up_s": hang_up_s}
    entry = till.request("send", "payments", body, id=body["id"], asks_again=bool(refusal), **about)
    if entry["code"] == REFUSED and (refusal := json.loads(entry["error"] or "{}").get("refusal")):
        till.refusals[_id(till, row)] = refusal
    return entry


def cancel(till: Till, row: Row, **about: object) -> Entry:
    return till.request("cancel", f"payments/{quote(_id(till, row))}/cancel", {}, order=_name(row), **about)


def find(till: Till, row: Row) -> Entry:
    return till.request("find", f"payments/{quote(_id(till, row))}", order=_name(row))


def prepare(till: Till, row: Row) -> None:
    till.request("prepare", f"payments/{quote(_id(till, row))}/prepare", {})


def mint(till: Till, row: Row) -> None:
    if answer := till.request("mint", "payment-ids", {})["answer"]:
        till.minted[_name(row)] = answer["id"]


def until_answered(ask: Callable[[], Entry]) -> Entry:
    answers: list[Entry] = []

    def is_answered() -> bool:
        answers.append(ask())
        return answers[-1]["code"] == 0 or 400 <= answers[-1]["code"] < 500

    wait_for("a server to give an order's fate", is_answered)
    return answers[-1]


def _id(till: Till, row: Row) -> str:
    return till.minted.get(_name(row), _name(row))


def _name(row: Row) -> str:
    return trace({"memo": row[0], "amount": row[2]})


class Clerk:
    """Has one order at a time, and puts each question to a copy that it picks at random."""

    def __init__(self, name: str, owner: Owner, tills: list[Till], seed: int) -> None:
        self._names = (f"{name}-{number}" for number in itertools.count())
        self._owner = owner
        self._tills = tills
        self._draw = random.Random(f"{seed} {name}")

    def work(self, stop: threading.Event) -> None:
        while not stop.wait(self._draw.uniform(0, 0.3)):
            payee = self._draw.choice([t.holder.owner for t in self._tills if t.holder.owner != self._owner])
            row = (next(self._names), payee, self._draw.randrange(1, 5_000_000))
            balance = self._own().request("served_balance", "balance")["answer"]
            match self._draw.choices(["pay", "large", "race", "regret", "bill"], [4, 2, 2, 2, 3]):
                case ["pay"]:
                    self._pay(row)
                case ["large"] if balance:
                    # About half of these are refused, and the next deposit would cover them.
                    self._pay((row[0], payee, 1 + int(balance["spendable"] * self._draw.uniform(0.7, 1.4))))
                case ["race"]:
                    self._race(row, order)
                    self._pay(row)
                case ["regret"]:
                    self._race(row, cancel)
                    self._insist(cancel, row)
                    self._find(row)
                case ["bill"]:
                    self._bill(*row)

    def _pay(self, row: Row) -> None:
        """An order that gets no verdict is repeated, or now and then cancelled."""
        first = order(self._ready(row), row)
        if first["code"] not in (0, REFUSED) and self._draw.random() < 0.3:
            self._find(row)
            self._insist(cancel, row)
        elif first["code"] not in (0, REFUSED) or self._draw.random() < 0.3:
            self._insist(order, row)
        if receipt := self._find(row)["answer"]:
            self._prove(row, receipt["keys"][0])
            if self._draw.random() < 0.2 and not row[0].startswith(INVOICE):
                order(self._own(), (row[0], row[1], row[2] + 1), must_fail=True)

    def _ready(self, row: Row) -> Till:
        """The copy that gets the order first."""
        return self._own()

    def _race(self, row: Row, rival: Callable[[Till, Row], Entry]) -> None:
        first, second = self._draw.sample(self._copies(self._owner), 2)
        with ThreadPoolExecutor(1) as thread:
            placed = thread.submit(order, first, row)
            time.sleep(self._draw.uniform(0, 0.02))
            rival(second, row)
            placed.result()

    def _insist(self, ask: Callable[[Till, Row], Entry], row: Row) -> None:
        until_answered(lambda: ask(self._own(), row))

    def _find(self, row: Row) -> Entry:
        return find(self._own(), row)

    def _prove(self, row: Row, key: str) -> None:
        if proof := self._own().request("prove", f"proofs/{key}")["answer"]:
            self._draw.choice(self._tills).request("proof", "proofs", proof, order=_name(row))

    def _bill(self, reference: str, seller: Owner, amount: int) -> None:
        """Two parts pay the invoice, and the first may come before it is made."""

        def ask(path: str, body: object = None) -> None:
            self._draw.choice(self._copies(seller)).request("invoice", path, body, reference=reference)

        steps: list[Callable[[], None]] = [
            lambda: ask("invoices", {"reference": reference, "amount": 2 * amount + 1}),
            lambda: self._pay((INVOICE + reference, seller, amount)),
            lambda: self._pay((INVOICE + reference, seller, amount + 1)),
        ]
        if self._draw.random() < 0.2:
            steps.insert(1, steps.pop(0))
        for step in steps:
            step()
            ask(f"invoices/{reference}")

    def _own(self) -> Till:
        return self._draw.choice(self._copies(self._owner))

    def _copies(self, owner: Owner) -> list[Till]:
        return [till for till in self._tills if till.holder.owner == owner]


class EarlyClerk(Clerk):
    """Mints or prepares each id ahead, at one copy or both, and may give two payments the same one."""

    def __init__(self, name: str, owner: Owner, tills: list[Till], seed: int) -> None:
        super().__init__(name, owner, tills, seed)
        self._last: Row | None = None

    def _ready(self, row: Row) -> Till:
        till = self._own()
        if row != self._last and self._draw.random() < 0.5:
            mint(till, row)
            prepared = self._draw.choice([[], [t for t in self._copies(self._owner) if t is not till]])
        else:
            prepared = self._draw.choice([[till], self._draw.sample(self._copies(self._owner), 2)])
        self._last = row
        for each in prepared:
            prepare(each, row)
        # A long pause lets a crash or a change of group come between.
        time.sleep(self._draw.choices([0, 0.05, 1.5], [6, 3, 1])[0])
        return till

    def _race(self, row: Row, rival: Callable[[Till, Row], Entry]) -> None:
        """Either copy may have ended the order before the other uses its head start."""
        first = self._ready(row)
        second = next(till for till in self._copies(self._owner) if till is not first)
        if rival is order and self._draw.random() < 0.5:
            self._clash(first, second, row)
        with ThreadPoolExecutor(1) as thread:
            placed = thread.submit(rival, second, row)
            if self._draw.random() < 0.3:
                placed.result()
            order(first, row)
            placed.result()

    def _clash(self, first: Till, second: Till, row: Row) -> None:
        """Each copy is asked for a different payment under one id."""
        one, other = ((f"{row[0]}-{side}", row[1], row[2]) for side in "ab")
        self._draw.choice([mint, prepare])(first, one)
        first.minted[_name(other)] = _id(first, one)
        if self._draw.random() < 0.5:
            prepare(second, other)

        def insist(till: Till, row: Row) -> None:
            until_answered(partial(order, till, row, pays=paying([row]), may_clash=True))

        with ThreadPoolExecutor(2) as threads:
            list(threads.map(insist, [first, second], [one, other]))


class Market:
    def __init__(self, program: Program, seed: int, has_early_ids: bool) -> None:
        self._has_early_ids = has_early_ids
        self._minted: dict[str, str] = {}
        self._refusals: dict[str, str] = {}
        self.tills: list[Till] = []
        self._quiet: list[Till] = []
        self._drilled: list[Till] = []
        self._program = program
        self._seed = seed

    def open(self, holders: list[Holder]) -> None:
        """The last owner's two copies are left to `_strand`."""
        for holder in holders:
            holder.back_up()
            tills = self._quiet if holder.owner == holders[-1].owner else self.tills
            tills.append(self._till(holder))
        for till in self._all():
            till.await_start()

    def serve(self, holder: Holder) -> Till:
        """A server that no clerk uses, and that fails only when its caller says."""
        self._drilled.append(till := self._till(holder))
        till.await_start()
        return till

    def jobs(self, stop: threading.Event, treasury: Holder, nodes: list[str]) -> list[Callable[[], None]]:
        jobs: list[Callable[[], None]] = [partial(till.suffer, stop) for till in self.tills]
        jobs += [partial(self._strand, treasury, nodes)] if self._quiet else []
        kind = EarlyClerk if self._has_early_ids else Clerk
        for owner in dict.fromkeys(till.holder.owner for till in self.tills):
            for number in range(CLERKS_PER_SHOP):
                jobs.append(
                    partial(kind(f"{owner.name}-clerk{number}", owner, self.tills, self._seed).work, stop)
                )
        return jobs

    def finish(self) -> None:
        """With no help from any command, each server must collect and post all that it was paid."""
        books = Books(list(self._program.record))
        paid = [(n, p) for n, p in books.payments.items() if p.paid_s < math.inf]
        for till in self._all():
            # A command leaves the notes that an outage held back for its next run.
            owner = till.holder.owner.name
            self._await_payments(
                till, {n for n, p in paid if p.payee == owner and p.payer.startswith("shop")}
            )
            self._await_calm(till)
            self._allow_completions(till, paid_invoices(books, owner))
            till.await_posts(last=True)
        for till in self._all():
            till.stop(signal.SIGTERM)

    def close(self) -> None:
        for till in self._all():
            till.close()

    def _await_payments(self, till: Till, due: set[str]) -> None:
        def has_all() -> bool:
            return due <= {trace(event) for event in till.events() or [] if event["type"] == "received"}

        wait_for(f"{till.holder.folder} to collect its payments", has_all)

    def _await_calm(self, till: Till) -> None:
        def is_complete() -> bool:
            balance = till.request("served_balance", "balance")["answer"]
            return bool(balance and balance["complete"] and not balance["pending"])

        wait_for(f"{till.holder.folder} to have a complete balance with nothing pending", is_complete)

    def _allow_completions(self, till: Till, due: set[str]) -> None:
        """A copy may have to read the log for their terms. The rules name any that has not come by then."""
        end_s = time.monotonic() + CALM_S
        while not due <= completed(till.events() or []).keys() and time.monotonic() < end_s:
            time.sleep(0.5)

    def _till(self, holder: Holder) -> Till:
        return Till(holder, f"{self._seed} {holder.folder}", self._minted, self._refusals)

    def _strand(self, treasury: Holder, nodes: list[str]) -> None:
        """A cut-off copy takes orders, which the other refuses or cancels. It returns to a full wallet."""
        assert self._program.wires
        (stray, other), payee = self._quiet, self.tills[-1].holder.owner
        rows = [(f"stranded-{number}", payee, STAKE // 100) for number in range(STRANDED_ORDERS)]
        for row, ready in zip(rows if self._has_early_ids else [], itertools.cycle([mint, prepare])):
            ready(stray, row)

        def place(number: int) -> None:
            time.sleep(number * 0.002)
            order(stray, rows[number])

        def bill(till: Till) -> Entry:
            """Each copy has terms of its own for one reference."""
            terms = {"reference": "rivals", "amount": 1 + self._quiet.index(till)}
            return till.request("invoice", "invoices", terms, reference="rivals", has_rival_terms=True)

        start_s = time.monotonic()
        pool = ThreadPoolExecutor(len(rows) + 1)
        placed = pool.map(place, range(len(rows)))
        # The cut falls among the orders, and so catches them at every step.
        with pool, self._program.wires.cut(between(nodes, [stray.holder.folder])):
            pool.submit(bill, stray)
            list(placed)
            until_answered(partial(bill, other))
            for halvings in range(1, 9):
                until_answered(partial(order, other, (f"drain-{halvings}", payee, STAKE >> halvings)))
            # The last quarter is left to the stray copy.
            asks: list[Callable[[Till, Row], Entry]] = [order, order, cancel]
            for row, ask in zip(rows[: len(rows) * 3 // 4], itertools.cycle(asks)):
                until_answered(partial(ask, other, row))
            treasury.send("windfall", stray.holder.owner, 4 * STAKE)
            self._await_payments(other, {"windfall"})
        self._program.note("fault", {"fault": "stray", "no_quorum": False}, start_s)
        for row in rows:
            until_answered(partial(find, stray, row))
        until_answered(partial(bill, stray))

    def _all(self) -> list[Till]:
        return [*self.tills, *self._quiet, *self._drilled]
