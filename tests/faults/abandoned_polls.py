"""A consumer gives each poll less time than a first page may take. It must get a page in the end, from a time or from the beginning."""
from concurrent.futures import ThreadPoolExecutor
from itertools import product

from lab import *

RANGES, POLLS = 1500, 80
# In seconds, by the node that is asked: a few round trips between zones, and less than one.
PATIENCE = {2: 0.28, 3: 0.06}

with Lab("--nodes", "3", "--zones", "3", "--zone-rtt", "80ms", "--memory-mib", "1024") as lab:
    lab.open([1, 2], allow_negative=True)
    split = lambda account: until(lambda: lab.call("/v1/admin/split", {"account": account})[0] == 200, 120)
    with ThreadPoolExecutor(200) as pool:
        if not all(pool.map(split, [10 + it * 577 % RANGES for it in range(RANGES)])):
            undecided("the ranges were not made")
    paid = int(lab.ok("/v1/transfers", transfer("rent", 1, 2, 1))["timestamp"])
    starved, abandoned = [], 0
    for node, path in product(PATIENCE, [f"/v1/changes?limit=1&since={paid - 1}", "/v1/changes?limit=1"]):
        polls = next((n for n in range(1, POLLS) if lab.call(path, node=node, timeout=PATIENCE[node])[0] == 200), None)
        print(f"{path}, {PATIENCE[node]} s: " + (f"poll {polls} got a page" if polls else "no page"), flush=True)
        abandoned += (polls or POLLS) - 1
        starved += [path] * (polls is None)
    if not abandoned:
        undecided("a page takes too little time")
    broken(f"no page for {' or '.join(starved)}") if starved else holds("each consumer got its page")
