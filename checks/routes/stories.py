"""What clerks do with one request, and with one proposal. Every entry names its story."""

import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from urllib.parse import quote

from routes.office import Office, Rows, body_of, till_of
from user.people import tokens
from user.program import Entry, wait_for

Act = Callable[[], object]
GAPS_S = [0, 0, 0.01, 0.05, 0.15, 0.4]


def _at_once(acts: list[Act], draw: random.Random) -> None:
    def later(act: Act, gap_s: float) -> None:
        time.sleep(gap_s)
        act()

    with ThreadPoolExecutor(len(acts)) as pool:
        list(pool.map(later, acts, draw.choices(GAPS_S, k=len(acts))))


class Bill:
    """Nothing here gives `again`, or sends under an id of its own. So the request may be paid once."""

    def __init__(self, office: Office, draw: random.Random) -> None:
        self._office, self._draw = office, draw
        self._amount = next(office.numbers)
        self._memo, self._address = f"bill{self._amount}", office.fresh_address()
        self._uri = f"thistle:{self._address}?amount={tokens(self._amount)}&memo={self._memo}"
        about: dict[str, object] = {"story": self._memo}
        if draw.random() < 0.15:
            expiry = int(time.time()) + draw.choice([-1, 1, 3])
            self._uri += f"&req-expires={expiry}"
            about["expires_s"] = expiry - time.time() + time.monotonic()
        self._id = ""
        wait_for(f"the id of {self._memo}", self._read)
        office.program.note("request", about | {"id": self._id})
        self._names = [f"{self._memo}-first", f"{self._memo}-second"]
        self._used: set[str] = set()
        self._refusals: dict[str, str] = {}

    def tell(self) -> None:
        draw = self._draw
        acts: list[Act] = [
            *[self._send] * 4,
            *[partial(self._pay_out, "pay", "request")] * 2,
            partial(self._pay_out, "pay", "none"),
            partial(self._pay_out, "hold", "request"),
            partial(self._pay_out, "amend", "request"),
            partial(self._pay_out, "amend", "other"),
            partial(self._cancel, self._id),
            partial(self._cancel, self._names[0]),
            self._find,
            self._prove,
        ]
        for _ in range(draw.randint(2, 5)):
            _at_once(draw.choices(acts, k=draw.randint(1, 3)), draw)
        for name in sorted(self._used):
            self._office.end(name, draw)
        if draw.random() < 0.5:
            self._send()
        self._find()
        self._prove()

    def _read(self) -> bool:
        till = till_of(self._draw.choice(self._office.servers))
        self._id = body_of(till.request("read", f"request?text={quote(self._uri)}")).get("payment_id", "")
        return bool(self._id)

    def _send(self) -> None:
        about = self._about() | {"id": self._memo}
        with self._office.any_copy(self._draw) as copy:
            if copy.till:
                body = {"id": self._id, "to": self._uri, "amount": self._amount}
                if asks_again := self._id in self._refusals and self._draw.random() < 0.7:
                    body["after_refusal"] = self._refusals[self._id]
                entry = copy.till.request("send", "payments", body, asks_again=asks_again, **about)
            else:
                entry = copy.run("send", self._uri, asks_again=True, **about)
        self._keep_refusal(self._id, entry)

    def _pay_out(self, mode: str, which: str) -> None:
        (name,) = self._draw.choices(self._names, [3, 1])
        self._used.add(name)
        rows: dict[str, Rows] = {
            "request": {self._memo: (self._uri, self._amount)},
            "other": {f"{name}/other": (self._address, 7)},
            "none": {},
        }
        about = self._about() | {"after_refusal": self._refusals.get(name) if mode == "pay" else None}
        with self._office.any_copy(self._draw) as copy:
            self._keep_refusal(name, self._office.pay_out(copy, name, mode, rows[which], **about))

    def _cancel(self, name: str) -> None:
        with self._office.any_copy(self._draw) as copy:
            copy.cancel(name, **self._about())

    def _find(self) -> None:
        self._draw.choice([*self._office.servers, self._office.watcher]).find(self._id, story=self._memo)

    def _prove(self) -> None:
        till = till_of(self._draw.choice([*self._office.servers, self._office.watcher]))
        till.request("prove", f"proof?id={self._id}", id=self._id, story=self._memo)

    def _about(self) -> dict[str, object]:
        """Some commands are killed."""
        haste = {"kill_after_s": self._draw.uniform(0.02, 0.6)} if self._draw.random() < 0.2 else {}
        return {"story": self._memo, **haste}

    def _keep_refusal(self, name: str, entry: Entry) -> None:
        if refusal := body_of(entry).get("refusal"):
            self._refusals[name] = refusal


class Proposal:
    """The hold token proposes and amends, while the owner approves as docs/payouts.md says."""

    def __init__(self, office: Office, draw: random.Random) -> None:
        self._office, self._draw = office, draw
        self._name, self._address = f"proposal{next(office.numbers)}", office.fresh_address()

    def tell(self) -> None:
        self._propose("hold")
        amend = partial(self._propose, "amend")
        acts: list[Act] = [self._approve, self._approve, amend, amend, self._cancel]
        for _ in range(self._draw.randint(1, 3)):
            _at_once(self._draw.choices(acts, k=self._draw.randint(2, 3)), self._draw)
        self._office.end(self._name, self._draw)

    def _propose(self, mode: str) -> None:
        number = next(self._office.numbers)
        self._ask(mode, {f"{self._name}/{number}": (self._address, number)}, token="hold")

    def _approve(self) -> None:
        office, name = self._office, self._name
        listed = body_of(till_of(self._draw.choice(office.servers)).request("list", "payouts"))
        refusal = next((it.get("refusal") for it in listed.get("payouts", []) if it["id"] == name), None)
        if not refusal:
            return
        reader = self._draw.choice([*office.servers, office.watcher])
        if (seen := office.pay_out(reader, name, "status", {}, story=name))["code"] == 0:
            approved = [row["memo"] for row in seen["answer"]["results"]]
            self._ask("pay", {}, after_refusal=refusal, approved=approved)

    def _cancel(self) -> None:
        self._draw.choice(self._office.servers).cancel(self._name, story=self._name)

    def _ask(self, mode: str, rows: Rows, **about: object) -> None:
        server = self._draw.choice(self._office.servers)
        self._office.pay_out(server, self._name, mode, rows, story=self._name, **about)
