"""Steers Schemathesis past the first checks, and says which 5xx are explained.

No schema can say that legs sum to zero, or which accounts exist, so hardly any generated request
would reach the ledger. Two in three are therefore bent towards things that exist.
"""

import os
import time
import zlib

import schemathesis

ATTEMPTS = 6
# test.sh opens these.
ACCOUNTS = ["1", "2", "3", "4"]
HOLDS = ["id-2", "id-3", "id-4"]


@schemathesis.hook
def map_case(context, case):
    dice = zlib.crc32(ascii((case.path_parameters, case.query, case.body)).encode())
    if dice % 3:
        path = case.path_parameters or {}
        for name in path:
            is_account = case.path.startswith(f"/v1/accounts/{{{name}}}")
            path[name] = ACCOUNTS[dice % 2] if is_account else f"id-{dice % 5}"
        # A hold is found only if its payer, its id and the timestamp all fit, which chance may never bring.
        if "/holds/" in case.path and dice % 3 == 1:
            path.update(payer=ACCOUNTS[0], id=HOLDS[dice % 7 % 3])
            case.query = {}
        if case.path.endswith("/transfers/{id}"):
            path.update(payer=ACCOUNTS[0], id=f"id-{dice % 2}")
        # test.sh gives a transfer and a hold the last word of their paths as their references.
        if case.method.upper() == "GET" and case.path in ("/v1/transfers", "/v1/holds"):
            case.query = {"reference": case.path.rsplit("/", 1)[-1]}
        if case.method.upper() == "GET" and case.path == "/v1/accounts":
            case.query = {"prefix": "name-"}
        # Changes to an account share its ids, and the generator draws the same few for all of them.
        if case.path.startswith("/v1/accounts/{account}/") and isinstance(case.body, dict) and "id" in case.body:
            case.body["id"] = f"change-{dice}"
        bend(case.body, dice)
    return case


def bend(body, dice):
    if not isinstance(body, dict):
        return
    if isinstance(body.get("transfers"), list):
        for index, transfer in enumerate(body["transfers"]):
            bend(transfer, dice + index)
    if "legs" in body and "id" in body:
        amount = [1, 500, 2**63 - 1][dice % 7 % 3]
        payer, payee = ACCOUNTS[dice % 2], ACCOUNTS[2 + dice % 11 % 2]
        body["legs"] = [{"account": payer, "amount": str(-amount)}, {"account": payee, "amount": str(amount)}]
        body["id"] = f"id-{dice % 50}"
    for name in body.keys() & {"range", "node", "from", "to"}:
        body[name] = 1 + (dice + len(name)) % 3
    if "through" in body:
        body.update(id=f"period-{dice}", through="1980-12-31")
    if "role" in body:
        body["role"] = "app"
    if "name" in body:
        body["name"] = f"name-{dice % 5}"


@schemathesis.check
def no_unexplained_server_error(context, response, case):
    """503 and 504 say to try again, and a busy machine can cause them. Then trying again must work."""
    for _ in range(ATTEMPTS):
        if response.status_code not in (503, 504):
            break
        time.sleep(1)
        response = case.call(headers={"Authorization": f"Bearer {os.environ['TOKEN']}"}, verify=os.environ["CA"])
    assert response.status_code < 500, f"{response.status_code}, and it does not pass"
    if response.status_code < 300 or response.status_code == 422:
        with open("reached", "a") as reached:
            print(case.operation.label, file=reached)
