"""One served copy of a wallet, with the receiver of its webhook. Both record all that passes."""

import base64
import hmac
import http.client
import itertools
import json
import random
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from copy import copy as shallow_copy
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any, cast

from user.books import trace
from user.people import Holder
from user.program import KILLED, PATIENCE_S, Entry, StuckError, wait_for

# A run has a network namespace of its own, so any port under the kernel's own range is free.
PORTS = itertools.count(7420)


class Till:
    def __init__(
        self,
        holder: Holder,
        seed: str,
        minted: dict[str, str],
        refusals: dict[str, str],
        daily_tokens: int = 0,
    ) -> None:
        """With `daily_tokens`, its requests bear a token that has that limit."""
        self.holder = holder
        self.minted = minted
        """The shop's own database: the id of each order that does not go by its name."""
        self.refusals = refusals
        """The last refusal of each id, which a clerk names to ask again."""
        self._program = holder.program
        self._shop = holder.program.folder / holder.folder / "shop"
        self._draw = random.Random(seed)
        self._port = next(PORTS)
        self._token = ""
        self._daily_tokens = daily_tokens
        self._secrets: set[bytes] = set()
        self._is_up = threading.Event()
        self._posts = threading.Condition()
        self._receipts: set[str] = set()
        self._receiver = self._receive()
        self._process = self._spawn()

    def request(self, kind: str, path: str, body: object = None, **about: object) -> Entry:
        """The client gives up after `about["hang_up_s"]`, if there is one."""
        start_s, is_up = time.monotonic(), self._is_up.is_set()
        patience_s = cast(float, about.get("hang_up_s") or PATIENCE_S)
        down = (KILLED, None, "the server is down")
        code, answer, error = self._call(path, body, patience_s) if is_up else down
        return self._record(kind, about | {"was_up": is_up}, start_s, path, code, answer, error)

    def bearing(self, token: str) -> "Till":
        """A client with another of the server's tokens, for one request: a restore replaces them."""
        client = shallow_copy(self)
        # The file is missing only while the server is down.
        with suppress(FileNotFoundError):
            client._token = ""
            client._token = (self._shop / f"{token}.token").read_text().strip()
        return client

    def events(self, **about: object) -> list[dict[str, Any]] | None:
        """The whole list, if one run of the server gave all its pages."""
        start_s, process, events = time.monotonic(), self._process, list[dict[str, Any]]()
        while True:
            code, page, _ = self._call(f"events?after={events[-1]['sequence'] if events else 0}&limit=1000")
            if code or process is not self._process or process.returncode is not None:
                return None
            if not page["events"]:
                self._record("events", about, start_s, "events", 0, {"events": events}, "")
                return events
            events += page["events"]

    def await_receipt(self, name: str) -> None:
        """Returns the moment that the webhook has told of it."""
        with self._posts:
            if not self._posts.wait_for(lambda: name in self._receipts, PATIENCE_S):
                raise StuckError(f"gave up after {PATIENCE_S} s on: {self.holder.folder} to post {name}")

    def await_posts(self, **about: object) -> None:
        """Until the receiver has taken every event that is listed now."""
        events = self.events(**about) or []

        def has_posted() -> bool:
            status = self.request("status", "status")["answer"]
            return bool(status and status["webhook"]["delivered"] >= len(events))

        wait_for(f"{self.holder.folder} to post its events", has_posted)

    def await_start(self) -> None:
        def answers() -> bool:
            if self._process.poll() is not None:
                self._note_death()
                self._process = self._spawn()
            return self._call("events?limit=1")[0] != KILLED

        wait_for(f"{self.holder.folder} to serve", answers)
        self._token = (
            (self._shop / ("limited.token" if self._daily_tokens else "full.token")).read_text().strip()
        )
        secret = (self._shop / "webhook.secret").read_text().strip()
        self._secrets.add(base64.b64decode(secret.removeprefix("whsec_")))
        self._is_up.set()

    def suffer(self, stop: threading.Event) -> None:
        """Crashes, and comes back from its folder, a backup, the seed words, or without its books."""
        moves: list[Callable[[], None]] = [
            lambda: None,
            self.holder.back_up,
            self.holder.go_back,
            self.holder.restore,
            lambda: shutil.rmtree(self._shop / "books"),
        ]
        while not stop.wait(self._draw.uniform(2, 10)):
            if self._draw.random() < 0.2:
                with self.paused():
                    time.sleep(2)
            else:
                self.stop(self._draw.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM]))
                self._draw.choice(moves)()
                self.start()

    @contextmanager
    def paused(self) -> Iterator[None]:
        self._process.send_signal(signal.SIGSTOP)
        yield
        self._process.send_signal(signal.SIGCONT)

    def start(self) -> None:
        self._process = self._spawn()
        self.await_start()

    def kill(self) -> None:
        self.stop(signal.SIGKILL)

    def stop(self, how: signal.Signals) -> None:
        if self._process.poll() is not None:
            self._note_death()
        self._is_up.clear()
        start_s = time.monotonic()
        self._process.send_signal(how)
        wait_for(f"{self.holder.folder} to stop", lambda: self._process.poll() is not None)
        self._program.note(
            "fault", {"fault": how.name, "folder": self.holder.folder, "no_quorum": False}, start_s
        )

    def close(self) -> None:
        self._process.kill()
        self._process.wait()
        self._receiver.shutdown()
        self._receiver.server_close()

    def _spawn(self) -> subprocess.Popen[bytes]:
        folder = self.holder.folder
        options = [
            f"--listen=127.0.0.1:{self._port}",
            f"--webhook=http://127.0.0.1:{self._receiver.server_port}/",
        ]
        options += [f"--daily-limit=limited={self._daily_tokens}"] if self._daily_tokens else []
        return self._program.start(
            ["wallet", f"--dir={folder}", "serve", *options], self._program.folder / f"{folder}.log"
        )

    def _note_death(self) -> None:
        what = f"the server of {self.holder.folder} ended by itself with {self._process.returncode}"
        self._program.note("failure", {"what": what})

    def _call(self, path: str, body: object = None, patience_s: float = PATIENCE_S) -> tuple[int, Any, str]:
        connection = http.client.HTTPConnection("127.0.0.1", self._port, timeout=patience_s)
        headers = {"authorization": f"Bearer {self._token}", "content-type": "application/json"}
        try:
            if body is None:
                connection.request("GET", f"/v1/{path}", headers=headers)
            else:
                connection.request("POST", f"/v1/{path}", json.dumps(body).encode(), headers)
            response = connection.getresponse()
            text = response.read().decode()
        except (OSError, http.client.HTTPException) as error:
            return KILLED, None, str(error)
        finally:
            connection.close()
        return (0, json.loads(text), "") if response.status < 300 else (response.status, None, text)

    def _record(
        self,
        kind: str,
        about: dict[str, object],
        start_s: float,
        path: str,
        code: int,
        answer: object,
        error: str,
    ) -> Entry:
        about |= {"owner": self.holder.owner.name, "folder": self.holder.folder}
        return self._program.answered(kind, about, start_s, [path], code, answer, error)

    def _receive(self) -> ThreadingHTTPServer:
        till = self

        class Receiver(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                start_s = time.monotonic()
                body = self.rfile.read(length := int(self.headers["content-length"]))
                if len(body) < length or not till._is_up.wait(PATIENCE_S):
                    return
                name = self.headers["webhook-id"]
                signed = f"{name}.{self.headers['webhook-timestamp']}.".encode() + body
                good = [
                    "v1," + base64.b64encode(hmac.digest(key, signed, "sha256")).decode()
                    for key in list(till._secrets)
                ]
                is_taken = till._draw.random() > 0.005
                about = {
                    "webhook_id": name,
                    "signed": self.headers["webhook-signature"] in good,
                    "taken": is_taken,
                }
                till._record("webhook", about, start_s, "webhook", 0, json.loads(body), "")
                with till._posts:
                    events = json.loads(body)["events"]
                    till._receipts |= {trace(event) for event in events if event["type"] == "received"}
                    till._posts.notify_all()
                with suppress(OSError):
                    self.send_response_only(204 if is_taken else 500)
                    self.end_headers()

        receiver = ThreadingHTTPServer(("127.0.0.1", next(PORTS)), Receiver)
        threading.Thread(target=receiver.serve_forever, daemon=True).start()
        return receiver
