"""The data in every fixture, and the requests whose answers are stored with it."""

import http.client
import json
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any
from urllib.parse import quote

import grpc

import features
from bodies import DAY_MS, EURO_ACCOUNTS, Json, transfer
from lab import Lab

sys.path.append(str(Path(__file__).parents[2] / "proto"))
KEYS: Any = grpc.protos("tallydb/v1/keys.proto")

SPLITS = [15, 100, 200]
# One in each range.
LOAD_ACCOUNTS = [7, 70, 170, 270]
ISSUERS = [1, 2, 3, 4, *LOAD_ACCOUNTS]
ACCOUNTS = [*ISSUERS, 10, 11, 20, 30, 40, 50, 60, 110, 120, 210, 300, 2**64 - 1]


def without_times_after(moment: int, answer: Any) -> Any:
    """What is left of an answer without the timestamps that another run would choose anew."""
    if isinstance(answer, list):
        return [without_times_after(moment, item) for item in answer]
    if not isinstance(answer, dict):
        return answer
    times = ("timestamp", "through", "as_of", "ended_at")
    later = [name for name in times if str(answer.get(name)).isdigit() and int(answer[name]) > moment]
    return {name: without_times_after(moment, value) for name, value in answer.items() if name not in later}


class Books:
    def __init__(self, lab: Lab) -> None:
        self.lab = lab
        # Each with the token that made it, unless that was the admin's.
        self.writes: list[tuple[str, Json, str | None]] = []
        # The transfers that got no answer.
        self.doubtful: list[Json] = []
        self.commits: list[Any] = []
        self.tokens: list[str] = []
        self.tenants: dict[int, str] = {}
        # Some moments while the books were filled. The last is when they were full.
        self.moments: list[int] = []

    def write(self, path: str, body: Json, status: int = 200, token: str | None = None) -> Any:
        found, answer = self.lab.ask("POST", path, body, token)
        assert found == status or (status, found) == (200, 201), (path, body, found, answer)
        self.writes.append((path, body, token))
        return answer

    def try_transfer(self, body: Json) -> None:
        try:
            is_committed = self.lab.send("POST", "/v1/transfers", body)[0] == 200
        except (OSError, http.client.HTTPException):
            is_committed = False
        if is_committed:
            self.writes.append(("/v1/transfers", body, None))
        else:
            self.doubtful.append(body)

    def commit(self, **fields: object) -> None:
        request = KEYS.CommitRequest(**fields)
        answer = KEYS.CommitResponse.FromString(self.lab.call("Commit", request.SerializeToString()))
        assert answer.status == "committed", answer
        self.commits.append(request)

    def note_moment(self) -> None:
        self.moments.append(int(self.lab.ask("GET", "/v1/accounts/1")[1]["timestamp"]))

    def fill(self, midway: Callable[[], object] = lambda: None) -> None:
        self.fill_as_format_9(midway)
        self.fill_features()

    def fill_features(self) -> None:
        features.fill(self.write)
        self.note_moment()

    def fill_as_format_9(self, midway: Callable[[], object] = lambda: None) -> None:
        for account in ACCOUNTS:
            currency = "EUR" if account in EURO_ACCOUNTS else "USD"
            self.write("/v1/accounts", {"id": str(account), "currency": currency, "allow_negative": account in ISSUERS})
        for account in SPLITS:
            self.lab.ask("POST", "/v1/admin/split", {"account": account})
        self.fill_transfers()
        self.commit(id="first", writes=[{"key": b"a", "value": b"1"}, {"key": b"gone", "value": b""}])
        self.note_moment()
        midway()
        self.fill_holds()
        self.fill_accounts()
        self.commit(
            snapshot=self.moments[0],
            reads=[b"a"],
            scans=[{"start": b"b", "end": b"h"}],
            writes=[{"key": b"a", "value": b"2"}, {"key": b"gone"}, {"key": b"\xff\x00", "value": bytes(range(256))}],
            transfer={"id": "with keys", "legs": [{"account": 10, "amount": -9}, {"account": 210, "amount": 9}]},
        )
        self.note_moment()

    def fill_transfers(self) -> None:
        def pay(body: Json, status: int = 200) -> None:
            self.write("/v1/transfers", body, status)

        pay(transfer("funding", {1: -60_000, **{account: 10_000 for account in (10, 11, 20, 30, 40, 120)}}))
        pay(transfer("plain", {10: -100, 300: 100}))
        pay(transfer("to the last account", {10: -1, 2**64 - 1: 1}))
        pay(transfer("café 💸", {10: -5, 11: 5}, metadata={"memo": "lunch 🥪", "items": [1, 2]}))
        pay(transfer("two debits", {10: -30, 120: -20, 210: 50}))
        pay(transfer("conversion", {20: -110, 1: 110, 2: -100, 110: 100}))
        pay(transfer("pooled", {3: -1, 120: -10, 300: 11}))
        pay(transfer("too much", {11: -1_000_000, 300: 1_000_000}), 422)
        pay(transfer("too much of two", {10: -1, 120: -1_000_000, 300: 1_000_001}), 422)
        pay(transfer("to nobody", {10: -1, 999: 1}), 422)
        pay(transfer("order", {20: -500, 210: 500}, reference="order-1", effective_at="2069-12-31T00:00:00Z"))
        pay(transfer("order again", {30: -500, 210: 500}, reference="order-1"), 422)
        pay(transfer("refund", {210: -200, 20: 200}, reverses={"payer": "20", "id": "order"}))
        for name, mode, amount in [("atomic", "atomic", 40), ("refused", "atomic", 10**6), ("ordered", "ordered", 40)]:
            transfers = [transfer(f"{name} 1", {30: -70, 50: 70}), transfer(f"{name} 2", {50: -amount, 300: amount})]
            self.write("/v1/transfers/batch", {"transfers": transfers, "mode": mode})

    def fill_holds(self) -> None:
        for name in ("open", "captured", "partly", "voided", "later"):
            hold = transfer(name, {40: -300, 210: 300}, expires_in_ms=DAY_MS, reference=f"hold-{name}")
            self.write("/v1/holds", hold)
        self.write("/v1/holds", transfer("two", {40: -10, 120: -20, 300: 30}, expires_in_ms=DAY_MS, metadata={"a": 1}))
        self.write("/v1/holds", transfer("expired", {40: -1, 300: 1}, expires_in_ms=1))
        self.write("/v1/holds", transfer("declined", {40: -(10**6), 300: 10**6}, expires_in_ms=DAY_MS), 422)
        self.write("/v1/accounts/40/holds/captured/capture", {})
        self.write("/v1/accounts/40/holds/partly/capture", {"id": "part", "amount": "100", "final": False})
        self.write("/v1/accounts/40/holds/voided/void", {})

    def fill_accounts(self) -> None:
        self.write("/v1/accounts/11/freeze", {"id": "first freeze"})
        self.write("/v1/accounts/11/unfreeze", {"id": "thaw"})
        self.write("/v1/accounts/11/freeze", {"id": "second freeze"})
        self.write("/v1/accounts/50/credit_limit", {"id": "limit", "credit_limit": "1000"})
        self.write("/v1/transfers", transfer("on credit", {50: -600, 300: 600}))
        self.write("/v1/accounts/10/metadata", {"id": "name", "metadata": {"name": "Ten"}})
        self.write("/v1/accounts/60/close", {"id": "closing"})

    def make_tokens(self) -> None:
        for name in ("kept", "withdrawn"):
            self.tokens.append(self.lab.ask("POST", "/v1/admin/tokens", {"name": name, "role": "auditor"})[1]["token"])
        self.lab.ask("POST", "/v1/admin/tokens/revoke", {"name": "withdrawn"})
        rotation = {"name": "kept", "id": "first", "overlap_ms": DAY_MS, "expires_in_ms": 30 * DAY_MS}
        self.tokens.append(self.lab.ask("POST", "/v1/admin/tokens/rotate", rotation)[1]["token"])
        for tenant in features.TENANTS:
            order = {"name": f"tenant-{tenant}", "role": "app", "accounts": f"{tenant}-{tenant + 999}"}
            self.tenants[tenant] = self.lab.ask("POST", "/v1/admin/tokens", order)[1]["token"]
            # Every node reads the tokens once a second.
            time.sleep(2)
            features.fill_tenant(self.write, tenant, self.tenants[tenant])
        self.note_moment()

    def is_evicted(self) -> bool:
        """Whether every node reads its archive for its checksums."""
        before = self.lab.metric("tallydb_archive_reads_total")
        self.lab.ask("POST", "/v1/admin/checksums", {})
        return all(old < new for old, new in zip(before, self.lab.metric("tallydb_archive_reads_total"), strict=True))

    def answers(self, stopped_at: int, is_restored: bool) -> list[Json]:
        """Asks about the past, repeats every write, makes new ones, and asks about the present."""
        exchanges: list[Json] = []

        def ask(path: str, body: Json | None = None, settled: int = stopped_at, token: str | None = None) -> Any:
            method = "GET" if body is None else "POST"
            status, answer = self.lab.ask(method, path, body, token)
            answer = {"code": answer["code"]} if "code" in answer else without_times_after(settled, answer)
            request = {"method": method, "path": path, "body": "" if body is None else json.dumps(body), "token": token}
            exchanges.append({"http": {**request, "status": status, "answer": answer}})
            return answer

        def call(method: str, request: Any) -> None:
            encoded = request.SerializeToString()
            answer = self.lab.call(method, encoded)
            exchanges.append({"keys": {"method": method, "request": list(encoded), "answer": list(answer)}})

        self.ask_about_the_past(ask)
        for path, body, token in self.writes:
            ask(path, body, token=token)
        for body in self.doubtful:
            ask("/v1/transfers", body, settled=0)
        for request in self.commits:
            call("Commit", request)
        call("Scan", KEYS.ScanKeysRequest())
        if not is_restored:
            call("Scan", KEYS.ScanKeysRequest(at=self.moments[0]))
        for token in self.tokens:
            ask("/v1/accounts/1", token=token)
        if self.tokens:
            ask("/v1/admin/tokens")
        for tenant, token in self.tenants.items():
            features.ask_as_tenant(ask, tenant, token)
        write_anew(ask)
        features.write_anew(ask)
        for account in [*ACCOUNTS, *features.NAMES, features.CAPPED, features.BLOCKED]:
            ask(f"/v1/accounts/{account}", settled=0)
        ask("/v1/audits", {})
        return exchanges

    def ask_about_the_past(self, ask: Callable[..., Any]) -> None:
        full = self.moments[-1]
        for moment in self.moments:
            ask("/v1/balances", {"accounts": [str(account) for account in ACCOUNTS], "at": str(moment)})
            ask("/v1/audits", {"at": str(moment)})
        features.ask_about_the_past(ask, full)
        for account in [*ACCOUNTS, *features.NAMES]:
            ask(f"/v1/accounts/{account}?at={full}")
            ask(f"/v1/accounts/{account}/entries?details=true&through={full}")
        for path, body, _ in self.writes:
            for item in body.get("transfers", [body]):
                if "legs" in item and not path.endswith("/adjust") and not item["id"].startswith("load-"):
                    payer = min(int(leg["account"]) for leg in item["legs"] if leg["amount"].startswith("-"))
                    query = f"?at={full}" if path == "/v1/holds" else ""
                    ask(f"/v1/accounts/{payer}/{path.split('/')[2]}/{quote(item['id'])}{query}")
        ask("/v1/transfers?reference=order-1")
        ask("/v1/holds?reference=hold-captured")
        ask("/v1/accounts/10/metadata")
        for name, path in [("changes", "/v1/changes?"), ("actions", "/v1/actions?account=11&")]:
            items = self.lab.ask("GET", f"{path}limit=1000")[1][name]
            count = sum(int(item["timestamp"]) <= full for item in items)
            assert count > 0, path
            page = ask(f"{path}limit={count}")
            for volatile in ("through", "cursor", "has_more"):
                page.pop(volatile, None)


def write_anew(ask: Callable[..., Any]) -> None:
    """Writes whose outcomes rest on what was stored."""
    original = {"payer": "20", "id": "order"}
    for body in [
        transfer("new", {10: -1, 120: -2, 300: 3}),
        transfer("plain", {10: -101, 300: 101}),
        transfer("new: frozen", {11: -1, 300: 1}),
        transfer("new: closed", {10: -1, 60: 1}),
        transfer("new: within the limit", {50: -400, 300: 400}),
        transfer("new: past the limit", {50: -400, 300: 400}),
        transfer("new: held money", {40: -9_000, 300: 9_000}),
        transfer("new: reference", {10: -1, 300: 1}, reference="order-1"),
        transfer("new: excess refund", {210: -301, 20: 301}, reverses=original),
        transfer("new: refund", {210: -300, 20: 300}, reverses=original),
    ]:
        ask("/v1/transfers", body)
    ask("/v1/accounts/40/holds/later/capture", {})
    ask("/v1/accounts/40/holds/partly/capture", {"id": "rest", "amount": "200"})
    ask("/v1/accounts/40/holds/two/void", {})
    ask("/v1/accounts/40/holds/expired/capture", {})
