"""A consumer gives each poll less time than one window of the feed takes. It must get a page in the end, with a cursor or without."""
from concurrent.futures import ThreadPoolExecutor

from lab import *

RANGES, PATIENCE, POLLS = 1500, 0.28, 80

with Lab("--nodes", "3", "--zones", "3", "--zone-rtt", "80ms", "--memory-mib", "1024") as lab:
    lab.open([1, 2], allow_negative=True)
    split = lambda account: until(lambda: lab.call("/v1/admin/split", {"account": account})[0] == 200, 120)
    with ThreadPoolExecutor(200) as pool:
        if not all(pool.map(split, [10 + it * 577 % RANGES for it in range(RANGES)])):
            undecided("the ranges were not made")
    paid = int(lab.ok("/v1/transfers", transfer("rent", 1, 2, 1))["timestamp"])
    starved = []
    for path in f"/v1/changes?limit=1&after={paid - 1}", "/v1/changes?limit=1":
        polls = next((n for n in range(1, POLLS) if lab.call(path, node=2, timeout=PATIENCE)[0] == 200), None)
        print(f"{path}: " + (f"poll {polls} got a page" if polls else "no page"), flush=True)
        if polls == 1:
            undecided("a window takes too little time")
        starved += [path] * (polls is None)
    broken(f"no page for {' or '.join(starved)}") if starved else holds("each consumer got its page")
