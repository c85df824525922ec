"""No action may come at or before the `through` of a page of the action log, also if its `since` was a second ahead.

With --control, `since` is in the past.
"""

from steps import CONTROL, conclude, funded_lab

with funded_lab({2: 0}, "--memory-mib", "256") as lab:
    since = int(lab.ok("/v1/clock")["earliest"]) + (0 if CONTROL else 10**9)
    status, page = lab.call(f"/v1/actions?since={since}")
    frozen = int(lab.ok("/v1/accounts/2/freeze", {"id": "f"})["timestamp"])
    is_sound = status == 400 or frozen > int(page["through"])
    conclude([] if is_sound else [f"after the page {page}, a freeze came at {frozen}"], "nothing came below `through`")
