"""Five copies of one wallet: two served, two that take commands, and one that only watches."""

import itertools
import json
import random
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from copies.firm import Copy, Town
from user.people import Holder, Owner, tokens
from user.program import Entry, wait_for
from user.till import Till

Rows = dict[str, tuple[str, int]]
"""By memo: the address or request, and the amount."""


class Office:
    def __init__(self, town: Town, owner: Owner) -> None:
        self.program = town.stage.program
        self.copies = town.found(owner)
        self.watcher = town.watch(self.copies)
        holder = Holder(self.program, owner, f"{owner.name}-restored", "")
        holder.restore()
        holder.back_up()
        self.copies.append(Copy(holder, town.payee.owner))
        self.servers = [copy for copy in self.copies if copy.till]
        self.numbers = itertools.count(1000)
        self._payee = town.payee
        self._locks = {holder.folder: threading.Lock() for holder in [town.payee, *self.holders()]}

    def holders(self) -> list[Holder]:
        return [copy.holder for copy in [*self.copies, self.watcher]]

    @contextmanager
    def any_copy(self, draw: random.Random) -> Iterator[Copy]:
        """Mostly a server. A folder takes one command at a time."""
        (copy,) = draw.choices(self.copies, [3 if copy.till else 1 for copy in self.copies])
        if copy.till:
            yield copy
        else:
            with self._locks[copy.holder.folder]:
                yield copy

    def move(self, draw: random.Random) -> None:
        """A folder that takes commands is backed up, or returns from its backup or the words."""
        holder = draw.choice([copy.holder for copy in self.copies if not copy.till])
        with self._locks[holder.folder]:
            draw.choice([holder.back_up, holder.go_back, holder.restore])()

    def fresh_address(self) -> str:
        """Each story has its own, or an unfinished payout would stop all others."""
        tries: list[Entry] = []

        def succeeds() -> bool:
            tries.append(self._payee.wallet("address", "--fresh"))
            return tries[-1]["code"] == 0

        with self._locks[self._payee.folder]:
            wait_for("a fresh address", succeeds)
        return str(tries[-1]["answer"]["address"])

    def pay_out(self, copy: Copy, name: str, mode: str, rows: Rows, **about: Any) -> Entry:  # noqa: ANN401
        """A server is also given `about["after_refusal"]`, and is asked with `about["token"]`."""
        about |= {"id": name, "mode": mode, "rows": {memo: amount for memo, (_, amount) in rows.items()}}
        if till := copy.till:
            body: dict[str, object] = {"id": name, "mode": mode}
            if rows:
                body["rows"] = [{"to": to, "amount": n, "memo": memo} for memo, (to, n) in rows.items()]
            if about.get("after_refusal"):
                body["after_refusal"] = about["after_refusal"]
            return till.bearing(about.get("token", "full")).request("payout", "payouts", body, **about)
        arguments = [f"--id={name}", *([] if mode == "pay" else [f"--{mode}"])]
        if rows:
            lines = [f"{to},{tokens(amount)},{memo}\n" for memo, (to, amount) in rows.items()]
            file = self.program.folder / f"rows{next(self.numbers)}.csv"
            file.write_text("".join(["address,amount,memo\n", *lines]))
            arguments += [file.name, "--decimal=point"]
        return copy.run("payout", *arguments, **about)

    def end(self, name: str, draw: random.Random) -> None:
        def succeeds() -> bool:
            with self.any_copy(draw) as copy:
                if copy.till:
                    return copy.till.request("end", "payouts/end", {"id": name}, id=name)["code"] == 0
                return copy.run("cancel", name, "--for-good", kind="end", id=name)["code"] == 0

        wait_for(f"{name} to end", succeeds)


def till_of(copy: Copy) -> Till:
    assert copy.till
    return copy.till


def body_of(entry: Entry) -> dict[str, Any]:
    """What a server has answered, whatever its status, or what a command has printed."""
    is_problem = entry["code"] >= 400 and entry["error"].startswith("{")
    return dict(json.loads(entry["error"]) if is_problem else entry["answer"] or {})
