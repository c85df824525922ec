"""TwoZonesImpaired must page while nodes of two zones are down. Needs `promtool`.

    zone_forgotten_after_a_day.py [--control]

Zone 1 goes down, and zone 2 follows 25 hours later, or in the control 23.
"""

import json
import os
import shutil
import subprocess
import tempfile

from lab import broken, holds, undecided
from steps import CONTROL

SECOND = 10 + 60 * (23 if CONTROL else 25)  # In minutes, as are all times here.
END = SECOND + 30

if not shutil.which("promtool"):
    undecided("there is no promtool")
series = []
for zone, last in {1: 10, 2: SECOND, 3: END, 4: END, 5: END}.items():
    labels = f'job="tallydb",instance="db{zone}:7402"'
    series += [
        {"series": f"up{{{labels}}}", "values": f"1+0x{last} 0+0x{END}"},
        {"series": f"tallydb_ready{{{labels}}}", "values": f"1+0x{last} stale"},
        {"series": f'tallydb_info{{{labels},node="{zone}",zone="{zone}"}}', "values": f"1+0x{last} stale"},
    ]
check = {
    "expr": 'count(ALERTS{alertname="TallyDBTwoZonesImpaired",alertstate="firing"})',
    "eval_time": f"{SECOND + 20}m",
    "exp_samples": [{"labels": "{}", "value": 1}],
}
with tempfile.NamedTemporaryFile("w", suffix=".yml") as file:
    json.dump(
        {
            "rule_files": [os.path.abspath("deploy/monitoring/alerts.yml")],
            "evaluation_interval": "1m",
            "tests": [{"interval": "1m", "input_series": series, "promql_expr_test": [check]}],
        },
        file,
    )
    file.flush()
    done = subprocess.run(["promtool", "test", "rules", file.name], capture_output=True, text=True, timeout=150)
if not done.returncode:
    holds("TwoZonesImpaired fires")
if "got: nil" not in done.stdout + done.stderr:
    undecided((done.stdout + done.stderr)[-300:])
broken("two zones have been down together for 20 minutes, and TwoZonesImpaired does not fire")
