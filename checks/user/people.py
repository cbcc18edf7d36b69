"""What holders do with their wallets. Each payment has a memo of its own, by which it is traced."""

import itertools
import random
import shutil
import threading
from collections.abc import Callable
from dataclasses import dataclass, field, replace

from user import payouts
from user.books import trace
from user.fleet import NETWORK
from user.program import PATIENCE_S, Entry, Program, wait_for

STAKE = 50_000 * 10**6


@dataclass(frozen=True)
class Owner:
    name: str
    address: str
    words: str
    row_amounts: set[int] = field(default_factory=set, compare=False)

    def at(self, address: str) -> "Owner":
        """The same owner, paid at another of its addresses."""
        return replace(self, address=address)


Row = tuple[str, Owner, int]
"""A payment's memo, payee and amount."""


class Holder:
    """One device of an owner. Its folder is replaced now and then by a backup or a restore."""

    def __init__(self, program: Program, owner: Owner, folder: str, seed: str) -> None:
        self.program = program
        self.owner = owner
        self.folder = folder
        self._draw = random.Random(seed)
        self._numbers = itertools.count()
        self._usual_s = 0.1
        self._last_payment: Row | None = None

    def wallet(
        self, verb: str, *arguments: str, kill_after_s: float = PATIENCE_S, text: str = "", **about: object
    ) -> Entry:
        """The record has it under its verb, or under `about["kind"]`."""
        kind = str(about.pop("kind", verb))
        about |= {"owner": self.owner.name, "folder": self.folder}
        command = ["wallet", f"--dir={self.folder}", verb, *arguments]
        if kind in ("payout", "amend"):
            return self._run_payout(kind, about, command, kill_after_s)
        return self.program.run(kind, about, command, kill_after_s, text)

    def _run_payout(
        self, kind: str, about: dict[str, object], command: list[str], kill_after_s: float
    ) -> Entry:
        """Follows the advice of the refusals that `payouts.RULES` hold to their causes."""
        entry = self.program.run(kind, about, command, kill_after_s)
        if self.program.is_released or about.get("is_slip"):
            return entry
        if payouts.NEEDS_UPGRADE in entry["error"]:
            self.wallet("upgrade", "--yes", kill_after_s=kill_after_s)
        elif payouts.needs_leave(entry["error"]):
            return self.program.run(kind, about, [*command, "--again"], kill_after_s)
        elif kind != "finish":
            for problem in (payouts.OWED, payouts.UNREPORTED):
                for name in payouts.blamed(entry["error"], problem):
                    self._finish(name, kill_after_s)
        return entry

    def _finish(self, name: str, kill_after_s: float) -> None:
        """Finishes a payout that any folder has begun, by its id alone if this release did."""
        about: dict[str, object] = {"owner": self.owner.name, "folder": self.folder}
        command = ["wallet", f"--dir={self.folder}", "payout", f"--id={name}"]
        if payouts.NEEDS_FILE in self._run_payout("finish", about, command, kill_after_s)["error"]:
            self._run_payout("finish", about, [*command, f"{name}.csv"], kill_after_s)

    def insist(self, verb: str, *arguments: str, **about: object) -> None:
        def succeeds() -> bool:
            entry = self.wallet(verb, *arguments, kill_after_s=PATIENCE_S, text="", **about)
            if entry["code"] == 0:
                # The cap keeps one wait for a stalled group from moving every later kill past the end.
                took_s = min(entry["end_s"] - entry["start_s"], 2 * self._usual_s)
                self._usual_s = 0.8 * self._usual_s + 0.2 * took_s
            return entry["code"] == 0

        wait_for(f"{self.folder} to {verb} {' '.join(arguments)}", succeeds)

    def live(self, others: list[Owner], stop: threading.Event) -> None:
        self.back_up()
        while not stop.wait(self._draw.uniform(0, 0.1)):
            payee = self._draw.choice(others)
            match self._draw.choices(
                ["send", "shared", "payout", "look", "misuse", "move"], [8, 3, 1, 4, 1, 1]
            ):
                case ["send"]:
                    self.send(self._name(), payee, self._draw.randrange(1, 5_000_000))
                case ["shared"]:
                    # Every device of this owner makes these same payments, so they race for the id.
                    number = self._draw.randrange(3) + len(self.program.record) // 100
                    self.send(f"{self.owner.name}-shared-{number}", others[number % len(others)], 7 + number)
                case ["payout"]:
                    self._payout(others)
                case ["look"]:
                    self._interrupt("sync")
                    self.wallet("sync")
                    self.wallet("balance")
                    self.wallet("history")
                case ["misuse"] if self._last_payment:
                    name, paid, amount = self._last_payment
                    self.wallet("send", paid.address, tokens(amount + 1), f"--id={name}", must_fail=True)
                case ["move"]:
                    self._draw.choice([self.back_up, self.go_back, self.restore])()

    def send(self, name: str, payee: Owner, amount: int) -> None:
        arguments = [payee.address, tokens(amount), f"--id={trace({'memo': name, 'amount': amount})}"]
        self._pay("send", [*arguments, f"--memo={name}"], [(name, payee, amount)])
        self._last_payment = (name, payee, amount)

    def restore(self, *options: str) -> None:
        shutil.rmtree(self.program.folder / self.folder, ignore_errors=True)
        self.wallet("restore", f"--network={NETWORK}", *options, text=self.owner.words)

    def watcher(self) -> "Holder":
        """A new watch-only copy."""
        key = self.wallet("view-key")["answer"]["view_key"]
        watcher = Holder(self.program, self.owner, f"{self.owner.name}-watcher", "")
        watcher.wallet("watch", f"--network={NETWORK}", text=key)
        return watcher

    def _payout(self, others: list[Owner]) -> None:
        name, rows = self._sheet(others)
        self._pay("payout", [f"{name}.csv", f"--id={name}"], rows)

    def _sheet(self, others: list[Owner]) -> tuple[str, list[Row]]:
        name = self._name()
        rows = [(f"{name}-{row}", self._draw.choice(others), self.new_amount()) for row in range(8)]
        self.save(name, rows, ",")
        return name, rows

    def new_amount(self) -> int:
        """`payout` takes the same amount to the same address for a repeat, and refuses it."""
        amount = self._draw.randrange(1, 9999)
        while amount in self.owner.row_amounts:
            amount += 9999
        self.owner.row_amounts.add(amount)
        return amount

    def save(self, name: str, rows: list[Row], separator: str) -> None:
        table = [("address", "amount", "memo"), *((to.address, tokens(n), memo) for memo, to, n in rows)]
        lines = [separator.join(cells) + "\n" for cells in table]
        (self.program.folder / f"{name}.csv").write_text("".join(lines))

    def _pay(self, verb: str, arguments: list[str], rows: list[Row]) -> None:
        pays = paying(rows)
        while self.owner.words and self._draw.random() < 0.45:
            self._interrupt(verb, *arguments, pays=pays)
            moves: list[Callable[[], None]] = [lambda: None, self.go_back, self.restore]
            self._draw.choices(moves, [6, 2, 1])[0]()
        self.insist(verb, *arguments, pays=pays)

    def _interrupt(self, verb: str, *arguments: str, **about: object) -> None:
        self.wallet(
            verb, *arguments, kill_after_s=self._draw.uniform(0.1, 1) * self._usual_s, text="", **about
        )

    def back_up(self) -> None:
        self._copy(self.folder, f"{self.folder}-backup")

    def go_back(self) -> None:
        self._copy(f"{self.folder}-backup", self.folder)

    def _copy(self, source: str, target: str) -> None:
        shutil.rmtree(self.program.folder / target, ignore_errors=True)
        sockets = shutil.ignore_patterns("*.sock")
        shutil.copytree(self.program.folder / source, self.program.folder / target, ignore=sockets)
        self.program.note("copy", {"owner": self.owner.name, "folder": target, "from": source})

    def _name(self) -> str:
        return f"{self.folder.replace('/', '-')}-{next(self._numbers)}"


class Bungler(Holder):
    """A holder who also edits payouts, gets their ids wrong, and thinks better of payments."""

    def _payout(self, others: list[Owner]) -> None:
        name, rows = self._sheet(others)
        right = [f"{name}.csv", f"--id={name}"]
        is_wrong = self._draw.random() < 0.4
        if is_wrong:
            # Otherwise nearly every kill would leave either no payout, or a paid one.
            self.wallet("payout", *right, "--hold", kind="amend", adds=paying(rows))
        if not is_wrong or self._draw.random() < 0.5:
            self._interrupt("payout", *right, pays=paying(rows))
        self._lose_track()
        if is_wrong:
            return self._correct(name, rows, self._draw.choice(others))
        self._draw.shuffle(rows)
        self.save(name, rows, self._draw.choice(",;\t"))
        slip = self._draw.choice([[], [f"--id={name}x"]])
        if self.wallet("payout", f"{name}.csv", *slip, pays=paying(rows), is_slip=True)["code"]:
            self.insist("payout", *right, pays=paying(rows))
            self._lose_track()
            self.wallet("payout", f"{name}.csv", *slip, pays=paying(rows), is_slip=True)
            memo, payee, amount = rows[0]
            self.save(name, [(memo, payee, amount + 1), *rows[1:]], ",")
            self.wallet("payout", *right, must_fail=True)
        else:
            self.wallet("payout", *right, pays=paying(rows), is_slip=True)

    def _correct(self, name: str, rows: list[Row], payee: Owner) -> None:
        """Replaces a row of a payout that may or may not exist, or have paid it."""
        (wrong, wrong_payee, _), *kept = rows
        # An amendment gives no address a further row.
        has_row = any(to == payee for _, to, _ in kept)
        fixed = [(f"{wrong}-fixed", wrong_payee if has_row else payee, self.new_amount()), *kept]
        self.save(f"{name}-fixed", fixed, ",")
        words, file = [f"{name}-fixed.csv", f"--id={name}", "--amend"], name
        about = {"kind": "amend", "drops": wrong, "adds": paying(fixed[:1])}
        self._interrupt("payout", *words, **about)

        def is_decided() -> bool:
            nonlocal file, rows
            entry = self.wallet("payout", *words, kill_after_s=PATIENCE_S, text="", **about)
            if entry["code"] == 0:
                file, rows = f"{name}-fixed", fixed
            return (
                not entry["code"] or payouts.TOO_LATE in entry["error"] or payouts.UNKNOWN in entry["error"]
            )

        wait_for(f"{self.folder} to amend {name}", is_decided)
        self._lose_track()
        self.insist("payout", f"{file}.csv", f"--id={name}", pays=paying(rows))

    def send(self, name: str, payee: Owner, amount: int) -> None:
        if "shared" in name or self._draw.random() < 0.6:
            return super().send(name, payee, amount)
        arguments = [payee.address, tokens(amount), f"--id={name}", f"--memo={name}"]
        self._interrupt("send", *arguments, pays=paying([(name, payee, amount)]))
        # The backup now holds the order, and must not pay it when it is put back after the `cancel`.
        self.back_up()
        self._lose_track()
        self.wallet("cancel", name, order=name)
        self._lose_track()
        self.wallet("address", "--fresh")

    def _lose_track(self) -> None:
        moves: list[Callable[[], None]] = [lambda: None, self.go_back, self.restore]
        self._draw.choice(moves)()


def paying(rows: list[Row]) -> list[dict[str, object]]:
    return [{"memo": memo, "to": payee.name, "amount": amount} for memo, payee, amount in rows]


def tokens(amount: int) -> str:
    return f"{amount // 10**6}.{amount % 10**6:06}"
