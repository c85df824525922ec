"""A client that keeps paying through whichever nodes it is told are ready, as one behind a load balancer does."""

import http.client
import json
import random
import ssl
import threading
import time
from collections.abc import Callable

from sandbox import Json, eventually


def request(
    address: str, tls: ssl.SSLContext | None, path: str, body: Json | None = None, token: str = ""
) -> tuple[int, str]:
    """The status and the text of the answer. The status is 0 if there was none."""
    connection = http.client.HTTPConnection(address, 7402, timeout=30)
    if tls:
        connection = http.client.HTTPSConnection(address, 7402, timeout=30, context=tls)
    headers = {"Content-Type": "application/json"} | ({"Authorization": f"Bearer {token}"} if token else {})
    try:
        connection.request("POST" if body else "GET", path, json.dumps(body) if body else None, headers)
        answer = connection.getresponse()
        return answer.status, answer.read().decode()
    except (OSError, http.client.HTTPException) as error:
        return 0, repr(error)
    finally:
        connection.close()


class Payer:
    def __init__(self, addresses: Callable[[], list[str]], tls: ssl.SSLContext | None = None, token: str = "") -> None:
        self.addresses, self.tls, self.token = addresses, tls, token
        self.paid = 0
        # The requests that got no answer, and those that were told to try again.
        self.unanswered: list[str] = []
        self.retries = 0
        self.paying = threading.Lock()
        self.ask("/v1/accounts", {"id": 1, "allow_negative": True})
        self.ask("/v1/accounts", {"id": 2})
        threading.Thread(target=self.keep_paying, daemon=True).start()

    def ask(self, path: str, body: Json | None = None) -> Json:
        def attempt() -> Json | None:
            if not (addresses := self.addresses()):
                return None
            status, text = request(random.choice(addresses), self.tls, path, body, self.token)
            if status == 0:
                self.unanswered.append(text)
            elif status in (429, 503, 504):
                self.retries += 1
            else:
                assert status < 300, text
                return dict(json.loads(text))
            return None

        return eventually(f"an answer to {path}", attempt)

    def keep_paying(self) -> None:
        legs = [{"account": 1, "amount": -1}, {"account": 2, "amount": 1}]
        while True:
            with self.paying:
                assert self.ask("/v1/transfers", {"id": str(self.paid), "legs": legs})["status"] == "committed"
                self.paid += 1
            time.sleep(0.02)

    def check(self, step: str) -> None:
        """Waits for one more transfer, and checks that the books have each that was acknowledged, once."""
        before = self.paid
        eventually(f"a transfer after: {step}", lambda: self.paid > before + 1)
        with self.paying:
            assert int(self.ask("/v1/accounts/2")["balance"]) == self.paid
        print(f"{step}: {self.paid} transfers so far, {self.retries} retried, {len(self.unanswered)} unanswered")
