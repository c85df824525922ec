"""Tops a wallet up, pays from it exactly once though an answer is lost, and audits the books."""

import os
import random
import time
from pathlib import Path

import grpc
from tallydb.v1.ledger_pb2 import AuditRequest, GetAccountRequest, Leg, NewAccount, Transfer
from tallydb.v1.ledger_pb2_grpc import LedgerStub

PASSING = {
    grpc.StatusCode.UNAVAILABLE,
    grpc.StatusCode.DEADLINE_EXCEEDED,
    grpc.StatusCode.RESOURCE_EXHAUSTED,
}


def connect():
    address = os.environ["TALLYDB_ADDRESS"]
    if "TALLYDB_CA" not in os.environ:
        return grpc.insecure_channel(address)
    tls = grpc.ssl_channel_credentials(Path(os.environ["TALLYDB_CA"]).read_bytes())
    token = grpc.access_token_call_credentials(os.environ["TALLYDB_TOKEN"])
    return grpc.secure_channel(address, grpc.composite_channel_credentials(tls, token))


def retry(call, request):
    """Sends the same request until it is answered. Every call is safe to repeat unchanged."""
    for attempt in range(1, 11):
        try:
            return call(request, timeout=10)
        except grpc.RpcError as error:
            if error.code() not in PASSING or attempt == 10:
                raise
            time.sleep(random.uniform(0, 0.2 * attempt))


def transfer(id, payer, payee, cents):
    legs = [Leg(account=payer, amount=-cents), Leg(account=payee, amount=cents)]
    return Transfer(id=id, legs=legs)


def main():
    ledger = LedgerStub(connect())
    bank, alice, shop = (random.getrandbits(63) for _ in range(3))
    for id in (bank, alice, shop):
        retry(ledger.OpenAccount, NewAccount(id=id, allow_negative=id == bank))
    print("top-up:", retry(ledger.CreateTransfer, transfer("top-up-1", bank, alice, 10_000)).status)

    # Give up before the answer can come. The money may or may not have moved.
    payment = transfer("order-1", alice, shop, 2_500)
    try:
        ledger.CreateTransfer(payment, timeout=0.005)
    except grpc.RpcError:
        print("payment: no answer")

    # The id makes it the same payment, so this either commits it or returns its first outcome.
    receipt = retry(ledger.CreateTransfer, payment)
    print("payment, sent again:", receipt.status)
    print("balance:", retry(ledger.GetAccount, GetAccountRequest(id=alice)).balance)

    audit = retry(ledger.RunAudit, AuditRequest(at=receipt.timestamp))
    print("sum of all USD at the payment:", audit.totals["USD"])


if __name__ == "__main__":
    main()
