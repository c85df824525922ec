#!/usr/bin/env python3
"""Draws the figures of journal/scale-history.md from the summaries in benchmarks/results/scale.

    benchmarks/plot-scale.py
"""
import json
from math import log10
from pathlib import Path

RESULTS = Path(__file__).parent / "results/scale"
RED, GREEN, BLUE, GREY = "#b5442e", "#2e8b57", "#1f5fa8", "#888"
SERIES = [
    ("now/uniform-5-*", "5 nodes", RED, False),
    ("now/uniform-20-*", "20 nodes", GREEN, False),
    ("now/uniform-80-*", "80 nodes", BLUE, False),
    ("two-connections/uniform-80-*", "80, a build earlier", BLUE, True),
    ("no-relays/uniform-80-*", "80, that build without relays", GREY, True),
]
EVENTS = [
    ("no routes yet", 0, 33),
    ("merchant", 60, 70),
    ("moved", 85, 88),
    ("ε = 250 ms", 110, 130),
    ("pause", 150, 154.3),
    ("a zone is down", 175, 200),
]


def text(x, y, words, anchor="middle", colour="#333"):
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{colour}">{words}</text>'


def line(points, colour, dashed=False):
    points = " ".join(f"{x:.1f},{y:.1f}" for x, y in points)
    dashes = ' stroke-dasharray="5 4"' * dashed
    return f'<polyline fill="none" stroke="{colour}"{dashes} points="{points}"/>'


def rules(values, y):
    for value in values:
        yield line([(60, y(value)), (740, y(value))], "#999" if value == 50 else "#ddd")
        yield text(54, y(value) + 4, f"{value:,}", "end")


def save(name, height, parts):
    head = f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 760 {height}" font-family="sans-serif" font-size="12">'
    ground = f'<rect width="760" height="{height}" fill="white"/>'
    (RESULTS / name).write_text("\n".join([head, ground, *parts, "</svg>\n"]))


def scaling():
    x, y = lambda rate: 60 + rate * 680 / 21_000, lambda ms: 290 - log10(ms / 20) * 130
    yield text(60, 16, "Commit p99 in ms, by uniform transfers a second for each node", "start")
    yield from rules([20, 50, 100, 500, 2000], y)
    yield from (text(x(rate), 308, f"{rate:,}") for rate in range(0, 20_001, 5000))
    for index, (pattern, name, colour, dashed) in enumerate(SERIES):
        runs = [json.loads(path.read_text()) for path in RESULTS.glob(pattern + ".json")]
        runs = [run for run in runs if run["failed"] < run["committed"] / 100]
        each = lambda run: run["committed_per_second"] / run["machines_measured"]["machines"]
        points = sorted((x(each(run)), y(run["commit_p99_ms"])) for run in runs)
        yield line(points, colour, dashed)
        yield from (f'<circle cx="{a:.1f}" cy="{b:.1f}" r="2.5" fill="{colour}"/>' for a, b in points)
        yield text(735, 50 + 16 * index, name + " (dashed)" * dashed, "end", colour)


def timeline():
    seconds = json.loads((RESULTS / "400/second.json").read_text())["timeline"][:230]
    x, rate = lambda second: 60 + second * 680 / 230, lambda count: 170 - min(count, 270_000) / 2000
    latency = lambda ms: 380 - log10(max(ms, 10) / 10) * 60
    for name, start, end in EVENTS:
        yield f'<rect x="{x(start):.0f}" y="30" width="{x(end) - x(start):.0f}" height="350" fill="#f3ead9"/>'
        yield text(x((start + end) / 2), 22, name)
    yield from rules([0, 100_000, 200_000], rate)
    yield from rules([10, 50, 500, 5000], latency)
    yield from (text(x(second), 396, f"{second} s") for second in range(0, 230, 30))
    curves = [("committed", "commits a second", rate, 46, BLUE), ("commit_p99_ms", "commit p99, ms", latency, 190, RED)]
    for field, name, y, top, colour in curves:
        yield line([(x(it["second"]), y(it[field])) for it in seconds], colour)
        yield text(736, top, name, "end", colour)


def crowd():
    x, y = lambda second: 60 + second * 680 / 65, lambda ms: 215 - log10(ms / 20) * 68
    yield f'<rect x="{x(28):.0f}" y="30" width="{x(53) - x(28):.0f}" height="185" fill="#f3ead9"/>'
    yield text(60, 22, "Commit p99 in ms, from when 5,000 clients start with no routes", "start")
    yield text(x(53) - 4, 22, "a zone is down", "end")
    yield from rules([20, 50, 500, 5000], y)
    yield from (text(x(second), 232, f"{second} s") for second in range(0, 65, 10))
    runs = [("before", "before", RED), ("after-1", "after", GREEN), ("after-2", "after, again", BLUE)]
    for index, (run, name, colour) in enumerate(runs):
        seconds = json.loads((RESULTS / f"crowd/zone-{run}.json").read_text())["timeline"][:65]
        yield line([(x(it["second"]), y(it["commit_p99_ms"])) for it in seconds], colour)
        yield text(740, 44 + 16 * index, name, "end", colour)


save("crowd.svg", 240, crowd())
save("scaling.svg", 318, scaling())
save("timeline-400.svg", 405, timeline())
