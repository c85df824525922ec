"""An empty `effective_through` must be refused. The control gives the day."""

from lab import transfer
from steps import CONTROL, conclude, funded_lab

with funded_lab({100: 9000}) as lab:
    lab.ok("/v1/transfers", transfer("june", 1, 100, 40, effective_at="2024-06-15"))
    day = "2024-06-30" if CONTROL else ""
    status, answer = lab.call(f"/v1/accounts/100?effective_through={day}")
    in_body, _ = lab.call("/v1/balances", {"accounts": [100], "effective_through": day})
    is_wrong = (status, answer.get("balance"), in_body) != ((200, "40", 200) if CONTROL else (400, None, 400))
    fault = f"the URL gets {status} and the balance {answer.get('balance')}, and the same in a body gets {in_body}"
    conclude([fault] * is_wrong, "the date was used or refused")
