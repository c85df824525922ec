"""Several threads try to pay one order. The money moves once, along with the order's state."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

import grpc
from pay import connect, retry, transfer
from tallydb.v1.keys_pb2 import CommitRequest, GetKeysRequest, KeyValue
from tallydb.v1.keys_pb2_grpc import KeysStub
from tallydb.v1.ledger_pb2 import GetAccountRequest, NewAccount
from tallydb.v1.ledger_pb2_grpc import LedgerStub

channel = connect()
keys, ledger = KeysStub(channel), LedgerStub(channel)


def pay_if_open(order, payment):
    for attempt in range(20):
        read = retry(keys.Get, GetKeysRequest(keys=[order]))
        if read.items[0].value != b"open":
            return "not open"
        paid = KeyValue(key=order, value=b"paid")
        commit = CommitRequest(snapshot=read.timestamp, reads=[order], writes=[paid], transfer=payment)
        try:
            return retry(keys.Commit, commit).status
        except grpc.RpcError as error:
            if error.code() != grpc.StatusCode.ABORTED:
                raise
        # The order changed after it was read, so nothing happened. Look again.
        time.sleep(random.uniform(0, min(1, 0.002 * 2**attempt)))
    raise TimeoutError("others kept changing the order")


bank, shop = (random.getrandbits(63) for _ in range(2))
for id in (bank, shop):
    retry(ledger.OpenAccount, NewAccount(id=id, allow_negative=id == bank))
order = f"orders/{shop}/17".encode()
retry(keys.Commit, CommitRequest(id=f"open-{shop}-17", writes=[KeyValue(key=order, value=b"open")]))

# Each has a transfer of its own, so only the order's state keeps them from all paying.
payments = [transfer(f"try-{number}", bank, shop, 2_500) for number in range(3)]
with ThreadPoolExecutor() as threads:
    print("tries:", *sorted(threads.map(pay_if_open, [order] * 3, payments)), sep="\n  ")
print("balance:", retry(ledger.GetAccount, GetAccountRequest(id=shop)).balance)
