"""Runs `thistle` commands, and records each with its answer."""

import json
import os
import subprocess
import threading
import time
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any, NotRequired, TypedDict

from user.wires import Wires

# No passphrase, so that a kill lands in the payment and not in the key stretching before it.
ENVIRONMENT = os.environ | {"THISTLE_PASSPHRASE": ""}
PATIENCE_S = 180
KILLED = -9
"""The code of a command that was killed, and of a request that got no answer."""
NO_TIME = {"secs": 0, "nanos": 0}
PLAIN_LINKS = {"delay": NO_TIME, "spread": NO_TIME, "loss": 0, "is_hasty": False} | {
    name: list[str]() for name in ("insiders", "cuts", "far_clients")
}


class Entry(TypedDict):
    """A command, a request, a fault, or a statement by the driver. `about` says what the driver meant by it.

    A request's `code` is 0 for a 2xx answer, and otherwise its status.
    """

    kind: str
    about: dict[str, Any]
    start_s: float
    end_s: float
    arguments: list[str]
    code: int
    answer: Any
    error: str
    failure: NotRequired[str]
    """The `code` that a command has printed, or nothing. Requests and earlier releases lack the field."""


class StuckError(Exception):
    """Something that must happen did not, in far more time than it needs."""


def wait_for(what: str, condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        if time.monotonic() > deadline:
            raise StuckError(f"gave up after {PATIENCE_S} s on: {what}")
        time.sleep(0.2)


def _host(arguments: list[str]) -> str:
    """Each folder is a host."""
    return next((word.removeprefix("--dir=") for word in arguments if word.startswith("--dir=")), "")


class Program:
    def __init__(self, path: Path, folder: Path, wires: Wires | None = None) -> None:
        self.path = path
        self.is_released = False
        """Whether `path` is an earlier release, whose balances are held to nothing."""
        self.kept_releases: dict[str, Path] = {}
        """The folders that stay with an earlier release, whatever `path` is."""
        self.wires = wires
        self.folder = folder
        self.record: list[Entry] = []
        self._lock = threading.Lock()

    def command(self, arguments: list[str]) -> list[str]:
        return [str(self.kept_releases.get(_host(arguments), self.path)), *arguments]

    def start(self, arguments: list[str], log: Path) -> subprocess.Popen[bytes]:
        with log.open("ab") as output:
            return subprocess.Popen(
                self.command(arguments),
                cwd=self.folder,
                env=ENVIRONMENT,
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                group=self._group(arguments),
            )

    def start_liar(self, folder: str, seeds: list[list[int]]) -> subprocess.Popen[bytes]:
        """The lab's node on a node's own folder. It colludes with the holders of `seeds`."""
        (dial := self.folder / folder / "dial").touch()
        with (self.folder / folder / "node.log").open("ab") as output:
            liar = subprocess.Popen(
                [self.path.with_name("thistle-lab"), "node-process", folder, dial],
                cwd=self.folder,
                stdin=subprocess.PIPE,
                stdout=output,
                stderr=output,
                group=self._group([f"--dir={folder}"]),
                bufsize=0,
            )
        assert liar.stdin
        liar.stdin.write(json.dumps([PLAIN_LINKS, {"Lying": seeds}]).encode() + b"\n")
        return liar

    def run(
        self,
        kind: str,
        about: Mapping[str, object],
        arguments: list[str],
        kill_after_s: float = PATIENCE_S,
        text: str = "",
    ) -> Entry:
        start_s = time.monotonic()
        pipe = subprocess.PIPE
        command = self.command([*arguments, "--json"])
        is_old = self.is_released or _host(arguments) in self.kept_releases
        with subprocess.Popen(
            command,
            cwd=self.folder,
            env=ENVIRONMENT,
            stdin=pipe,
            stdout=pipe,
            stderr=pipe,
            text=True,
            group=self._group(arguments),
        ) as process:
            try:
                output, error = process.communicate(text, timeout=kill_after_s)
            except subprocess.TimeoutExpired:
                process.kill()
                output, error = process.communicate()
        # A command may be killed after it has told its outcome.
        is_whole = process.returncode >= 0 or output.endswith(("}\n", "]\n"))
        answer = json.loads(output) if output and is_whole else None
        failure = answer.get("code", "") if isinstance(answer, dict) else ""
        if isinstance(answer, dict) and answer.keys() == {"code", "message"}:
            answer = None
        entry = self._entry(kind, about, start_s)
        entry.update({"arguments": arguments, "code": process.returncode, "answer": answer, "error": error})
        if not is_old:
            entry["failure"] = failure
        return self._keep(entry)

    def answered(
        self,
        kind: str,
        about: Mapping[str, object],
        start_s: float,
        arguments: list[str],
        code: int,
        answer: object,
        error: str,
    ) -> Entry:
        entry = self._entry(kind, about, start_s)
        entry.update({"arguments": arguments, "code": code, "answer": answer, "error": error})
        return self._keep(entry)

    def note(self, kind: str, about: Mapping[str, object], start_s: float | None = None) -> None:
        self._keep(self._entry(kind, about, start_s or time.monotonic()))

    def _group(self, arguments: list[str]) -> int | None:
        return self.wires.group(_host(arguments)) if self.wires else None

    def _entry(self, kind: str, about: Mapping[str, object], start_s: float) -> Entry:
        return Entry(
            kind=kind,
            about={**about, "released": True} if self.is_released else dict(about),
            start_s=start_s,
            end_s=time.monotonic(),
            arguments=[],
            code=0,
            answer=None,
            error="",
        )

    def _keep(self, entry: Entry) -> Entry:
        with self._lock, (self.folder / "record.jsonl").open("a") as file:
            self.record.append(entry)
            print(json.dumps(entry), file=file)
        return entry
