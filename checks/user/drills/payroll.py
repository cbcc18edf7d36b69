"""A payout of several batches to one address is stopped, and finished in each way that the manual gives.

Equal rows cannot be traced, so a `Payroll` is outside the books. `payouts.wages` counts its rows.
"""

import itertools
import signal
import time
from collections.abc import Callable, Iterator

from user.drills.aim import Aim
from user.fleet import NETWORK
from user.people import Row, paying, tokens
from user.program import PATIENCE_S, Entry, StuckError, wait_for
from user.stage import Stage

MONTH = "2027-03"
ROWS = 2100
FEWER_ROWS = 1600
"""A run's first transaction pays over half of these. The others wait for its change, and then go together."""
MANY_ROWS = 10_000
"""More than a run has under way at once."""
WAGE = 1000
MOST_TRIES = 120


class Payroll:
    def __init__(self, stage: Stage, name: str, rows: int, has_memos: bool) -> None:
        self._stage = stage
        self._payer, self._payee = stage.create(f"{name}-payer"), stage.create(f"{name}-payee")
        self._rows = [(f"node {number}" if has_memos else "", self._payee, WAGE) for number in range(rows)]
        self._folder = self._payer.name
        # Enough to pay everyone twice.
        stage.treasury.send(f"stake-{name}", self._payer, 3 * rows * WAGE)
        self._insist(self._payer.name, "sync")

    def is_killed_with(self, paid: range, aim: Aim) -> bool:
        self._payout(self._rows, MONTH, kill_after_s=aim.after_s)
        return self._has_paid(paid, aim)

    def is_amended_while_paused(self, aim: Aim) -> bool:
        program = self._stage.program
        command = ["wallet", f"--dir={self._folder}", *self._command(self._rows, MONTH)]
        with program.start(command, program.folder / f"{self._folder}.log") as run:
            try:
                time.sleep(aim.after_s)
                run.send_signal(signal.SIGSTOP)
                if is_hit := self._has_paid(range(MANY_ROWS // 10 + 1), aim):
                    self.amend()
                    run.send_signal(signal.SIGCONT)
                    wait_for("a payout that was amended to end", lambda: run.poll() is not None)
            finally:
                run.kill()
        return is_hit

    def amend_in_place(self) -> None:
        self._folder = self._payer.name
        self.amend()

    def amend(self) -> None:
        """Raises the unpaid wages. If one turns out paid, it cancels the payout and starts again."""
        if not self._raise(self._are("--dry-run", "unknown", "unpaid")):
            self._run(self._folder, "cancel", MONTH)
            wait_for(f"{self._folder} to amend", lambda: self._raise(self._are("--status", "unpaid")))
        self._finish()

    def cut_paid_rows(self) -> None:
        """That is refused, as an amendment too, and the payout is finished by its id."""
        rest = list(itertools.compress(self._rows, self._are("--status", "unpaid")))
        for options in ([], ["--amend"]):
            self._payout(rest, MONTH, *options)
        self._finish()

    def count(self) -> None:
        """Before and after the first folder has gone on with whatever it had under way."""
        owed = [[memo, amount] for memo, _, amount in self._rows]
        for folder in (self._folder, self._payer.name):
            self._insist(folder, "sync")
            self._insist(self._payee.name, "sync")
            history = ["wallet", f"--dir={self._payee.name}", "history"]
            self._stage.program.run("wages", {"owed": owed}, history)

    def _has_paid(self, wanted: range, aim: Aim) -> bool:
        """Goes on in a restored copy, which must find the payout booked and that many rows paid."""
        self._folder = f"{self._payer.name}-restored"
        self._run(self._folder, "restore", f"--network={NETWORK}", text=self._payer.words)
        status = self._payout(self._rows, MONTH, "--status")["answer"]
        paid = status["collected"] if status else -1
        if paid not in wanted:
            (aim.was_early if paid < wanted.start else aim.was_late)()
        return paid in wanted

    def _are(self, option: str, *statuses: str) -> list[bool]:
        """For each row, whether it has one of these."""
        results = (self._payout(self._rows, MONTH, option)["answer"] or {}).get("results", [])
        return [it["status"] in statuses for it in results]

    def _raise(self, chosen: list[bool]) -> bool:
        rows = [
            (memo, to, wage + is_chosen)
            for (memo, to, wage), is_chosen in zip(self._rows, chosen, strict=False)
        ]
        if not rows or self._payout(rows, MONTH, "--amend")["code"]:
            return False
        self._rows = rows
        return True

    def _finish(self) -> None:
        wait_for(
            f"{self._folder} to pay", lambda: not self._run(self._folder, "payout", f"--id={MONTH}")["code"]
        )

    def _payout(self, rows: list[Row], name: str, *options: str, kill_after_s: float = PATIENCE_S) -> Entry:
        return self._run(self._folder, *self._command(rows, name), *options, kill_after_s=kill_after_s)

    def _command(self, rows: list[Row], name: str) -> list[str]:
        self._stage.treasury.save(sheet := f"{self._folder}-{name}", rows, ",")
        return ["payout", f"{sheet}.csv", f"--id={name}"]

    def _insist(self, folder: str, verb: str) -> None:
        wait_for(f"{folder} to {verb}", lambda: not self._run(folder, verb)["code"])

    def _run(self, folder: str, *words: str, kill_after_s: float = PATIENCE_S, text: str = "") -> Entry:
        command = ["wallet", f"--dir={folder}", *words]
        return self._stage.program.run("payroll", {"folder": folder}, command, kill_after_s, text)


def killed(stage: Stage) -> None:
    names = _names("killed")
    ways: list[tuple[Callable[[Payroll], None], int, range]] = [
        (Payroll.amend_in_place, ROWS, range(1, ROWS)),
        (Payroll.amend, ROWS, range(1, ROWS)),
        # The rows that are left could then all pass for paid ones.
        (Payroll.cut_paid_rows, FEWER_ROWS, range(FEWER_ROWS // 2, FEWER_ROWS)),
    ]
    aim = Aim(0.5, 1.2)
    for (way, rows, paid), has_memos in itertools.product(ways, [True, False]):
        payrolls = (Payroll(stage, name, rows, has_memos) for name in names)
        payroll = next(it for it in payrolls if it.is_killed_with(paid, aim))
        way(payroll)
        payroll.count()


def paused(stage: Stage) -> None:
    aim = Aim(0.3, 1.4)
    payrolls = (Payroll(stage, name, MANY_ROWS, has_memos=True) for name in _names("paused"))
    next(it for it in payrolls if it.is_amended_while_paused(aim)).count()


def finished_elsewhere(stage: Stage) -> None:
    """A folder with a waiting order pays new rows, after the other folder has finished a payout."""
    for number in range(6):
        (waiter, other), payee = stage.open(f"waiter{number}"), stage.open_empty(f"paid{number}").owner
        name = f"waiting{number}"
        with stage.cut_off(waiter):
            arguments = [payee.address, tokens(1), f"--id={name}", f"--memo={name}", "--timeout=2"]
            waiter.wallet("send", *arguments, pays=paying([(name, payee, 1)]))
        for holder in (other, waiter):
            name = f"{holder.folder}-payout"
            holder.save(name, rows := [(f"{name}-row", payee, holder.new_amount() + 1)], ",")
            holder.insist("payout", f"{name}.csv", f"--id={name}", pays=paying(rows))


def _names(prefix: str) -> Iterator[str]:
    yield from (f"{prefix}{number}" for number in range(MOST_TRIES))
    raise StuckError(f"too few of {MOST_TRIES} payouts could be stopped halfway")
