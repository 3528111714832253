#!/usr/bin/env python3
"""Draws the goodput of a load sweep as SVG. Usage: benchmarks/overload/run sweep | benchmarks/overload/plot.py >FILE"""

import csv
import sys
from collections import defaultdict

COLORS = ("#1f77b4", "#d62728", "#2ca02c", "#9467bd")


def convert_point(load: float, share: float) -> tuple[int, int]:
    return round(60 + 100 * load), round(260 - 220 * share)


def format_text(x: int, y: int, text: str, anchor: str = "middle", color: str = "black") -> str:
    return f'<text x="{x}" y="{y}" text-anchor="{anchor}" fill="{color}">{text}</text>'


def format_line(points: list[tuple[float, float]], color: str, width: int) -> str:
    coordinates = " ".join("{},{}".format(*convert_point(*point)) for point in points)
    return f'<polyline points="{coordinates}" fill="none" stroke="{color}" stroke-width="{width}"/>'


def main() -> None:
    series: dict[str, list[tuple[float, float]]] = defaultdict(list)
    for row in csv.DictReader(sys.stdin):
        series[row["compute"]].append((float(row["load"]), float(row["result_share"])))
    print('<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 600 310" font-family="sans-serif" font-size="12">')
    print('<rect width="600" height="310" fill="white"/>')
    print(format_text(310, 20, "Goodput, as a share of the capacity"))
    print(format_text(310, 300, "Offered load, as a multiple of the capacity"))
    for share in (0, 0.25, 0.5, 0.75, 1):
        print(format_line([(0, share), (5, share)], "#dddddd", 1))
        print(format_text(52, convert_point(0, share)[1] + 4, f"{share:.0%}", "end"))
    for load in range(6):
        print(format_text(convert_point(load, 0)[0], 278, str(load)))
    for index, (name, points) in enumerate(series.items()):
        print(format_line(points, COLORS[index], 2))
        print(format_text(555, 170 + 18 * index, name, "end", COLORS[index]))
    print("</svg>")


if __name__ == "__main__":
    main()
