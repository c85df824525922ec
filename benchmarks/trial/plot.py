#!/usr/bin/env python3
"""plot.py TITLE LABEL=RUN.json...: draws, as SVG, the transfers that each run committed in each of its seconds.

A dot marks each second in which transfers failed.
"""

import json
import math
import sys
from collections.abc import Iterator
from html import escape
from pathlib import Path
from typing import Any

COLOURS = ("#1f5fa8", "#b5442e", "#2e8b57", "#888888")
WIDTH, HEIGHT, LEFT, RIGHT, TOP, BOTTOM = 760, 320, 70, 745, 50, 290


def text(x: float, y: float, words: str, anchor: str = "start", colour: str = "#333") -> str:
    return f'<text x="{x:.0f}" y="{y:.0f}" text-anchor="{anchor}" fill="{colour}">{escape(words)}</text>'


def draw(title: str, runs: dict[str, list[dict[str, Any]]]) -> Iterator[str]:
    longest = max(map(len, runs.values()))
    highest = max(1, *(second["committed"] for seconds in runs.values() for second in seconds))
    step = 10 ** math.floor(math.log10(highest))
    top = step * math.ceil(highest / step)

    def place(second: float, count: float) -> tuple[int, int]:
        return round(LEFT + (RIGHT - LEFT) * second / longest), round(BOTTOM - (BOTTOM - TOP) * count / top)

    font = 'font-family="sans-serif" font-size="12"'
    yield f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {WIDTH} {HEIGHT}" {font}>'
    yield f'<rect width="{WIDTH}" height="{HEIGHT}" fill="white"/>'
    yield text(LEFT, 16, f"{title}: commits in each second, with a dot where some failed")
    for count in range(0, top + 1, step):
        _, y = place(0, count)
        yield f'<path d="M{LEFT} {y}H{RIGHT}" stroke="#ddd"/>'
        yield text(LEFT - 6, y + 4, f"{count:,}", "end")
    for tick in range(0, longest, 10 * math.ceil(longest / 100)):
        yield text(place(tick, 0)[0], BOTTOM + 18, f"{tick} s", "middle")
    for index, (label, seconds) in enumerate(runs.items()):
        colour = COLOURS[index % len(COLOURS)]
        points = [place(second["second"], second["committed"]) for second in seconds]
        line = " ".join(f"{x},{y}" for x, y in points)
        yield f'<polyline fill="none" stroke="{colour}" points="{line}"/>'
        for (x, y), second in zip(points, seconds, strict=True):
            if second["failed"]:
                yield f'<circle cx="{x}" cy="{y}" r="2.5" fill="{colour}"/>'
        yield text(LEFT + index * (RIGHT - LEFT) / len(runs), 36, label, colour=colour)
    yield "</svg>"


def main(title: str, *named: str) -> None:
    files = (name.partition("=") for name in named)
    print("\n".join(draw(title, {label: json.loads(Path(path).read_text())["timeline"] for label, _, path in files})))


if __name__ == "__main__":
    main(*sys.argv[1:]) if len(sys.argv) > 2 else sys.exit(__doc__)
