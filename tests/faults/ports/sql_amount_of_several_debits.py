"""A customer pays a shop 1,000 and a fee of 30, in a pair of legs for each. Is `transfers.amount` what the customer was
debited?

With --control the customer has one leg of 1,030.
"""

from lab import Lab, broken, holds
from steps import CONTROL, sql_rows

debits = [(100, -1030)] if CONTROL else [(100, -1000), (100, -30)]
legs = [{"account": account, "amount": amount} for account, amount in debits + [(200, 1000), (2, 30)]]
with Lab("--nodes", "1", "--zones", "1") as lab:
    lab.open([2, 100, 200], allow_negative=True)
    lab.ok("/v1/transfers", {"id": "sale", "legs": legs, "tags": ["sales"]})
    paid = -int(lab.ok("/v1/accounts/100")["balance"])
    said = {
        table: int(sql_rows(lab, f"SELECT sum(amount) FROM {table} WHERE payer = 100 AND status = 'committed'")[0][0])
        for table in ("transfers", "tagged_transfers")
    }
if set(said.values()) != {paid}:
    broken(f"the payer was debited {paid}, and SQL says {said}")
holds(f"SQL says {paid} too")
