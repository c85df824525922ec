"""Holds that expire next week have `expires_at` in seconds, milliseconds or microseconds.

Each must be refused, or be in force. --control gives nanoseconds.
"""

import time

from carrying import load, opening, payment
from lab import broken, holds, undecided
from steps import CONTROL, small_lab

with small_lab() as lab:
    if load(lab, [opening(1, allow_negative=True), opening(2), opening(3), payment("top-up", 1, 2, 300)]):
        undecided("the import failed")
    next_week, lost = int(time.time()) + 7 * 86_400, []
    for unit, scale in {"ns": 10**9}.items() if CONTROL else {"s": 1, "ms": 10**3, "us": 10**6}.items():
        code = load(lab, [payment(unit, 2, 3, 100, kind="hold", payer="2", expires_at=str(next_week * scale))])
        if code and (CONTROL or code != 2):
            undecided("the import failed")
        if not code and lab.ok(f"/v1/accounts/2/holds/{unit}")["status"] != "held":
            lost.append(unit)
    if lost:
        broken(f"holds with an expiry in {', '.join(lost)} were imported as expired, with no warning")
    holds("each hold is in force, or was refused")
