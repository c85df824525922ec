"""Random writes of every kind, of which many are declined."""

import json
import random
import time
import urllib.error
import urllib.request
from typing import Any

Json = dict[str, Any]

BANK, EURO_BANK, UNKNOWN = 1, 2, 9


class Http:
    def __init__(self, address: str) -> None:
        self.address = address

    def __call__(self, path: str, body: Json | None = None) -> Json:
        """Asks again while the answer says to, as it may on a busy machine."""
        data = None if body is None else json.dumps(body).encode()
        for _ in range(100):
            try:
                with urllib.request.urlopen(f"http://{self.address}/v1/{path}", data) as answer:
                    return dict(json.load(answer))
            except urllib.error.HTTPError as error:
                if error.code not in (429, 503, 504):
                    return dict(json.load(error))
            time.sleep(0.1)
        raise TimeoutError(path)


class Writer:
    """Writes to a few accounts of its own, from `first` on."""

    def __init__(self, http: Http, first: int) -> None:
        self.http, self.random, self.count = http, random.Random(first), 0
        self.accounts, self.euros = list(range(first, first + 4)), first + 4
        self.holds: list[Json] = []
        self.paid: list[Json] = []
        # The kind, the request and the answer of each write that got an outcome.
        self.answered: list[tuple[str, Json, Json]] = []
        http("accounts", {"id": self.euros, "currency": "EUR"})
        for account in self.accounts:
            http("accounts", {"id": account} | self.some(name=f"n{account}", credit_limit=7, metadata={"a": 1}))
            self.send("transfer", "transfers", {"legs": pair(BANK, account, 500)})

    def step(self) -> None:
        kinds = [self.transfer, self.sweep, self.batch, self.hold, self.end_hold, self.change, self.close]
        self.random.choices(kinds, [6, 2, 3, 6, 12, 3, 1])[0]()

    def send(self, kind: str, path: str, body: Json) -> Json:
        body = {"id": self.fresh_id()} | body
        return self.note(kind, body, self.http(path, body))

    def note(self, kind: str, body: Json, answer: Json) -> Json:
        if "code" in answer:
            assert answer["code"] in ("invalid", "id_conflict"), (body, answer)
        else:
            self.answered.append((kind, body, answer))
        return body | answer

    def fresh_id(self) -> str:
        self.count += 1
        return f"w{self.accounts[0]}-{self.count}"

    def some(self, **fields: Any) -> Json:
        return {name: value for name, value in fields.items() if self.random.random() < 0.35}

    def amount(self) -> int:
        return self.random.choice([0, 4, 10, 30, 60, 100, 2000])

    def date(self) -> str:
        return self.random.choice(["2020-01-01", "2024-05-06T07:08:09.123456789Z", "2200-01-01"])

    def pair(self) -> list[Json]:
        payer, payee = self.random.sample(self.accounts, 2)
        return pair(payer, self.random.choice([payee] * 20 + [UNKNOWN, self.euros]), self.amount())

    def labels(self) -> Json:
        tags = self.random.sample(["a", "b", "c"], self.random.randint(1, 3))
        reference = f"r{self.accounts[0]}-{self.random.randrange(20)}"
        return self.some(tags=tags, reference=reference, metadata={"n": self.count})

    def payment(self) -> Json:
        if self.paid and self.random.random() < 0.2:
            original = self.random.choice(self.paid)
            legs = [leg | {"amount": -leg["amount"] // 2} for leg in original["legs"]]
            return {"legs": legs, "reverses": {key: original[key] for key in ("payer", "id")}} | self.labels()
        legs = [leg for _ in range(self.random.choice([1, 1, 2, 3])) for leg in self.pair()]
        if self.random.random() < 0.1:
            legs += [leg | {"currency": "EUR"} for leg in pair(EURO_BANK, self.euros, 8)]
        return {"legs": legs} | self.labels()

    def transfer(self) -> None:
        sent = self.send("transfer", "transfers", self.payment() | self.some(force=True, effective_at=self.date()))
        if sent["status"] == "committed":
            self.paid.append(sent)

    def sweep(self) -> None:
        body = {"legs": self.pair(), "up_to": True} | self.labels() | self.some(effective_at=self.date())
        self.send("sweep", "transfers", body)

    def batch(self) -> None:
        mode, count = self.random.choice([("atomic", 2), ("atomic", 3), ("ordered", 9)])
        transfers = [{"id": self.fresh_id()} | self.payment() for _ in range(count)]
        answer = self.http("transfers/batch", {"mode": mode, "transfers": transfers})
        for transfer, result in zip(transfers, answer.get("results", [answer] * count), strict=True):
            self.note(mode, transfer, result)

    def hold(self) -> None:
        sent = self.send("hold", "holds", self.payment() | {"expires_in_ms": self.duration()})
        if sent["status"] == "held":
            self.holds.append(sent)

    def duration(self) -> int:
        """The short one is over when its commit is answered."""
        return self.random.choice([1] + [86_400_000] * 5)

    def end_hold(self) -> None:
        if not self.holds:
            return
        hold = self.random.choice(self.holds[-2:])
        path, key = f"accounts/{hold['payer']}/holds/{hold['id']}", {"id": hold["id"]}
        half, double = ([leg | {"amount": leg["amount"] * times // 2} for leg in hold["legs"]] for times in (1, 4))
        portions: list[Json] = [{}, {"legs": half}, {"legs": double, "over": True}]
        options = self.some(force=True, metadata={"own": 1}, effective_at=self.date())
        capture = self.random.choice(portions) | options
        match self.random.choice(["void", "capture", "named capture", "part", "part", "adjustment", "adjustment"]):
            case "void":
                self.note("void", key, self.http(f"{path}/void", {}))
            case "capture":
                self.note("capture", key, self.http(f"{path}/capture", capture))
            case "named capture":
                self.send("named capture", f"{path}/capture", capture)
            case "part":
                self.send("named capture", f"{path}/capture", {"final": False} | self.some(legs=half) | options)
            case "adjustment":
                terms = {"legs": self.random.choice([half, double])} | self.some(expires_in_ms=self.duration())
                self.send("adjustment", f"{path}/adjust", terms)

    def change(self) -> None:
        changes: list[tuple[str, Json]] = [("freeze", {}), ("unfreeze", {}), ("unfreeze", {}), ("close", {})]
        changes += [("credit_limit", {"credit_limit": self.amount()}), ("metadata", {"metadata": {"n": self.count}})]
        verb, body = self.random.choice(changes)
        self.send("change", f"accounts/{self.random.choice(self.accounts)}/{verb}", body)

    def close(self) -> None:
        account, body = self.accounts[-1], {"id": self.fresh_id(), "sweep_to": self.random.choice([BANK, UNKNOWN])}
        self.note("closing", body, self.http(f"accounts/{account}/close", body) | {"payer": str(account)})


def pair(payer: int, payee: int, amount: int) -> list[Json]:
    return [{"account": payer, "amount": -amount}, {"account": payee, "amount": amount}]


def write(http: Http) -> list[tuple[str, Json, Json]]:
    http("accounts", {"id": BANK, "allow_negative": True})
    http("accounts", {"id": EURO_BANK, "allow_negative": True, "currency": "EUR"})
    http("periods/close", {"id": "2020", "through": "2020-12-31"})
    answered = []
    for first in range(10, 130, 10):
        writer = Writer(http, first)
        for _ in range(60):
            writer.step()
        answered += writer.answered
    return answered
