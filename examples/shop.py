"""A shop in one file: bill an order, wait until it is paid, and optionally refund it.

Usage: THISTLE_TOKEN=$(cat WALLET/shop/full.token) python3 shop.py URL ORDER UNITS [REFUND_ADDRESS]
It can be killed and run again at any point: no step happens twice.
"""

import json
import os
import sys
import time
import urllib.error
import urllib.request
from typing import Any


class OtherBooksError(Exception):
    """The cursor is from another copy of the wallet, whose events came in another order."""


def call(url: str, body: dict[str, Any] | None = None) -> Any:
    """Repeats a request until it has a definite answer, which is always safe."""
    headers = {"Authorization": f"Bearer {os.environ['THISTLE_TOKEN']}", "Content-Type": "application/json"}
    request = urllib.request.Request(url, json.dumps(body).encode() if body else None, headers)
    while True:
        try:
            with urllib.request.urlopen(request, timeout=60) as response:
                return json.load(response)
        except OSError as error:
            if isinstance(error, urllib.error.HTTPError) and error.code < 500:
                if error.code == 409 and "/v1/events?" in url:
                    raise OtherBooksError from error
                # A proxy's own error has no JSON, and says nothing about the money.
                is_the_wallets = error.headers.get_content_type() == "application/json"
                sys.exit(json.load(error)["message"] if is_the_wallets else f"The wallet was not reached: {error}")
            print(f"Trying again: {error}", file=sys.stderr)
            time.sleep(1)


def main(url: str, order: str, units: str, refund_to: str | None = None) -> None:
    """Runs one order from its invoice to its refund."""
    # The cursor is taken first, so that no payment can fall between the invoice and the events.
    cursor = call(f"{url}/v1/status")["next"]
    terms = {"reference": order, "amount": int(units)}
    invoice = call(f"{url}/v1/invoices", terms)
    while invoice["status"] == "unknown" and not invoice["uri"]:
        time.sleep(1)
        invoice = call(f"{url}/v1/invoices", terms)
    if invoice["uri"]:
        print(f"Please pay {invoice['uri']}", flush=True)

    while invoice["status"] != "paid":
        try:
            page = call(f"{url}/v1/events?after={cursor}&wait=30")
        except OtherBooksError:
            page = {"events": [], "next": 0}
        cursor = page["next"]
        for event in page["events"]:
            if event.get("invoice") and event["invoice"]["reference"] == order:
                invoice = event["invoice"]
    print(f"Order {order} is paid, and the payer cannot take it back.")

    if refund_to:
        receipt = call(f"{url}/v1/payments", {"id": f"refund-{order}", "to": refund_to, "amount": invoice["amount"]})
        print(f"Refunded in transaction {receipt['transaction']}")


if __name__ == "__main__":
    if len(sys.argv) not in (4, 5) or "THISTLE_TOKEN" not in os.environ:
        sys.exit(__doc__)
    main(*sys.argv[1:])
