"""A firm has one wallet in three folders. Each is served, or takes commands."""

import itertools
import shutil
import threading
import time
from collections.abc import Callable
from copy import copy as shallow_copy
from typing import Any

from user.people import Holder, Owner, tokens
from user.program import PATIENCE_S, Entry, wait_for
from user.stage import Stage
from user.till import Till

COPIES = 3
STAKE = 2400 * 10**6
STAKE_COINS = 24
"""So that a stall freezes only some."""
TIMEOUT = "--timeout=25"
"""As long as a server lets a request wait."""


class Copy:
    """`about` goes into the record, where `rules` finds what the answer must be."""

    def __init__(self, holder: Holder, payee: Owner) -> None:
        self.holder = holder
        self.till: Till | None = None
        self._payee = payee

    def serve(self) -> None:
        till = Till(self.holder, self.holder.folder, {}, {})
        self.till = till
        till.await_start()

    def kill(self) -> None:
        if till := self.till:
            till.kill()
            till.close()
            self.till = None

    def pay(self, name: str, amount: int, **about: object) -> Entry:
        about |= {"id": name, "amount": amount}
        if till := self.till:
            body = {"id": name, "to": self._payee.address, "amount": amount, "memo": name}
            return till.request("send", "payments", body, **about)
        return self.run(
            "send", self._payee.address, tokens(amount), f"--id={name}", f"--memo={name}", **about
        )

    def cancel(self, name: str, **about: object) -> Entry:
        if till := self.till:
            return till.request("cancel", f"payment/cancel?id={name}", {}, id=name, **about)
        return self.run("cancel", name, id=name, **about)

    def bill(self, reference: str, amount: int, **about: object) -> Entry:
        assert self.till
        terms = {"reference": reference, "amount": amount}
        return self.till.request("bill", "invoices", terms, **terms, **about)

    def find(self, name: str, **about: object) -> Entry:
        assert self.till
        return self.till.request("find", f"payment?id={name}", id=name, **about)

    def look(self, **about: object) -> Entry:
        return self.till.request("balance", "balance", **about) if self.till else self.run("balance", **about)

    def pay_out(self, sheet: "Sheet", name: str, **about: object) -> Entry:
        return self.run("payout", sheet.file, f"--id={name}", id=name, rows=sheet.rows, **about)

    def amend(self, sheet: "Sheet", **about: object) -> Entry:
        return self.run("payout", sheet.file, f"--id={sheet.name}", "--amend", kind="amend", **about)

    def restore(self, **about: object) -> Entry:
        holder = self.holder
        shutil.rmtree(holder.program.folder / holder.folder)
        return self.run("restore", "--network=net/network.toml", text=holder.owner.words, **about)

    def run(self, verb: str, *arguments: str, **about: Any) -> Entry:  # noqa: ANN401
        about |= {"owner": self.holder.owner.name, "folder": self.holder.folder}
        limit_s, text = about.get("kill_after_s", PATIENCE_S), about.pop("text", "")
        command = ["wallet", f"--dir={self.holder.folder}", verb, *arguments]
        command += [TIMEOUT] if verb != "history" else []
        return self.holder.program.run(about.pop("kind", verb), about, command, limit_s, text)


class Sheet:
    """A payout's file. Its address is its own, or an unfinished payout would stop all others."""

    def __init__(self, payee: Holder, name: str, first_amount: int, rows: int) -> None:
        self._address = payee.wallet("address", "--fresh")["answer"]["address"]
        self._folder = payee.program.folder
        self.name, self.file = name, f"{name}.csv"
        self.rows = {f"{name}/{row}": first_amount + row for row in range(rows)}
        self._save()

    def corrected(self) -> "Sheet":
        """Another edition, whose last row has another amount."""
        edition, last = shallow_copy(self), next(reversed(self.rows))
        edition.file, edition.rows = f"{self.name}-corrected.csv", self.rows | {last: self.rows[last] + 1}
        edition._save()
        return edition

    def _save(self) -> None:
        lines = [f"{self._address},{tokens(amount)},{memo}\n" for memo, amount in self.rows.items()]
        (self._folder / self.file).write_text("".join(["address,amount,memo\n", *lines]))


class Town:
    """The firms, the one wallet that they all pay, and the one that pays their invoices."""

    def __init__(self, stage: Stage, create: Callable[[str], Owner]) -> None:
        self.stage = stage
        self.firms: list[list[Copy]] = []
        self._watchers: list[Copy] = []
        self.payee = Holder(stage.program, create("payee"), "payee", "")
        self.customer = self._fund(create("customer"), STAKE_COINS)
        self._amounts = itertools.count(1000, 2000)
        self._paying = threading.Lock()

    def found(self, owner: Owner, coins: int = STAKE_COINS) -> list[Copy]:
        """Its copies have a backup each, and the first two are served."""
        program, holders = self.stage.program, [self._fund(owner, coins)]
        for number in range(1, COPIES):
            holders.append(Holder(program, owner, f"{owner.name}-{number}", ""))
            shutil.copytree(program.folder / owner.name, program.folder / holders[-1].folder)
        self.firms.append(copies := [Copy(holder, self.payee.owner) for holder in holders])
        for copy in copies:
            copy.holder.back_up()
        for copy in copies[:-1]:
            copy.serve()
        return copies

    def watch(self, copies: list[Copy]) -> Copy:
        """A watch-only server, whose events count like any copy's."""
        assert not copies[-1].till
        self._watchers.append(watcher := Copy(copies[-1].holder.watcher(), self.payee.owner))
        watcher.serve()
        return watcher

    def sheet(self, name: str, rows: int) -> Sheet:
        return Sheet(self.payee, name, next(self._amounts), rows)

    def pay_invoice(self, firm: Owner, reference: str, part: int, amount: int) -> None:
        arguments = [firm.address, tokens(amount), f"--id={reference}-{part}", f"--memo=invoice:{reference}"]
        with self._paying:
            self.customer.insist(
                "send", *arguments, kind="part", to=firm.name, reference=reference, part=part, amount=amount
            )

    def count(self) -> None:
        """With nothing failing, each copy and a new restore finish their work, and show their books."""
        for copies in self.firms:
            for copy in copies:
                copy.kill()
            restored = Holder(self.stage.program, owner := copies[0].holder.owner, f"{owner.name}-last", "")
            restored.restore()
            copies.append(Copy(restored, self.payee.owner))
            for copy in copies:
                copy.holder.insist("sync")
        self.payee.insist("sync")
        self.payee.wallet("history", kind="truth", last=True)
        for copy in itertools.chain(*self.firms):
            copy.run("sync", last=True)
            copy.run("history", last=True)
            copy.serve()
            _list_events(copy)
            copy.kill()
        for watcher in self._watchers:
            _list_events(watcher)
        self.stage.program.run("audit", {"last": True}, ["audit", "--network=net/network.toml"])

    def close(self) -> None:
        for copy in itertools.chain(*self.firms, self._watchers):
            if copy.till:
                copy.till.close()

    def _fund(self, owner: Owner, coins: int) -> Holder:
        treasury, name = self.stage.treasury, f"stake-{owner.name}"
        treasury.save(name, [(f"{name}/{n}", owner, STAKE // coins) for n in range(coins)], ",")
        treasury.insist("payout", f"{name}.csv", f"--id={name}", kind="stake")
        holder = Holder(self.stage.program, owner, owner.name, "")
        holder.insist("sync")
        return holder


def _list_events(copy: Copy) -> None:
    till = copy.till
    assert till

    def is_complete() -> bool:
        return bool((till.request("status", "status")["answer"] or {}).get("complete"))

    wait_for(f"{copy.holder.folder} to be up to date", is_complete)
    time.sleep(0.2)
    till.events(last=True)
